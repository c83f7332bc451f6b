package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.catalog.marked.NameEntries;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is left of the earlier tables of a name. */
class EarlierTablesTest {
    private static final Schema SCHEMA =
            Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of("id"));

    private final ObjectStore store = new MemoryStore();

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final NodeContext node = new NodeContext(
            scheduler,
            store,
            new ReadCache(scheduler, 1 << 24),
            (_, message, _) -> message,
            new SimpleMeterRegistry(),
            Settings.DEFAULT);

    @AutoClose
    private final Server server =
            new Server(node, "only", new ImportPolicy(List.of(URI.create("file:///lake/")), List.of()));

    @BeforeEach
    void start() {
        server.start();
    }

    @Test
    void aCommitThatLandsDuringTheDropIsRemembered() {
        create();
        commit("first");
        TableState atArrival = server.table("t");
        commit("during");
        server.dropTable(atArrival, false, Caller.PRESENT);

        TableState next = create();
        commit("new");

        assertThatThrownBy(() -> server.refuseLateCopy(next, "during")).hasMessageContaining("late copy");
    }

    @Test
    void requestIdsHoldWhateverTheClockSaysUntilTheLastVisitForgetsThem() {
        TableState old = create();
        commit("old");
        server.dropTable(server.table("t"), false, Caller.PRESENT);
        TableState next = create();
        commit("new");
        ForerunnerRequests requests = new ForerunnerRequests(node);

        // To a clock that is ahead, their time has passed.
        for (ObjectInfo saved : store.list("catalog/@requests/t/", 10)) {
            store.put(saved.location().replaceAll("[0-9]+$", "1"), store.get(saved.location()));
            store.delete(List.of(saved.location()));
        }
        assertThat(requests.forgetIfOld(old, () -> Duration.ofHours(23))).isFalse();
        assertThatThrownBy(() -> server.refuseLateCopy(next, "old")).hasMessageContaining("late copy");

        assertThat(requests.forgetIfOld(old, () -> Duration.ofDays(1))).isTrue();
        assertThat(store.list("catalog/@requests/t/", 10)).isEmpty();
        assertThatCode(() -> server.refuseLateCopy(next, "old")).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTableThatNeverGotItsNameIsDroppedAndCanNoLongerGetIt(boolean anotherHasIt) {
        String id = "0123456789abcdef0123456789abcdef";
        TableLog log = new TableLog(store, id);
        TableState unnamed = log.create(new TableHeader(id, "t", SCHEMA, Retention.DEFAULT, false), 0)
                .state();
        if (anotherHasIt) {
            create();
        }

        server.dropUnnamed(unnamed);

        assertThat(new Timeline(log, scheduler).fresh().state().header().dropped())
                .isTrue();
        assertThat(new NameEntries(store).claim(new NameEntries.Entry("t", 0, id)))
                .isFalse();
        TableState named = anotherHasIt ? server.table("t") : create();
        server.dropUnnamed(named);
        assertThat(server.table("t").id()).isEqualTo(named.id());
        assertThat(server.tableNames()).containsExactly("t");
    }

    private TableState create() {
        return server.createTable(new TableDefinition("t", SCHEMA, Retention.DEFAULT));
    }

    private void commit(String requestId) {
        String file = "file:///lake/" + requestId + ".parquet";
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
        writer.write(new Object[] {1L});
        writer.finish(file);
        store.put(file, bytes.toByteArray());
        server.execute("t", new Commit(requestId, List.of(), List.of(file), false));
    }
}
