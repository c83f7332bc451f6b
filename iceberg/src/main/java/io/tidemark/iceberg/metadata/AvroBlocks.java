package io.tidemark.iceberg.metadata;

import io.tidemark.core.DamagedObjectException;
import java.io.IOException;
import java.util.Arrays;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Avro's reader takes a cut block for the file's end, and so would leave out entries with no error. */
final class AvroBlocks {
    private static final byte[] MAGIC = DataFileConstants.MAGIC;

    private AvroBlocks() {}

    /** A file of another format passes. */
    static void requireWhole(String location, byte[] file) {
        if (!Arrays.equals(file, 0, Math.min(file.length, MAGIC.length), MAGIC, 0, MAGIC.length)) {
            return;
        }
        BinaryDecoder input = DecoderFactory.get().binaryDecoder(file, MAGIC.length, file.length - MAGIC.length, null);
        try {
            skipProperties(input);
            byte[] marker = readMarker(input);
            while (!input.isEnd()) {
                var unusedCount = input.readLong();
                skipBytes(input);
                if (!Arrays.equals(readMarker(input), marker)) {
                    throw new IOException("A block does not end with the file's marker");
                }
            }
        } catch (IOException | AvroRuntimeException e) {
            throw new DamagedObjectException(location, "it is not a whole Avro file", e);
        }
    }

    private static void skipProperties(BinaryDecoder input) throws IOException {
        for (long count = input.skipMap(); count != 0; count = input.skipMap()) {
            for (long property = 0; property < count; property++) {
                skipBytes(input);
                skipBytes(input);
            }
        }
    }

    private static void skipBytes(BinaryDecoder input) throws IOException {
        input.skipFixed(Math.clamp(input.readLong(), 0, Integer.MAX_VALUE));
    }

    private static byte[] readMarker(BinaryDecoder input) throws IOException {
        byte[] marker = new byte[DataFileConstants.SYNC_SIZE];
        input.readFixed(marker);
        return marker;
    }
}
