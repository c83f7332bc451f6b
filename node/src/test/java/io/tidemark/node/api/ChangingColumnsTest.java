package io.tidemark.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.delta.DeltaSources;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.NewFollowers;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source's change of columns takes several records. A server that starts after any of them gives one version's values, or an error. */
class ChangingColumnsTest {
    private static final String PLACE = "s3://lake/parcels/";

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ImportPolicy policy = new ImportPolicy(List.of(URI.create("s3://lake/")), List.of());
    private final List<Map.Entry<String, byte[]>> writes = new CopyOnWriteArrayList<>();
    private final ObjectStore recorded = new ForwardingStore(new MemoryStore()) {
        @Override
        public synchronized void put(String location, byte[] bytes) {
            super.put(location, bytes);
            writes.add(Map.entry(location, bytes));
        }

        @Override
        public synchronized boolean putIfAbsent(String location, byte[] bytes) {
            return super.putIfAbsent(location, bytes) && writes.add(Map.entry(location, bytes));
        }
    };
    private volatile boolean sourceAway;
    private Server server;
    private int versions;

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyRecordLeavesATableThatReadsRightly(boolean retyped) {
        replace("first", "00501");
        AtomicInteger before = new AtomicInteger();
        run(recorded, node -> {
            new NewFollowers(node, server).create("t", SourceName.ofDelta(PLACE), Retention.DEFAULT, Caller.PRESENT);
            replace(retyped ? "first" : "second", "00502");
            server.source("t").catchUp();
            synchronized (recorded) {
                replace(retyped ? "first" : "third", retyped ? (Object) 7 : "7");
                before.set(writes.size());
            }
            server.source("t").catchUp();
        });
        for (int count = before.get(); count <= writes.size(); count++) {
            ObjectStore then = new MemoryStore();
            writes.subList(0, count).forEach(write -> then.put(write.getKey(), write.getValue()));
            sourceAway = true;
            run(then, _ -> {
                assertThat(firstVersion()).isIn("00501", "expired", "invalid");
                if (!server.source("t")
                        .history()
                        .hasNewerColumnsThan(server.table("t").instant())) {
                    assertThat(zipIn(server.reader("t").scan(ReadOptions.LATEST)))
                            .as("a read that accepts a lag")
                            .isIn("00502", "7");
                }
                sourceAway = false;
                assertThat(read(new ReadTarget(server, "t"), ReadOptions.LATEST))
                        .isEqualTo("7");
                assertThat(firstVersion()).isEqualTo(retyped ? "expired" : "invalid");
            });
        }
    }

    private String firstVersion() {
        try {
            ReadTarget target = new ReadTarget(server, "t");
            target.noteSnapshotNamed();
            return server.table("t").snapshots().firstEntry().getValue().id() > 0
                    ? "expired"
                    : read(
                            target,
                            ReadOptions.LATEST.withAt(
                                    server.source("t").history().instantOf(0)));
        } catch (TidemarkException e) {
            return e.code().wireName();
        }
    }

    private static String read(ReadTarget target, ReadOptions options) {
        return zipIn(target.readValues(options, null, null, TableReader::scan, Answer::instant));
    }

    private static String zipIn(Answer answer) {
        try (answer) {
            return String.valueOf(answer.next()[1]);
        }
    }

    private void run(ObjectStore store, Consumer<NodeContext> work) {
        ReadCache cache = new ReadCache(scheduler, 8 << 20);
        ObjectStore lake = new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> listAfter(String folder, String after, int limit) {
                if (sourceAway) {
                    throw ErrorCode.UNAVAILABLE.error("The lake is away");
                }
                return super.listAfter(folder, after, limit);
            }
        };
        AtomicReference<Server> own = new AtomicReference<>();
        NodeContext node = new NodeContext(
                        scheduler,
                        store,
                        cache,
                        (_, message, _) -> own.get().handle(message),
                        new SimpleMeterRegistry(),
                        Settings.DEFAULT)
                .following(new DeltaSources(Sources.NONE, lake, policy, scheduler, cache));
        server = new Server(node, "server", policy);
        own.set(server);
        Worker worker = new Worker(node, "worker", 2);
        server.start();
        worker.start();
        try {
            work.accept(node);
        } finally {
            worker.close();
            server.close();
        }
    }

    /** One row, whose zip is the value of its partition. */
    private void replace(String storedName, Object zip) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(List.of(new Column(1, "id", Type.Primitive.INT, false)), bytes);
        writer.write(new Object[] {1});
        writer.finish("file");
        recorded.put(PLACE + versions, bytes.toByteArray());
        String schema = """
                {'type':'struct','fields':[{'name':'id','type':'integer'},\
                {'name':'zip','type':'%s','metadata':{'delta.columnMapping.physicalName':'%s'}}]}""".formatted(zip instanceof String ? "string" : "integer", storedName);
        String commit = """
                {"protocol":{"minReaderVersion":2,"minWriterVersion":5}}
                {"metaData":{"id":"t","format":{"provider":"parquet"},"schemaString":"%s","partitionColumns":["zip"],\
                "configuration":{"delta.columnMapping.mode":"name"}}}
                {"remove":{"path":"%d","dataChange":true}}
                {"add":{"path":"%d","partitionValues":{"%s":"%s"},"size":1,"modificationTime":0,"dataChange":true}}""".formatted(schema.replace("'", "\\\""), versions - 1, versions, storedName, zip);
        recorded.put(PLACE + "_delta_log/%020d.json".formatted(versions++), commit.getBytes(UTF_8));
    }
}
