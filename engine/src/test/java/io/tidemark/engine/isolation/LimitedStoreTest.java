package io.tidemark.engine.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.Capabilities;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LimitedStoreTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
    private final CompletableFuture<byte[]> answer = new CompletableFuture<>();
    private final ObjectStore inner = new ForwardingStore(new MemoryStore()) {
        @Override
        public byte[] get(String location) {
            if (!location.endsWith("slow")) {
                return super.get(location);
            }
            begun.complete(true);
            return answer.join();
        }

        @Override
        public Capabilities capabilitiesOf(String location) {
            return Capabilities.selfHosted(location.substring(0, location.indexOf('/')));
        }
    };
    private final SteppingClock clock = new SteppingClock();
    private final WorkerLimits limits = new WorkerLimits(clock, inner, 1);
    private final ObjectStore store = new LimitedStore(inner, scheduler, limits, Lane.BUILD, () -> false);

    @BeforeEach
    void letCommitsFlow() {
        limits.heed("server", Map.of("a", new Room(0, 0, false), "b", new Room(0, 0, false)));
    }

    @AfterEach
    void stop() {
        answer.complete(new byte[0]);
        scheduler.close();
    }

    @Test
    void aFullEndpointHoldsUpOnlyItsOwnRequestsAndOnlyWhileCommitsFlow() {
        var unused = scheduler.fork(() -> store.get("a/slow"));
        begun.join();

        CompletableFuture<?> held = scheduler.fork(() -> store.stat("a/x"));
        assertThat(store.stat("b/x")).isEmpty();
        assertThat(scheduler.awaitDone(held, Duration.ofMillis(100))).isFalse();
        limits.heed("server", Map.of());
        assertThat(store.stat("a/x")).isEmpty();
        answer.complete(new byte[0]);
        held.join();
    }

    @Test
    void anotherLaneDoesNotWaitBehindABuild() {
        var unused = scheduler.fork(() -> store.get("a/slow"));
        begun.join();

        assertThat(new LimitedStore(inner, scheduler, limits, Lane.QUICK, () -> false).stat("a/x"))
                .isEmpty();
    }

    @Test
    void aRequestThatHangsLosesItsPlace() {
        var unused = scheduler.fork(() -> store.get("a/slow"));
        begun.join();

        clock.sleep(Duration.ofMillis(2500));
        letCommitsFlow();

        assertThat(store.stat("a/x")).isEmpty();
    }

    @Test
    void aSilentServersLimitEnds() {
        store.stat("a/x");
        assertThat(limits.least()).isOne();

        clock.sleep(Duration.ofSeconds(4));
        assertThat(limits.least()).isZero();
    }

    @Test
    void aStoreApartFromIngestHasNoLimit() {
        var unused = scheduler.fork(() -> store.get("apart/slow"));
        begun.join();

        assertThat(store.stat("apart/x")).isEmpty();
    }

    @Test
    void failuresUploadsAndDeletesGiveTheirPlacesBack() {
        assertThatThrownBy(() -> store.get("a/absent")).isInstanceOf(MissingObjectException.class);
        byte[] bytes = new byte[(5 << 20) + 3];
        new Random(1).nextBytes(bytes);
        try (Upload upload = store.upload("a/large")) {
            upload.write(bytes, 0, bytes.length);
            upload.finish();
        }
        assertThat(store.get("a/large")).isEqualTo(bytes);
        List<String> many = IntStream.range(0, 100)
                .mapToObj(i -> (i % 2 == 0 ? "a/" : "apart/") + i)
                .toList();
        many.forEach(location -> store.put(location, new byte[1]));

        store.delete(many);

        assertThat(many).allMatch(location -> store.stat(location).isEmpty());
    }
}
