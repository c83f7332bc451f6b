package io.tidemark.engine.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.Heap;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.packed.PackedTexts;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StretchesTest {
    private static final Heap SMALL = new Heap(16 << 20);

    private final ObjectStore store = new MemoryStore();

    @Test
    void aStretchOfNamedObjectsStillSaysWhereItEnds() {
        List<String> names = List.of("folder/a", "folder/b", "folder/c");
        names.forEach(name -> store.put(name, new byte[1]));
        ListUnnamed whole = ListUnnamed.of("folder/", 7, names.stream());
        try (SystemScheduler scheduler = new SystemScheduler()) {
            NodeContext node = new NodeContext(
                    scheduler, store, new ReadCache(scheduler, 0), null, new SimpleMeterRegistry(), Settings.DEFAULT);

            assertThat(whole.stretch("folder/", 2).run(node).locations()).containsExactly("folder/b");
            assertThat(whole.stretch("folder/b", 2).run(node).locations()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1023, 1024, 1025, 2048, 5000})
    void aFolderComesWholeAndCanBePacked(int objects) {
        List<String> names = IntStream.range(0, objects)
                .mapToObj(number -> "folder/%05d.keys".formatted(number))
                .toList();
        names.forEach(name -> store.put(name, new byte[1]));

        List<List<String>> stretches = Stretches.of(store, "folder/", SMALL).toList();

        assertThat(stretches).hasSize(Math.ceilDiv(objects, 1024));
        assertThat(PackedTexts.of(stretches.stream().flatMap(List::stream))).isEqualTo(names);
    }
}
