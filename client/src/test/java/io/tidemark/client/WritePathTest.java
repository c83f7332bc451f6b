package io.tidemark.client;

import static io.tidemark.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Servers;
import io.tidemark.client.http.WritePath;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WritePathTest {
    private static final HttpHandler DONE = reply(200, "{\"instant\":7}");
    private static final Call COMMIT = Call.post("/v1/tables/t/commits", Map.of());
    private static final String SPEC = "/v1/tables/t/spec";

    private final List<Runnable> closings = new ArrayList<>();

    @AfterEach
    void close() {
        closings.forEach(Runnable::run);
    }

    @Test
    void commitsStayWithTheSequencerForAsLongAsItIsOne() throws IOException {
        HttpHandler sequencing = exchange -> {
            exchange.getResponseHeaders().add("Tidemark-Sequencer", "true");
            DONE.handle(exchange);
        };
        FakeServer first = new FakeServer(sequencing, sequencing, sequencing, DONE);
        FakeServer other = new FakeServer(DONE);
        WritePath writes = pathTo(first, other);
        while (first.bodies.isEmpty()) {
            writes.commit(COMMIT);
        }
        other.bodies.clear();
        for (int i = 0; i < 3; i++) {
            writes.commit(COMMIT);
        }
        assertThat(other.bodies).isEmpty();
        writes.commit(COMMIT);
        writes.commit(COMMIT);
        assertThat(other.bodies).hasSize(1);
    }

    @Test
    void aBacklogWaitsInTheClientAndSharesOneRead() throws Exception {
        Semaphore arrived = new Semaphore(0);
        Semaphore answers = new Semaphore(0);
        WritePath writes = pathTo(new FakeServer(exchange -> {
            arrived.release();
            answers.acquireUninterruptibly();
            DONE.handle(exchange);
        }));
        List<Thread> commits = started(WritePath.MOST_CALLS, () -> writes.commit(COMMIT));
        arrived.acquire(WritePath.MOST_CALLS);

        List<Integer> instants = new CopyOnWriteArrayList<>();
        List<Thread> reads = started(10, () -> instants.add(instant(writes)));
        while (reads.stream().anyMatch(read -> read.isAlive() && read.getState() != Thread.State.TIMED_WAITING)) {
            Thread.yield();
        }
        assertThat(instants).isEmpty();
        answers.release();
        join(reads);
        assertThat(instants).hasSize(10).containsOnly(1);
        assertThat(instant(writes)).as("a read that began later").isEqualTo(2);

        answers.release(WritePath.MOST_CALLS);
        join(commits);
    }

    private static int instant(WritePath writes) {
        return writes.read(SPEC).path("instant").asInt();
    }

    private static List<Thread> started(int count, Runnable work) {
        List<Thread> threads =
                Stream.generate(() -> new Thread(work)).limit(count).toList();
        threads.forEach(Thread::start);
        return threads;
    }

    private static void join(List<Thread> threads) throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
    }

    private WritePath pathTo(FakeServer... fakes) {
        Servers servers =
                new Servers(Stream.of(fakes).map(FakeServer::url).toList(), null, null, Duration.ofMinutes(1));
        closings.add(servers::close);
        Stream.of(fakes).forEach(fake -> closings.add(fake::close));
        return servers.writePath("t");
    }
}
