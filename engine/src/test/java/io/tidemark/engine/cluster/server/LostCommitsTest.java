package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.rpc.Message;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.SlotNotes;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LostCommitsTest {
    private static final long LOST_INSTANT = 70;
    private static final ImportPolicy NO_IMPORTS = new ImportPolicy(List.of(), List.of());

    private final SystemScheduler scheduler = new SystemScheduler();
    private final NodeContext node = new NodeContext(
            scheduler,
            new MemoryStore(),
            new ReadCache(scheduler, 1 << 20),
            (_, message, _) -> this.restarted.handle(message),
            new SimpleMeterRegistry(),
            Settings.DEFAULT);
    private final SlotNotes notes = new SlotNotes() {
        @Override
        public Optional<Note> newest(String tableId) {
            return Optional.of(new Note(50, "token", LOST_INSTANT));
        }
    };
    private final Server restarted =
            new Server(node, "restarted", NO_IMPORTS, Membership.UNKNOWN, new LogMemory(0, notes), Migrations.NONE);

    @AfterEach
    void stop() {
        restarted.close();
        scheduler.close();
    }

    @Test
    void aServerThatMissesItsCommitsTellsThoseThatWouldTakeOver() {
        String id;
        try (Server first = new Server(node, "first", NO_IMPORTS)) {
            List<ColumnDefinition> columns = List.of(new ColumnDefinition("n", "int", false));
            id = first.createTable(new TableDefinition("t", Schemas.create(columns, List.of()), Retention.DEFAULT))
                    .id();
        }

        assertThatThrownBy(() -> restarted.table("t")).isInstanceOf(DamagedObjectException.class);
        assertThat(new Message.Ping(id).send(node.transport(), "restarted", Duration.ofMinutes(1), Long.class))
                .isEqualTo(LOST_INSTANT);
    }
}
