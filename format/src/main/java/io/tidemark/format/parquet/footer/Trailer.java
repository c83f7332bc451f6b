package io.tidemark.format.parquet.footer;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.HeapLimit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/**
 * The last bytes of a file, still encoded.
 *
 * <pre>file = "PAR1" pages offset-indexes trailer;  trailer = metadata length:u32le "PAR1"</pre>
 */
@SuppressWarnings("ArrayRecordComponent")
public record Trailer(String location, long start, byte[] bytes) {
    static final int MAGIC_BYTES = 4;
    private static final int END_BYTES = Integer.BYTES + MAGIC_BYTES;
    public static final int LEAST_FIRST_READ_BYTES = 32 << 10;
    public static final int MOST_FIRST_READ_BYTES = 256 << 10;
    /** A larger file has more row groups, and so a longer footer. */
    private static final int FILE_BYTES_PER_BYTE_READ = 4096;

    private static final int MAX_METADATA_BYTES = 256 << 20;
    public static final int DECODED_BYTES_PER_BYTE = 8;

    public static byte[] magic() {
        return "PAR1".getBytes(StandardCharsets.US_ASCII);
    }

    public static Trailer encode(String location, long start, FileMetaData metadata) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream(1024);
        Util.writeFileMetaData(metadata, out);
        out.write(ByteBuffer.allocate(END_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(out.size())
                .put(magic())
                .array());
        return new Trailer(location, start, out.toByteArray());
    }

    /** Finds the trailer of a file that is met for the first time, usually with one read. */
    public static Trailer find(StoredFile file, long size) {
        return find(file, size, tailOf(file, size));
    }

    /** Enough of a file's last bytes to hold a usual trailer. */
    public static byte[] tailOf(StoredFile file, long size) {
        long bytes = Math.max(LEAST_FIRST_READ_BYTES, Math.min(MOST_FIRST_READ_BYTES, size / FILE_BYTES_PER_BYTE_READ));
        return file.read(Math.max(0, size - bytes), size);
    }

    /** The trailer's length, given the file's last bytes. */
    public static int lengthOf(StoredFile file, long size, byte[] tail) {
        if (size < MAGIC_BYTES + END_BYTES) {
            throw new DamagedObjectException(file.location(), "it is too short to be Parquet");
        }
        if (!Arrays.equals(tail, tail.length - MAGIC_BYTES, tail.length, magic(), 0, MAGIC_BYTES)) {
            throw new DamagedObjectException(
                    file.location(), "it does not end with PAR1, so it is truncated, encrypted or not Parquet");
        }
        int metadataBytes = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(tail.length - END_BYTES);
        if (metadataBytes <= 0 || metadataBytes > Math.min(MAX_METADATA_BYTES, size - MAGIC_BYTES - END_BYTES)) {
            throw new DamagedObjectException(file.location(), "its footer cannot be " + metadataBytes + " bytes long");
        }
        return metadataBytes + END_BYTES;
    }

    /** Finds the trailer, given the file's last bytes. */
    public static Trailer find(StoredFile file, long size, byte[] tail) {
        int length = lengthOf(file, size, tail);
        new HeapLimit("the footer", file.location()).check((long) DECODED_BYTES_PER_BYTE * length);
        byte[] bytes = new byte[length];
        int known = Math.min(length, tail.length);
        System.arraycopy(tail, tail.length - known, bytes, length - known, known);
        if (known < length) {
            file.read(size - length, bytes, 0, length - known);
        }
        return new Trailer(file.location(), size - length, bytes);
    }

    public int checksum() {
        return Envelope.checksum(bytes, 0, bytes.length);
    }

    public FileMetaData decode() {
        try {
            FileMetaData metadata = new FileMetaData();
            ThriftBytes.decode(ByteBuffer.wrap(bytes), metadata);
            return metadata;
        } catch (IOException e) {
            throw new DamagedObjectException(location, "its Parquet footer cannot be decoded", e);
        }
    }
}
