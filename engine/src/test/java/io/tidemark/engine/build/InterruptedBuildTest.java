package io.tidemark.engine.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.ReadPin;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.verify.Verification;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.run.Run;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Segment;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A large build, and a verification, keep what they have done through a takeover or a damaged piece. */
@Tag("slow")
class InterruptedBuildTest {
    private static final int FILES = 12;
    private static final int ROWS_PER_FILE = 100;
    private static final int SLOTS = 3;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final Map<String, Server> reachable = new ConcurrentHashMap<>();
    private final Queue<String> dataReads = new ConcurrentLinkedQueue<>();
    private final AtomicInteger heldTasks = new AtomicInteger();
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private final Worker worker = new Worker(node(), "worker", SLOTS);
    private volatile String heldKind = "none";
    private Server first;

    @BeforeEach
    void start() {
        first = startServer("first");
        Schema schema = Schemas.create(List.of(new ColumnDefinition("n", "long", false)), List.of());
        first.createTable(new TableDefinition("t", schema, Retention.DEFAULT.withInstantSeconds(0)));
        for (long file = 0; file < FILES; file++) {
            long shift = file;
            String part = new PartWriter(store, scheduler)
                    .write(
                            first.table("t").spec(),
                            PartKind.ROWS,
                            LongStream.range(0, ROWS_PER_FILE)
                                    .mapToObj(n -> new Object[] {n * FILES + shift})
                                    .iterator());
            first.execute("t", new Commit(part, List.of(part), List.of(), false));
        }
        worker.start();
        await().atMost(PATIENCE).until(() -> first.table("t").header().level() == FeatureLevel.NEWEST);
        await().atMost(PATIENCE).until(() -> first.board().slots() == SLOTS);
    }

    @AfterEach
    void stop() {
        release.complete(true);
        worker.close();
        reachable.values().forEach(Server::close);
        scheduler.close();
    }

    @Test
    void aSuccessorRecordsTheRangesThatEndedAfterItsTakeover() {
        beginBuildAndHold(MergeClippings.class);
        reachable.remove("first").close();
        release.complete(true);
        await().atMost(PATIENCE).until(() -> receipts() > 0);
        worker.close();

        Server second = startServer("second");

        await().atMost(PATIENCE).until(() -> !segment(second).ranges().isEmpty());
        try (Worker another = new Worker(node(), "another", SLOTS)) {
            another.start();
            assertEndsExact(second);
        }
    }

    @Test
    void aSuccessorIgnoresTheReceiptsOfALostHistoryWithTheSameInstants() {
        beginBuildAndHold(ClipPieces.class);
        Segment now = segment(first);
        Segment.Cuts cuts = now.cuts();
        Segment otherCuts = now.cutAt(new Segment.Cuts(
                cuts.instant(), cuts.points().subList(1, cuts.points().size())));
        Segment otherRows = Segment.unsorted(now.fromId(), now.toId())
                .plus(now.pieces().firstEntry().getValue())
                .cutAt(cuts);
        String prefix =
                first.table("t").paths().workPrefix(first.index("t", "i").id());
        Shards theirs = new Shards(now.pieceRuns().getFirst().shards());
        for (Segment lost : List.of(otherCuts, otherRows)) {
            MergeReceipts.leave(node(), MergeReceipts.locationOf(prefix, MergeReceipts.nameOf(lost), 0), theirs);
            await().atMost(PATIENCE)
                    .until(() -> store.stat(MergeReceipts.locationOf(prefix, MergeReceipts.nameOf(lost), 0))
                            .isPresent());
        }
        reachable.remove("first").close();
        release.complete(true);
        worker.close();

        Server second = startServer("second");

        try (Worker another = new Worker(node(), "another", SLOTS)) {
            another.start();
            assertEndsExact(second);
        }
    }

    @Test
    void onlyTheDamagedPieceIsSortedAgain() {
        beginBuildAndHold(ClipPieces.class);
        Run lost = segment(first).pieceRuns().getFirst();
        store.delete(List.of(lost.shards().getFirst().slice().location()));
        dataReads.clear();

        release.complete(true);

        await().atMost(PATIENCE).until(() -> !first.index("t", "i").building());
        assertThat(Set.copyOf(dataReads)).hasSize(lost.fileIds().length).hasSizeLessThan(FILES);
        assertEndsExact(first);
    }

    @Test
    void aReadersPinOutlastsATakeoverAndEndsWithItsReader() {
        long pin = first.execute("t", new ReadPin.Take());
        reachable.remove("first").close();
        Server second = startServer("second");

        second.execute("t", new ReadPin.Renew(pin));
        assertThat(second.table("t").leader().url()).isEqualTo("second");
        assertThat(second.table("t").pins()).containsKey(pin);

        second.execute("t", new ReadPin.End(pin));
        assertThat(second.table("t").pins()).doesNotContainKey(pin);
    }

    private void beginBuildAndHold(Class<?> kind) {
        heldKind = kind.getSimpleName();
        first.execute("t", new CreateIndex(new IndexPlanned("i", "i", List.of("n"), null, 0)));
        await().atMost(PATIENCE).until(() -> heldTasks.get() > 0);
    }

    private void assertEndsExact(Server server) {
        await().atMost(PATIENCE).until(() -> !server.index("t", "i").building());
        Verification found = server.reader("t").verify("i", null);
        assertThat(found.exact()).isTrue();
        assertThat(found.rows()).isEqualTo(FILES * ROWS_PER_FILE);
    }

    private static Segment segment(Server server) {
        return server.index("t", "i").backfill().segments().firstEntry().getValue();
    }

    private long receipts() {
        return store.list("tables/", Integer.MAX_VALUE).stream()
                .filter(object -> object.location().endsWith(".receipt"))
                .count();
    }

    private Server startServer(String url) {
        Server server = new Server(node(), url, new ImportPolicy(List.of(), List.of()));
        reachable.put(url, server);
        server.start();
        return server;
    }

    private byte[] deliver(String url, byte[] message, Duration timeout) {
        byte[] reply = Optional.ofNullable(reachable.get(url))
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error(url + " is down"))
                .handle(message);
        if (new String(reply, StandardCharsets.ISO_8859_1).contains(heldKind)) {
            heldTasks.incrementAndGet();
            scheduler.await(release);
        }
        return reply;
    }

    private NodeContext node() {
        ObjectStore watched = new ForwardingStore(store) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                if (slice.location().endsWith(".parquet")) {
                    dataReads.add(slice.location());
                }
                super.read(slice, etag, target, targetOffset);
            }
        };
        return new NodeContext(
                scheduler,
                watched,
                new ReadCache(scheduler, 0),
                this::deliver,
                new SimpleMeterRegistry(),
                Settings.DEFAULT.with(Map.of("task_rows", "70", "segment_rows", "2000", "upkeep_millis", "100000000")));
    }
}
