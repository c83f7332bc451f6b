package io.tidemark.format.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class DeletionVectorTest {
    private static final DeletionVector SOME =
            DeletionVector.of(new int[] {0, 7, Integer.MAX_VALUE}, new long[] {9, 5, 1L << 40});

    @Test
    void killsARowFromItsInstantOn() {
        assertThat(SOME.kills(7, 4)).isFalse();
        assertThat(SOME.kills(7, 5)).isTrue();
        assertThat(SOME.kills(6, Long.MAX_VALUE)).isFalse();
        assertThat(SOME.deadAt(9).toArray()).containsExactly(0, 7);
    }

    @Test
    void unionKeepsTheEarlierInstant() {
        DeletionVector other = DeletionVector.of(new int[] {0, 3, 7}, new long[] {2, 8, 6});
        for (DeletionVector united : List.of(SOME.union(other), other.union(SOME))) {
            assertThat(united.size()).isEqualTo(4);
            assertThat(united.deadAt(5).toArray()).containsExactly(0, 7);
            assertThat(united.deadAt(1L << 40).toArray()).containsExactly(0, 3, 7, Integer.MAX_VALUE);
        }
    }

    @Test
    void aUnionIsChargedForWhatItGrowsTo() {
        RoaringBitmap even = new RoaringBitmap();
        RoaringBitmap odd = new RoaringBitmap();
        for (int row = 0; row < 2_000_000; row++) {
            (row % 2 == 0 ? even : odd).add(row);
        }
        long[] charged = {0};

        DeletionVector united =
                DeletionVector.of(even, 1).unionIn(bytes -> charged[0] += bytes, DeletionVector.of(odd, 1L << 40));

        assertThat(charged[0]).isEqualTo(united.memoryBytes()).isGreaterThan(10_000_000);
    }

    @Test
    void aBitmapsRowsDieAtOneInstant() {
        RoaringBitmap rows = RoaringBitmap.bitmapOf(0, 70_000, Integer.MAX_VALUE);
        DeletionVector vector = DeletionVector.of(rows, 5);
        assertThat(vector.deadAt(4).toArray()).isEmpty();
        assertThat(vector.deadAt(5).toArray()).isEqualTo(rows.toArray());
    }

    @Test
    void survivesEncoding() {
        DeletionVector decoded = DeletionVector.decode(SOME.encode(), "pack");
        for (long instant : new long[] {4, 5, 9, (1L << 40) - 1, 1L << 40}) {
            assertThat(decoded.deadAt(instant).toArray())
                    .isEqualTo(SOME.deadAt(instant).toArray());
        }
        assertThat(DeletionVector.decode(DeletionVector.EMPTY.encode(), "pack").size())
                .isZero();
    }

    @Test
    void mostOfAFilesRowsTakeLittleMemory() {
        int rows = 3_000_000;
        DeletionVector.Builder deletes = new DeletionVector.Builder();
        IntStream.range(0, rows).filter(row -> row % 10 > 0).forEach(row -> deletes.add(row, 1000 + row % 7));

        DeletionVector vector = DeletionVector.decode(deletes.build().encode(), "pack");

        assertThat(vector.size()).isEqualTo(rows / 10 * 9);
        assertThat(IntStream.range(0, rows)).allMatch(row -> vector.kills(row, 1003) == (row % 10 > 0 && row % 7 <= 3));
        assertThat(vector.memoryBytes()).isLessThan(2L * vector.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 33, 63})
    void agreesWithAMapWhateverTheOrderAndTheWidthOfItsInstants(int bits) {
        Random random = new Random(bits);
        TreeMap<Integer, Long> model = new TreeMap<>();
        DeletionVector vector = DeletionVector.EMPTY;
        for (int round = 0; round < 12; round++) {
            DeletionVector.Builder deletes = new DeletionVector.Builder();
            int from = random.nextInt(20_000);
            for (int left = random.nextInt(4000); left > 0; left--) {
                int position = from + random.nextInt(5000);
                long instant = random.nextLong() >>> (Long.SIZE - bits);
                model.merge(position, instant, Math::min);
                deletes.add(position, instant);
                if (left % 1500 == 0) {
                    deletes.pack();
                }
            }
            vector = vector.union(deletes.build());
        }

        DeletionVector decoded = DeletionVector.decode(vector.encode(), "pack");

        assertThat(decoded.deadAt(Long.MAX_VALUE)).containsExactlyElementsOf(model.keySet());
        assertThat(decoded.firstInstant()).isEqualTo(Collections.min(model.values()));
        assertThat(model.entrySet())
                .allMatch(dead -> decoded.kills(dead.getKey(), dead.getValue())
                        && !decoded.kills(dead.getKey(), dead.getValue() - 1));
    }

    @Test
    void everyChangedByteIsNoticed() {
        for (int i = 0; i < SOME.encode().length; i++) {
            byte[] bytes = SOME.encode();
            bytes[i] ^= 1;
            assertThatThrownBy(() -> DeletionVector.decode(bytes, "pack"))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("pack");
        }
    }

    @Test
    void aLongPackIsStreamedToBothTwins() {
        DeletionVector huge = DeletionVector.of(RoaringBitmap.bitmapOfRange(3, VectorPack.MOST_HELD_BYTES / 2 + 3), 7);
        List<DeletionVector> vectors = List.of(SOME, huge, SOME);
        ObjectStore store = new ForwardingStore(new MemoryStore()) {
            @Override
            public void put(String location, byte[] bytes) {
                throw new AssertionError("The pack was held whole");
            }
        };
        VectorPack pack = new VectorPack("pack");
        List<Slice> slices = vectors.stream().map(pack::add).toList();

        pack.write(store);

        for (int i = 0; i < slices.size(); i++) {
            assertThat(store.read(slices.get(i))).isEqualTo(vectors.get(i).encode());
        }
        assertThat(store.get(Twins.of("pack"))).isEqualTo(store.get("pack"));
    }
}
