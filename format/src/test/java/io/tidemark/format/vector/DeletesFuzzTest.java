package io.tidemark.format.vector;

import io.tidemark.core.Allowance;
import io.tidemark.format.fuzz.Fuzz;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.run.RowMask;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Twins;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Deletion vectors, logged deletes and masks of rows. See {@link Fuzz}. */
class DeletesFuzzTest {
    private static final String OBJECT = "fuzzed";

    @Test
    void deletionVectors() throws InterruptedException {
        Fuzz.run("deletion vectors", 1_000, (fuzz, random) -> {
            int[] positions = positions(random);
            long[] instants =
                    random.longs(positions.length, 0, 1L << random.nextInt(63)).toArray();
            List<Integer> dead = IntStream.range(0, positions.length)
                    .filter(i -> instants[i] <= instants[0])
                    .mapToObj(i -> positions[i])
                    .toList();
            fuzz.checkSealed(
                    OBJECT,
                    DeletionVector.of(positions, instants).encode(),
                    dead,
                    random,
                    bytes -> DeletionVector.decode(bytes, OBJECT).deadAt(instants[0]).stream()
                            .boxed()
                            .toList());
        });
    }

    @Test
    void loggedDeletes() throws InterruptedException {
        Fuzz.run("logged deletes", 1_000, (fuzz, random) -> {
            DigestRows deletes = new DigestRows();
            long[] addresses = Arrays.stream(positions(random)).asLongStream().toArray();
            for (long address : addresses) {
                deletes.add(
                        address,
                        random.nextInt(1000),
                        random.nextBoolean() ? KeyDigest.NONE : new KeyDigest(random.nextLong(), 1));
            }
            MemoryStore store = new MemoryStore();
            List<DeleteLogShard> shards = List.of(DeleteLogFormat.write(deletes, store, OBJECT));
            fuzz.checkSealed(
                    OBJECT, store.get(OBJECT), ByteBuffer.wrap(deletes.encode(0, deletes.size())), random, bytes -> {
                        Twins.put(store, OBJECT, bytes);
                        DigestRows read = new DeleteLogReader(store, Fuzz.INLINE, Fuzz.emptyCache())
                                .of(shards, addresses, Allowance.CLAIMED)
                                .sorted();
                        return ByteBuffer.wrap(read.encode(0, read.size()));
                    });
        });
    }

    @Test
    void masksOfRows() throws InterruptedException {
        Fuzz.run("masks of rows", 1_000, (fuzz, random) -> {
            int[] positions = positions(random);
            long start = random.nextLong(1L << 40);
            RowMask mask = new RowMask();
            mask.add(start, RoaringBitmap.bitmapOf(positions));
            fuzz.checkSealed(OBJECT, mask.encode(), (long) positions.length, random, bytes -> {
                RowMask read = RowMask.decode(bytes, OBJECT);
                return Arrays.stream(positions)
                        .filter(row -> read.contains(start + row))
                        .count();
            });
        });
    }

    private static int[] positions(Random random) {
        return random.ints(1 + random.nextInt(1 << random.nextInt(11)), 0, 1 << random.nextInt(31))
                .sorted()
                .distinct()
                .toArray();
    }
}
