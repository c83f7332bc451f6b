package io.tidemark.format.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class LongVectorTest {
    private static final int ROWS = 1_200_000;
    private static final DeletionVector LONG = DeletionVector.of(
            IntStream.range(0, ROWS).map(i -> i * 150 + i % 140).toArray(),
            new Random(1).longs(ROWS, 1, 1L << 40).toArray());

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final MemoryStore store = new MemoryStore();

    @Test
    void isReadAWindowAtATimeAmongShortOnes() {
        DeletionVector one = DeletionVector.of(RoaringBitmap.bitmapOf(3), 5);
        VectorPack pack = new VectorPack("pack");
        List<Slice> slices = List.of(pack.add(one), pack.add(LONG), pack.add(one));
        pack.write(store);
        VectorReader reader = readerWith(read -> assertThat(read.length()).isLessThanOrEqualTo(4 << 20));

        List<DeletionVector> found = reader.readAll(slices, scheduler);

        assertThat(found).extracting(DeletionVector::size).containsExactly(1, ROWS, 1);
        assertThat(Arrays.mismatch(found.get(1).encode(), LONG.encode())).isEqualTo(-1);
    }

    @Test
    void mayEndAnywhereAroundTheEndOfAWindow() {
        for (int rows = DeletionVector.WINDOW_BYTES / 2 - 8; rows < DeletionVector.WINDOW_BYTES / 2 - 2; rows++) {
            VectorPack pack = new VectorPack("pack" + rows);
            Slice slice = pack.add(DeletionVector.of(RoaringBitmap.bitmapOfRange(0, rows), 200));
            pack.write(store);

            assertThat(DeletionVector.read(store, slice, Allowance.CLAIMED).size())
                    .isEqualTo(rows);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 5, 7, 5_000_000, -1})
    void damageAnywhereLeadsToTheTwin(int place) {
        byte[] damaged = LONG.encode();
        store.put(Twins.of("pack"), damaged.clone());
        damaged[Math.floorMod(place, damaged.length)] ^= 64;
        store.put("pack", damaged);
        Slice slice = new Slice("pack", 0, damaged.length);

        assertThatThrownBy(() -> DeletionVector.read(store, slice, Allowance.CLAIMED))
                .isInstanceOf(DamagedObjectException.class);
        assertThat(readerWith(read -> {}).read(slice).size()).isEqualTo(ROWS);
    }

    @Test
    void anOutageHalfwayIsNoDamage() {
        VectorPack pack = new VectorPack("pack");
        Slice slice = pack.add(LONG);
        pack.write(store);
        TidemarkException outage = ErrorCode.UNAVAILABLE.error("The store is away");
        VectorReader reader = readerWith(read -> {
            if (read.offset() > 0) {
                throw outage;
            }
        });

        assertThatThrownBy(() -> reader.read(slice)).isSameAs(outage);
    }

    private VectorReader readerWith(Consumer<Slice> beforeEachRead) {
        ObjectStore watched = new ForwardingStore(store) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                beforeEachRead.accept(slice);
                super.read(slice, etag, target, targetOffset);
            }
        };
        return new VectorReader(watched, scheduler, new ReadCache(scheduler, 0));
    }
}
