package io.tidemark.engine.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.core.Urgency;
import io.tidemark.store.Capabilities;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.gate.Room;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.NearStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A worker of one slot writes to a folder while commits flow, which leaves it two places. */
@Timeout(60)
class LaneStoreTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final Semaphore begun = new Semaphore(0);
    private final CompletableFuture<Boolean> answer = new CompletableFuture<>();
    private final ObjectStore inner = new NearStore(new ForwardingStore(new MemoryStore()) {
        @Override
        public void put(String location, byte[] bytes) {
            if (location.endsWith("slow")) {
                begun.release();
                answer.join();
            }
            super.put(location, bytes);
        }

        @Override
        public Capabilities capabilitiesOf(String location) {
            return location.startsWith("apart/") ? Capabilities.selfHosted("apart") : Capabilities.FOLDER;
        }
    });
    private final Gates gates = new Gates(scheduler);
    private final ObjectStore store = new LaneStore(inner, scheduler, gates, () -> Urgency.BUILD);

    @BeforeEach
    void letCommitsFlow() {
        gates.heed("server", Map.of(Capabilities.FOLDERS, new Room(0, 0, false)));
    }

    @AfterEach
    void stop() {
        answer.complete(true);
        scheduler.close();
    }

    @Test
    void aFullDiskHoldsUpOnlyTheLanesOwnWritesAndOnlyWhileCommitsFlow() {
        IntStream.range(0, 2).forEach(_ -> scheduler.start(() -> store.put("a/slow", new byte[1])));
        begun.acquireUninterruptibly(2);

        CompletableFuture<?> held = scheduler.start(() -> store.put("a/x", new byte[1]));
        assertThat(store.stat("a/y")).isEmpty();
        store.put("apart/x", new byte[1]);
        new LaneStore(inner, scheduler, gates, () -> Urgency.SETTLING).put("a/y", new byte[1]);
        assertThat(scheduler.awaitDone(held, Duration.ofMillis(100))).isFalse();
        gates.heed("server", Map.of());
        held.join();
    }

    @Test
    void failuresUploadsAndDeletesGiveTheirPlacesBack() {
        for (int i = 0; i < 3; i++) {
            assertThatThrownBy(() -> store.put("a/../invalid", new byte[1])).isInstanceOf(TidemarkException.class);
        }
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
