package io.tidemark.iceberg.metadata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Avro has no checksum, and its readers take a file that was cut short for one that ends there. A writer may choose the
 * marker that ends the header and each block, so ours is a digest of everything else.
 */
final class AvroSeal {
    private static final int MARKER_BYTES = 16;

    private AvroSeal() {}

    static byte[] sealed(byte[] avro) {
        String text = new String(avro, ISO_8859_1);
        String marker = text.substring(text.length() - MARKER_BYTES);
        byte[] digest = HexFormat.of()
                .parseHex(MetadataFolder.digest(text.replace(marker, "").getBytes(ISO_8859_1)));
        return text.replace(marker, new String(digest, ISO_8859_1)).getBytes(ISO_8859_1);
    }

    static boolean isIntact(byte[] avro) {
        return avro.length > MARKER_BYTES && Arrays.equals(avro, sealed(avro));
    }
}
