package io.tidemark.engine.deletion;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.task.Task;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OlderWorkerTest {
    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final AtomicInteger agreedLevel = new AtomicInteger(FeatureLevel.NEWEST);
    private final List<FindMatches> searches = new CopyOnWriteArrayList<>();
    private final NodeContext node = new NodeContext(
            scheduler,
            new MemoryStore(),
            new ReadCache(scheduler, 0),
            (_, message, _) -> overhear(message),
            new SimpleMeterRegistry(),
            Settings.DEFAULT);
    private final Server server = new Server(node, "server", new ImportPolicy(List.of(), List.of()), new Membership() {
        @Override
        public int agreedLevel() {
            return agreedLevel.get();
        }
    });

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aDeletionsTasksAreOnesThatEveryWorkerCanRead(int levelOfWorker) {
        try (server;
                Worker worker = new Worker(node, "worker", 1)) {
            server.start();
            server.createTable(new TableDefinition("t", SCHEMA, Retention.DEFAULT));
            String part = new PartWriter(node.store(), scheduler)
                    .write(
                            server.table("t").spec(),
                            PartKind.ROWS,
                            rows(1, 2, 3, 4, 5).iterator());
            server.execute("t", new Commit(part, List.of(part), List.of(), false));
            agreedLevel.set(levelOfWorker);
            worker.start();

            server.execute("t", DeleteWhere.of(server.table("t"), "odd", "id", _ -> new Condition.In(rows(1, 3, 5))));

            assertThat(searches)
                    .isNotEmpty()
                    .allMatch(task -> (task.condition().packed() == null) == (levelOfWorker == 4));
            List<Object> left = new ArrayList<>();
            try (Answer answer = server.reader("t").scan(ReadOptions.LATEST)) {
                answer.forEachRemaining(row -> left.add(row[0]));
            }
            assertThat(left).containsExactly(2L, 4L);
        }
    }

    private static List<Object[]> rows(long... ids) {
        return LongStream.of(ids).mapToObj(id -> new Object[] {id}).toList();
    }

    private byte[] overhear(byte[] message) {
        byte[] reply = server.handle(message);
        if (Smile.read(message, Message.class) instanceof Message.Poll) {
            for (Message.Assignment given : Smile.read(reply, Result.class)
                    .get(Message.Assignments.class)
                    .tasks()) {
                if (Smile.read(given.task(), Task.class) instanceof FindMatches search) {
                    searches.add(search);
                }
            }
        }
        return reply;
    }
}
