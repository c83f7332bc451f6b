package io.tidemark.engine.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RebindingTest {
    private static final List<Column> COLUMNS = List.of(new Column(1, "depot", Type.Primitive.STRING, false));

    @Test
    void aPartitionsValueChangesOnlyAFileThatHoldsAnother() {
        assertThat(changes("LHR", "LHR")).isFalse();
        assertThat(changes("LHR", "JFK")).isTrue();
        assertThat(changes("LHR", null)).isTrue();
    }

    private static boolean changes(String... depots) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(COLUMNS, bytes);
        for (String depot : depots) {
            writer.write(new Object[] {depot});
        }
        ParquetSource file = writer.finish("a.parquet");
        MemoryStore store = new MemoryStore();
        store.put("a.parquet", bytes.toByteArray());
        Scheduler scheduler = new SystemScheduler();
        return new Rebinding(new ParquetFiles(store, scheduler, new ReadCache(scheduler, 1 << 20)), COLUMNS)
                .changesValues(file, file.withBinding(new Binding(true, Map.of(1, "LHR"))));
    }
}
