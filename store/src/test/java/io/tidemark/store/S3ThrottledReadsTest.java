package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.Deadline;
import io.tidemark.core.Errand;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bucket that refuses the first requests for one file, as many as a call has attempts. */
class S3ThrottledReadsTest {
    private static final int ATTEMPTS = 6;
    private static final String THROTTLED = "s3://bucket/throttled";

    private final AtomicInteger requests = new AtomicInteger();
    private volatile Runnable duringRefusal = () -> {};
    private HttpServer server;
    private ObjectStore store;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", this::answer);
        server.setExecutor(work -> new Thread(work).start());
        server.start();
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        store = Stores.openPlain(URI.create(
                "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort()));
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
    }

    @Test
    void aReadWaitsItsTurnWhileOthersGetThrough() {
        duringRefusal = () -> store.stat("s3://bucket/other");

        assertThat(store.stat(THROTTLED)).map(ObjectInfo::size).contains(4L);
        assertThat(requests).hasValue(ATTEMPTS + 1);
    }

    @Test
    void aRefusedHeadCountsAsThrottlingWhileOthersGetThrough() {
        duringRefusal = () -> store.stat("s3://bucket/other");

        assertThatThrownBy(() -> store.stat("own/throttled"))
                .matches(failure -> StoreFault.is(StoreFault.Kind.THROTTLED, failure));
    }

    @Test
    void aStoreThatAnswersNobodyIsNotAskedAnyLonger() {
        assertThatThrownBy(() -> store.stat(THROTTLED)).isInstanceOf(TidemarkException.class);
        assertThat(requests).hasValue(ATTEMPTS);
    }

    @Test
    void aRefusedRequestLeavesNoRoomForACopyUntilItHasEnded() {
        List<Boolean> seen = new CopyOnWriteArrayList<>();
        requests.set(ATTEMPTS - 2);
        duringRefusal = () -> seen.add(store.hasSpareRoom(THROTTLED));

        assertThat(store.stat(THROTTLED)).isPresent();

        assertThat(seen).containsExactly(true, false);
        assertThat(store.hasSpareRoom(THROTTLED)).isTrue();
    }

    @Test
    void aSpareCopyEndsAtItsFirstRefusal() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            assertThatThrownBy(() -> scheduler.on(Errand.current().asSpare(), () -> store.stat(THROTTLED)))
                    .isInstanceOf(StoreFault.class);
        }
        assertThat(requests).hasValue(1);
    }

    @Test
    void aRefusedReadIsNotRepeatedForACallerWhoHasLeft() {
        try (SystemScheduler scheduler = new SystemScheduler();
                Scheduler.Bound request = scheduler.bound(() -> false)) {
            while (!scheduler.deadline().callerHasLeft()) {
                scheduler.sleep(Duration.ofMillis(10));
            }
            assertThatThrownBy(() -> store.stat(THROTTLED)).isInstanceOf(Deadline.Passed.class);
        }
        assertThat(requests).hasValue(1);
    }

    private void answer(HttpExchange exchange) throws IOException {
        boolean refused =
                exchange.getRequestURI().getPath().endsWith("throttled") && requests.incrementAndGet() <= ATTEMPTS;
        if (refused) {
            duringRefusal.run();
        }
        exchange.getResponseHeaders().set("Connection", "close");
        exchange.getResponseHeaders().set("ETag", "\"tag\"");
        exchange.getResponseHeaders().set("Content-Length", "4");
        exchange.sendResponseHeaders(refused ? 503 : 200, -1);
        exchange.close();
    }
}
