package io.tidemark.engine.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.lookup.Recovery;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.Retention;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GiveUpTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private volatile Runnable afterMiss = () -> {};
    private final ObjectStore store = new ForwardingStore(new MemoryStore()) {
        @Override
        public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
            try {
                super.read(slice, etag, target, targetOffset);
            } catch (MissingObjectException missing) {
                afterMiss.run();
                throw missing;
            }
        }
    };
    private final Server server =
            new Server(node((_, message, _) -> message), "server", new ImportPolicy(List.of(), List.of()));
    private final Worker worker = new Worker(node((_, message, _) -> server.handle(message)), "worker", 1);

    @AfterEach
    void stop() {
        worker.close();
        server.close();
        scheduler.close();
    }

    @Test
    void aFileOutsideTheSampleIsExaminedOnceAReadHasFailedOnIt() {
        String file = commitOne(PartKind.ROWS, ".parquet");
        worker.start();
        store.put(file, new byte[store.get(file).length]);
        Command scrub = leader -> new Scrub(leader.term(), 0)
                .rottenAmong(leader.term().state().retainedFiles())
                .size();
        assertThat(server.execute("t", scrub)).isZero();

        new Recovery(server.reader("t").source()).reportRuns(server.table("t"), file);

        assertThat(server.execute("t", scrub)).isOne();
    }

    @Test
    void aKeySetThatIsMadeAgainDuringARepairIsNotReported() {
        String keys = commitOne(PartKind.ROWS, ".part");
        byte[] bytes = store.get(keys);
        store.delete(List.of(keys));
        afterMiss = () -> store.putIfAbsent(keys, bytes);
        Command mend =
                leader -> new LivenessRepair(leader.term()).mend(_ -> false).size();

        assertThat(server.execute("t", mend)).isZero();
    }

    /** Returns the object with that ending. */
    private String commitOne(PartKind kind, String ending) {
        server.start();
        Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of("id"));
        TableSpec table = server.createTable(new TableDefinition("t", schema, Retention.DEFAULT))
                .spec();
        String part = new PartWriter(store, scheduler)
                .write(table, kind, List.<Object[]>of(new Object[] {1L}).iterator());
        server.execute("t", new Commit("r", List.of(part), List.of(), false));
        return store.list("tables/", 100).stream()
                .map(object -> object.location())
                .filter(location -> location.endsWith(ending))
                .findFirst()
                .orElseThrow();
    }

    private NodeContext node(Transport transport) {
        return new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, 1 << 20),
                transport,
                new SimpleMeterRegistry(),
                Settings.DEFAULT.with(Map.of("upkeep_millis", "3600000")));
    }
}
