package io.tidemark.node.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.Heap;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.node.http.ErrorStyle;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.http.Security;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.cache.DiskCache;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.log.Smile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SharedCacheStoreTest {
    private static final int OBJECTS = 40;
    private static final int OBJECT_BYTES = 10_000;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private record Member(String url, HttpServer http, DiskCache disk, SharedCacheStore store) {}

    private final SystemScheduler scheduler = new SystemScheduler();
    private final CountingStore distant = new CountingStore(new MemoryStore());
    private final HttpTransport transport = new HttpTransport(Security.NONE);
    private final List<Member> members = new ArrayList<>();

    @TempDir
    Path folder;

    @BeforeEach
    void start() {
        for (int i = 0; i < OBJECTS; i++) {
            distant.put("tables/t/" + i, contents(i));
        }
        List<HttpServer> servers = Stream.generate(() -> new HttpServer(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        Security.NONE,
                        scheduler,
                        new Heap(1 << 24),
                        ErrorStyle.API,
                        new SimpleMeterRegistry()))
                .limit(2)
                .toList();
        servers.forEach(http -> new ServerDirectory(distant).add("http://127.0.0.1:" + http.port()));
        for (HttpServer http : servers) {
            String url = "http://127.0.0.1:" + http.port();
            DiskCache disk = new DiskCache(folder.resolve("cache-" + http.port()), 64 << 20, distant, scheduler);
            SharedCacheStore store = new SharedCacheStore(distant, disk, url, transport, scheduler);
            http.serve(List.of(
                    Route.json("GET", "/health", Lane.PROBE, exchange -> "ready"),
                    store.erasureRoute(),
                    store.route(new ImportPolicy(List.of(), List.of()))));
            members.add(new Member(url, http, disk, store));
        }
        await().atMost(PATIENCE)
                .until(() -> members.stream().allMatch(member -> member.store().peerCount() == 1));
    }

    @AfterEach
    void stop() {
        for (Member member : members) {
            member.http().close();
            member.store().close();
        }
        transport.close();
        scheduler.close();
    }

    @Test
    void whatOneServerReadTheOtherFindsCached() {
        await().atMost(PATIENCE).until(() -> storeReadsFor(members.get(0)) == 0);
        await().atMost(PATIENCE).until(() -> storeReadsFor(members.get(1)) == 0);
        assertThat(distant.count(RequestKind.READ).bytes()).isLessThan(2L * OBJECTS * OBJECT_BYTES);
    }

    @Test
    void blocksInDemandOutliveTheirKeeper() {
        Member asker = members.get(0);
        await().atMost(PATIENCE)
                .until(() -> storeReadsFor(asker) == 0
                        && asker.disk().usedBytes() >= (long) OBJECTS * (OBJECT_BYTES + 4096));
        members.get(1).http().close();
        assertThat(storeReadsFor(asker)).isZero();
    }

    @Test
    void aPurgeErasesDeletedObjectsOnEveryServerAndNoOthers() {
        Member asker = members.get(0);
        long bytes = OBJECT_BYTES + 4096;
        await().atMost(PATIENCE)
                .until(() -> members.stream()
                        .allMatch(member ->
                                storeReadsFor(member) == 0 && member.disk().usedBytes() == OBJECTS * bytes));
        distant.delete(List.of("tables/t/1", "tables/t/2"));

        asker.store().eraseCached(null);

        assertThat(members).allMatch(member -> member.disk().usedBytes() == (OBJECTS - 2) * bytes);

        asker.store().eraseCached("tables/t/3");

        assertThat(members).allMatch(member -> member.disk().usedBytes() == (OBJECTS - 2 - 11) * bytes);
    }

    @Test
    void aServerThatIsGoneCostsOnlyMisses() {
        storeReadsFor(members.get(0));
        members.get(1).http().close();
        await().atMost(PATIENCE).until(() -> storeReadsFor(members.get(0)) == 0);
        assertThat(members.get(0).store().peerCount()).isZero();
    }

    @Test
    void aStalledBucketHoldsUpNoReadOfAnother() {
        distant.put("s3://well/file", contents(0));
        CompletableFuture<?> release = new CompletableFuture<>();
        AtomicInteger stalled = new AtomicInteger();
        ObjectStore stalling = new ForwardingStore(distant) {
            @Override
            public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler unused) {
                if (excerpt.extent().location().startsWith("s3://stalled/")) {
                    stalled.incrementAndGet();
                    scheduler.await(release);
                }
                return inner.readParts(excerpt, scheduler);
            }
        };
        Member member = members.get(0);
        try (SharedCacheStore store =
                new SharedCacheStore(stalling, member.disk(), member.url(), transport, scheduler)) {
            for (int i = 0; i < OBJECTS; i++) {
                Slice slice = new Slice("s3://stalled/" + i, 0, OBJECT_BYTES);
                scheduler.start(() -> store.readPart(slice, null, 0, 10, scheduler));
            }
            await().atMost(PATIENCE).until(() -> stalled.get() >= MissGate.FIRST);

            assertThat(scheduler.fork(() -> store.readPart(
                            new Slice("s3://well/file", 0, OBJECT_BYTES), null, 0, OBJECT_BYTES, scheduler)))
                    .succeedsWithin(PATIENCE)
                    .isEqualTo(contents(0));
        }
    }

    @Test
    void aKeeperReadsNothingThatNoTableMayHold() {
        distant.put("log/secret", contents(0));
        for (String location :
                List.of("log/secret", folder.resolve("not-allowed").toUri().toString())) {
            Slice slice = new Slice(location, 0, 10);
            byte[] reply = transport.call(
                    members.get(0).url(),
                    SharedCacheStore.PATH,
                    Smile.write(new Excerpt(slice, null, List.of(slice))),
                    PATIENCE);
            assertThat(Smile.read(reply, SharedCacheStore.Found.class).parts()).containsOnlyNulls();
        }
        // By the time that later fills have ended, one of the secret would have too.
        await().atMost(PATIENCE).until(() -> storeReadsFor(members.get(0)) == 0);
        Slice secret = new Slice("log/secret", 0, 10);
        assertThat(members.get(0).disk().read(new Excerpt(secret, null, List.of(secret))))
                .containsOnlyNulls();
    }

    private long storeReadsFor(Member member) {
        long before = distant.count(RequestKind.READ).requests();
        for (int i = 0; i < OBJECTS; i++) {
            assertThat(member.store().readPart(new Slice("tables/t/" + i, 0, OBJECT_BYTES), null, i, 100, scheduler))
                    .isEqualTo(Arrays.copyOfRange(contents(i), i, i + 100));
        }
        return distant.count(RequestKind.READ).requests() - before;
    }

    private static byte[] contents(int object) {
        byte[] bytes = new byte[OBJECT_BYTES];
        new Random(object).nextBytes(bytes);
        return bytes;
    }
}
