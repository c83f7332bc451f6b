package io.tidemark.format.parquet.page;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * Closes the gaps in Parquet's page checksum, which covers neither the page's header nor its place. Tidemark ends each
 * header with a Thrift double whose id is 15 above the last field's, which other readers skip. Some cannot skip bytes
 * that are not UTF-8, or an id in the long form. Releases up to 0.3.0 wrote {@code 08 FE FF 03 04} before the seal.
 *
 * <pre>
 * header     = standard-fields F7 00 00 00 00 seal:u32le 00
 * seal       = crc32c(standard-fields chunk-seal:u32le file-offset:u64le first-row:u64le)
 * chunk-seal = a hash of the checksums of the chunk's pages, kept in the footer
 * </pre>
 *
 * So the footer's checksum vouches for each page, and a damaged offset index cannot pass one page off as another.
 */
public final class PageSeal {
    private static final byte[] FIELD = {(byte) 0xF7, 0, 0, 0, 0};
    private static final int ENDING_BYTES = FIELD.length + Integer.BYTES + 1;

    private PageSeal() {}

    /** Parquet's own checksum. */
    public static int bodyChecksum(byte[] bytes, int start, int length) {
        CRC32 crc = new CRC32();
        crc.update(bytes, start, length);
        return (int) crc.getValue();
    }

    public static byte[] encode(PageHeader header, int chunkSeal, long fileOffset, long firstRow) throws IOException {
        ByteArrayOutputStream standard = new ByteArrayOutputStream(48);
        Util.writePageHeader(header, standard);
        int fields = standard.size() - 1;
        byte[] sealed = Arrays.copyOf(standard.toByteArray(), fields + ENDING_BYTES);
        System.arraycopy(FIELD, 0, sealed, fields, FIELD.length);
        LittleEndian.putInt(sealed, fields + FIELD.length, seal(sealed, 0, fields, chunkSeal, fileOffset, firstRow));
        return sealed;
    }

    static boolean matches(byte[] bytes, int start, int length, int chunkSeal, long fileOffset, long firstRow) {
        int fields = length - ENDING_BYTES;
        return fields > 0
                && LittleEndian.getInt(bytes, start + fields + FIELD.length)
                        == seal(bytes, start, fields, chunkSeal, fileOffset, firstRow);
    }

    private static int seal(byte[] bytes, int start, int length, int chunkSeal, long fileOffset, long firstRow) {
        byte[] place = new byte[Integer.BYTES + 2 * Long.BYTES];
        LittleEndian.putInt(place, 0, chunkSeal);
        LittleEndian.putLong(place, Integer.BYTES, fileOffset);
        LittleEndian.putLong(place, Integer.BYTES + Long.BYTES, firstRow);
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, length);
        crc.update(place);
        return (int) crc.getValue();
    }
}
