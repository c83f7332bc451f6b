package io.tidemark.format.parquet.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;

/** What parquet-java no longer writes, or needs a native library for. */
class OldEncodingsTest {
    @Test
    void decompressesBrotliFromArrow() throws IOException {
        byte[] text = new byte[100];

        Codecs.decompress(CompressionCodec.BROTLI, bytes("1b6300000436e0487328d80fd4a2c89f01"), text, text.length);

        assertThat(text).asString(StandardCharsets.UTF_8).isEqualTo("tide ".repeat(20));
    }

    @Test
    void decompressesLz4WithoutHadoopFrames() throws IOException {
        byte[] text = new byte[4];

        Codecs.decompress(CompressionCodec.LZ4, bytes("4074696465"), text, text.length);

        assertThat(text).asString(StandardCharsets.UTF_8).isEqualTo("tide");
    }

    @Test
    void readsBitPackedLevelsHighestBitFirst() throws IOException {
        int[] levels = new int[8];

        Hybrid.decode(RareEncodings.bitPackedLevels(bytes("053977"), 7, 8), 3, levels, 8, 7);

        assertThat(levels).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
    }

    private static ByteBuffer bytes(String hex) {
        return ByteBuffer.wrap(HexFormat.of().parseHex(hex));
    }
}
