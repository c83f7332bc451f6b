package io.tidemark.engine.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.VectorRef;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NewDeletesTest {
    private static final String PACK = "tables/t/work/1-a.vectors";

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final NewDeletes newDeletes = new NewDeletes(new NodeContext(
            scheduler,
            store,
            new ReadCache(scheduler, 0),
            (_, _, _) -> new byte[0],
            new SimpleMeterRegistry(),
            Settings.DEFAULT));

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aLargePackIsReadBackAndGetsASpare() {
        VectorPack pack = new VectorPack(PACK);
        int rows = 1 << 20;
        Slice slice = pack.add(DeletionVector.of(
                IntStream.range(0, rows).toArray(),
                new Random(1).longs(rows, 1, 1L << 50).toArray()));
        pack.write(store);
        assertThat(slice.length()).isGreaterThan(4 << 20);
        byte[] sound = store.get(PACK);
        Change change = new VectorsGrown(1, 1, List.of(0L), Map.of(0L, new VectorRef(slice, rows)));
        newDeletes.readBack(change);

        Twins.put(store, PACK, new byte[sound.length]);

        assertThatThrownBy(() -> newDeletes.readBack(change)).hasMessageContaining("was not recorded");
        assertThat(newDeletes.restore(
                        PACK,
                        new ReadLiveness(List.of(), List.of(), List.of(slice)),
                        (_, read) ->
                                Optional.ofNullable(catchThrowableOfType(DamagedObjectException.class, read::run))))
                .isEmpty();
        assertThat(List.of(store.get(PACK), store.get(Twins.of(PACK)))).allMatch(bytes -> Arrays.equals(bytes, sound));
    }
}
