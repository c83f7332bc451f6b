package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** There is no worker, so each file stays debt. */
class TablesThatShareFilesTest {
    private static final String FILE = "file:///lake/0.parquet";
    private static final Schema SCHEMA = Schemas.create(
            List.of(new ColumnDefinition("a", "long", true), new ColumnDefinition("b", "long", true)), List.of());

    private final ObjectStore store = new MemoryStore();

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    @AutoClose
    private final Server server = new Server(
            new NodeContext(
                    scheduler,
                    store,
                    new ReadCache(scheduler, 1 << 24),
                    (url, message, timeout) -> message,
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT),
            "only",
            new ImportPolicy(List.of(URI.create("file:///lake/")), List.of()));

    @BeforeEach
    void start() {
        server.start();
    }

    @Test
    void indexesWithTheSameIdOnDifferentColumnsEachFindTheirRow() {
        writeFile(1, 2);

        assertThat(create("first", "a")).isEqualTo(create("second", "b"));

        assertThat(find("first", 1)).containsExactly(List.of(1L, 2L));
        assertThat(find("second", 2)).containsExactly(List.of(1L, 2L));
    }

    @Test
    void aTableThatIsMadeAgainFindsTheRowOfANewFileAtAnOldPath() {
        writeFile(1, 2);
        create("t", "a");
        assertThat(find("t", 1)).hasSize(1);
        server.dropTable(server.table("t"), false, Caller.PRESENT);

        writeFile(3, 4);

        create("t", "a");
        assertThat(find("t", 3)).containsExactly(List.of(3L, 4L));
    }

    /** Returns the id of the table's index. */
    private long create(String table, String indexed) {
        server.createTable(new TableDefinition(table, SCHEMA, Retention.DEFAULT));
        long index = server.execute(
                table, new CreateIndex(new IndexPlanned("plan", "index", List.of(indexed), Layout.HASH, 0)));
        server.awaitBuild(table, "index", Duration.ofMinutes(1));
        server.execute(table, new Commit("file", List.of(), List.of(FILE), false));
        return index;
    }

    private List<List<Object>> find(String table, long value) {
        List<List<Object>> rows = new ArrayList<>();
        try (Answer answer = server.reader(table).lookup("index", _ -> Condition.equalTo(value), ReadOptions.LATEST)) {
            answer.forEachRemaining(row -> rows.add(List.of(row)));
        }
        return rows;
    }

    private void writeFile(long a, long b) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
        writer.write(new Object[] {a, b});
        writer.finish(FILE);
        store.put(FILE, bytes.toByteArray());
    }
}
