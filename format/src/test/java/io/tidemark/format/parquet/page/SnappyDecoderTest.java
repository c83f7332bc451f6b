package io.tidemark.format.parquet.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.fuzz.Damage;
import io.tidemark.format.fuzz.Fuzz;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

/** Our decoder against the library's. */
class SnappyDecoderTest {
    private static final int SPARE_BYTES = 100;

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void undoesWhatTheLibraryMade(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        byte[] plain = madeUp(random, seed % 4 == 0 ? (seed / 4) << 16 : 1 + random.nextInt(300_000));

        assertThat(Arrays.mismatch(decompress(Snappy.compress(plain), plain.length), plain))
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void readsADamagedStreamAsTheLibraryDoes(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        byte[] plain = madeUp(random, 20 + random.nextInt(seed % 8 == 0 ? 140_000 : 2_000));
        byte[] sound = Snappy.compress(plain);
        for (int i = 0; i < 300; i++) {
            byte[] damaged = Arrays.copyOf(sound, sound.length - (i % 10 == 0 ? random.nextInt(5) - 2 : 0));
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(256);

            if (Snappy.isValidCompressedBuffer(damaged) && Snappy.uncompressedLength(damaged) == plain.length) {
                assertThat(Arrays.mismatch(decompress(damaged, plain.length), Snappy.uncompress(damaged)))
                        .isEqualTo(-1);
            } else {
                assertThatIOException().isThrownBy(() -> decompress(damaged, plain.length));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        // A distance of four bytes, lengths of three and four, and a size with a needless byte.
        "05 046162 0b02000000, ababa",
        "02 f8010000 6162, ab",
        "02 fc01000000 6162, ab",
        "8200 046162, ab"
    })
    void readsWhatUsualCompressorsNeverWrite(String stream, String text) throws IOException {
        assertThat(decompress(hex(stream), text.length()))
                .asString(StandardCharsets.US_ASCII)
                .isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "85", "05 fcffffffff 61", "05 046162 0bffffffff", "05 046162 0a0000", "05 046162 0a0300"})
    void refusesImpossibleLengthsAndDistances(String stream) {
        assertThatIOException().isThrownBy(() -> decompress(hex(stream), 5));
    }

    @Test
    void agreesWithTheLibraryOnOddAndDamagedStreams() throws InterruptedException {
        Fuzz.run("Snappy", 3_000, (fuzz, random) -> {
            byte[] plain = madeUp(random, 1 + random.nextInt(random.nextInt(100) == 0 ? 140_000 : 1_000));
            byte[] sound = random.nextBoolean() ? Snappy.compress(plain) : LooseFile.oddSnappy(plain, random);
            assertThat(Arrays.mismatch(Snappy.uncompress(sound), plain)).isEqualTo(-1);
            byte[] stream = random.nextInt(4) == 0 ? sound : Damage.of(sound, random);
            boolean valid = Snappy.isValidCompressedBuffer(stream) && Snappy.uncompressedLength(stream) == plain.length;

            Optional<ByteBuffer> ours = fuzz.read("stream", () -> {
                try {
                    return ByteBuffer.wrap(decompress(stream, plain.length));
                } catch (IOException e) {
                    throw new DamagedObjectException("stream", e.getMessage());
                }
            });
            assertThat(ours)
                    .isEqualTo(valid ? Optional.of(ByteBuffer.wrap(Snappy.uncompress(stream))) : Optional.empty());
        });
    }

    @Test
    void takesOneBlockOfAStream() throws IOException {
        byte[] plain = madeUp(new Random(1), 2 * PageBytes.BLOCK_BYTES);
        ByteBuffer stream = ByteBuffer.wrap(Snappy.compress(plain));
        stream.position(SnappyDecoder.preambleLength(stream, plain.length));
        byte[] block = new byte[PageBytes.BLOCK_BYTES];

        for (int start = 0; start < plain.length; start += block.length) {
            stream.position(stream.position() + SnappyDecoder.decompressTags(stream, block, block.length));
            assertThat(block).isEqualTo(Arrays.copyOfRange(plain, start, start + block.length));
        }
        assertThat(stream.remaining()).isZero();
    }

    /** From the middle of an array, and into one whose end must stay as it was. */
    private static byte[] decompress(byte[] stream, int size) throws IOException {
        byte[] around = new byte[stream.length + 2 * SPARE_BYTES];
        System.arraycopy(stream, 0, around, SPARE_BYTES, stream.length);
        byte[] target = new byte[size + SPARE_BYTES];
        SnappyDecoder.decompress(ByteBuffer.wrap(around, SPARE_BYTES, stream.length), target, size);
        assertThat(Arrays.copyOfRange(target, size, target.length)).containsOnly(0);
        return Arrays.copyOf(target, size);
    }

    private static byte[] hex(String text) {
        return HexFormat.of().parseHex(text.replace(" ", ""));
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
