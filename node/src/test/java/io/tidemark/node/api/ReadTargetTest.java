package io.tidemark.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.state.Retention;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read stalls while its table is dropped and made again. */
class ReadTargetTest {
    private static final TableDefinition TABLE = new TableDefinition(
            "t", Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of()), Retention.DEFAULT);

    private final SystemScheduler scheduler = new SystemScheduler();
    private final Server server = new Server(
            new NodeContext(
                    scheduler,
                    new MemoryStore(),
                    new ReadCache(scheduler, 0),
                    (url, message, timeout) -> message,
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT),
            "server",
            new ImportPolicy(List.of(), List.of()));
    private final ReadTarget target = new ReadTarget(server, "t");

    @BeforeEach
    void start() {
        server.start();
        server.createTable(TABLE);
    }

    @AfterEach
    void stop() {
        server.close();
        scheduler.close();
    }

    @Test
    void anInstantThatWasFoundInOneTableIsNotReadInTheNext() {
        ReadOptions first = ReadOptions.LATEST.withAt(target.table().horizon());
        replaceTable();

        assertThatThrownBy(() -> scan(first)).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
    }

    @Test
    void aReadStaysWithTheTableThatAnswered() {
        String answering = replaceTable();
        scan(ReadOptions.LATEST);
        replaceTable();

        assertThat(target.table().id()).isEqualTo(answering);
    }

    private long scan(ReadOptions options) {
        try (Answer answer = target.read(null, reader -> reader.scan(options))) {
            return answer.instant();
        }
    }

    private String replaceTable() {
        server.dropTable(server.table("t"), false, Caller.PRESENT);
        return server.createTable(TABLE).id();
    }
}
