package io.tidemark.engine.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Scheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ServerDirectoryTest {
    private static final String URL = "http://127.0.0.1:7420";

    /** Holds work back until the test runs it. */
    private record Postponing(List<Runnable> due) implements Scheduler {
        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return CompletableFuture.supplyAsync(work, due::add);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return future.isDone();
        }
    }

    @Test
    void aSweepRemovesOnlyTheTestEntriesThatItFoundAndOnlyLater() {
        ObjectStore store = new MemoryStore();
        ServerDirectory directory = new ServerDirectory(store);
        directory.add(URL);
        directory.add(ServerDirectory.testEntry(URL, "abandoned"));
        Postponing scheduler = new Postponing(new ArrayList<>());

        directory.sweepTestEntries(scheduler);
        directory.add(ServerDirectory.testEntry(URL, "in-use"));
        assertThat(store.list("nodes/", 10)).hasSize(3);

        scheduler.due().forEach(Runnable::run);
        assertThat(store.list("nodes/", 10)).hasSize(2);
        directory.remove(ServerDirectory.testEntry(URL, "in-use"));
        assertThat(store.list("nodes/", 10)).hasSize(1);
        assertThat(directory.urls()).containsExactly(URL);
    }
}
