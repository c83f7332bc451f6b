package io.tidemark.engine.job;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JobTest {
    @Test
    void aTaskThatIsWithdrawnBecauseTheJobFailedGivesTheJobsFailure() {
        try (SystemScheduler scheduler = new SystemScheduler();
                Server server = new Server(context(scheduler), "server", new ImportPolicy(List.of(), List.of()))) {
            server.start();
            Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());
            TableState table = server.createTable(new TableDefinition("t", schema, Retention.DEFAULT));
            MissingObjectException cause = new MissingObjectException("piece");
            Command failing = leader -> {
                try (Job job = Job.pinned(leader.term(), Pin.Kind.INDEX, Duration.ZERO)) {
                    job.vital(CompletableFuture.failedFuture(cause));
                    return job.await(job.run(new ListUnnamed("", 0, new long[0]), new TaskGroup(Lane.UPKEEP)))
                            .listed();
                }
            };
            assertThatThrownBy(() -> server.execute(table, failing)).isSameAs(cause);
        }
    }

    private static NodeContext context(SystemScheduler scheduler) {
        return new NodeContext(
                scheduler,
                new MemoryStore(),
                new ReadCache(scheduler, 0),
                (url, message, timeout) -> message,
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
    }
}
