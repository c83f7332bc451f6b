package io.tidemark.format.parquet.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.xerial.snappy.Snappy;

/** Our decoder against the library's. */
class SnappyBlocksTest {
    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void undoesWhatTheLibraryMade(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        byte[] plain = madeUp(random, seed % 4 == 0 ? (seed / 4 + 1) << 16 : 1 + random.nextInt(300_000));
        byte[] made = new byte[plain.length];

        assertThat(SnappyBlocks.decompressAll(ByteBuffer.wrap(Snappy.compress(plain)), made, made.length))
                .isTrue();
        assertThat(Arrays.mismatch(made, plain)).isEqualTo(-1);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void acceptsADamagedStreamOnlyIfTheLibraryReadsItAlike(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        byte[] plain = madeUp(random, 20 + random.nextInt(seed % 8 == 0 ? 140_000 : 2_000));
        byte[] sound = Snappy.compress(plain);
        for (int i = 0; i < 300; i++) {
            byte[] damaged = Arrays.copyOf(sound, sound.length - (i % 10 == 0 ? random.nextInt(5) - 2 : 0));
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(256);
            byte[] made = new byte[plain.length];

            if (SnappyBlocks.decompressAll(ByteBuffer.wrap(damaged), made, made.length)) {
                assertThat(Arrays.mismatch(made, Snappy.uncompress(damaged))).isEqualTo(-1);
            }
        }
    }

    @Test
    void aStreamThatRefersAcrossBlocksIsStillRead() throws IOException {
        byte[] plain = madeUp(new Random(1), PageBytes.BLOCK_BYTES + 8);
        System.arraycopy(plain, PageBytes.BLOCK_BYTES - 100, plain, PageBytes.BLOCK_BYTES, 8);
        ByteBuffer stream = ByteBuffer.allocate(plain.length + 16)
                .put(SnappyBlocks.preamble(plain.length))
                .put(new byte[] {(byte) (61 << 2), -1, -1})
                .put(plain, 0, PageBytes.BLOCK_BYTES)
                .put(new byte[] {(7 << 2) | 2, 100, 0})
                .flip();
        byte[] made = new byte[plain.length];

        assertThat(SnappyBlocks.decompressAll(stream, made, made.length)).isFalse();
        Codecs.decompress(CompressionCodec.SNAPPY, stream, made, made.length);
        assertThat(Arrays.mismatch(made, plain)).isEqualTo(-1);
    }

    /** Literals and repeats of every length and distance. */
    private static byte[] madeUp(Random random, int size) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        int letters = 2 << random.nextInt(8);
        int longest = 4 << random.nextInt(14);
        while (out.size() < size) {
            int[] pattern = random.ints(1 + random.nextInt(longest), 0, letters).toArray();
            int length = pattern.length + (random.nextBoolean() ? 0 : random.nextInt(200));
            IntStream.range(0, length).forEach(i -> out.write(pattern[i % pattern.length]));
        }
        return Arrays.copyOf(out.toByteArray(), size);
    }
}
