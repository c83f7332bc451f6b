package io.tidemark.format.run;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;

/** Kinds of key that take different paths through the sort and the blocks. */
enum KeyShape {
    RANDOM_BYTES(random -> bytes(random, random.nextInt(30), 256)),
    FEW_VALUES(random -> new byte[] {(byte) random.nextInt(5)}),
    ONE_VALUE(random -> new byte[0]),
    // Zeros look like the padding of a short key.
    ZEROS(random -> new byte[random.nextInt(40)]),
    SMALL_ALPHABET(random -> bytes(random, random.nextInt(26), 2)),
    SKEWED(random -> Integer.toString((int) Math.pow(5000, random.nextDouble())).getBytes(StandardCharsets.UTF_8)),
    INTEGERS(random ->
            ByteBuffer.allocate(8).putLong(random.nextInt(1 << 20) - 1000L).array()),
    SHARED_PREFIX(random -> ("PW-2027-" + "0".repeat(150) + random.nextInt(2000)).getBytes(StandardCharsets.UTF_8)),
    // Short enough to be spelled from their codes, with bytes and lengths so rare that a sample misses them.
    RARELY_ODD(random -> {
        byte[] key = ("PW-" + random.nextInt(1_000_000)).getBytes(StandardCharsets.UTF_8);
        if (random.nextInt(10_000) == 0) {
            key[3 + random.nextInt(key.length - 3)] = (byte) (random.nextBoolean() ? 0 : 0xFF);
        }
        return random.nextInt(20_000) == 0 ? Arrays.copyOf(key, 3 + random.nextInt(9)) : key;
    }),
    RARELY_LONG(random -> bytes(random, random.nextInt(30_000) == 0 ? 20 : 6, 10)),
    HIGHEST_BYTES(random -> {
        byte[] key = new byte[120 + random.nextInt(20)];
        Arrays.fill(key, (byte) 0xFF);
        key[random.nextInt(key.length)] -= (byte) random.nextInt(2);
        return key;
    }),
    SOME_HUGE(random -> bytes(random, random.nextInt(100) == 0 ? 40_000 : 50, 16));

    private final Function<Random, byte[]> maker;

    KeyShape(Function<Random, byte[]> maker) {
        this.maker = maker;
    }

    List<byte[]> keys(Random random, int count) {
        return Stream.generate(() -> maker.apply(random)).limit(count).toList();
    }

    private static byte[] bytes(Random random, int length, int alphabet) {
        byte[] key = new byte[length];
        for (int i = 0; i < length; i++) {
            key[i] = (byte) random.nextInt(alphabet);
        }
        return key;
    }
}
