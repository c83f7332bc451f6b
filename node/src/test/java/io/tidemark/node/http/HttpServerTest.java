package io.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Transport;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.node.api.BoundedReads;
import io.tidemark.timeline.log.Smile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class HttpServerTest {
    private static final int MIB = 1 << 20;
    private static final int MEMORY_BUDGET = 16 * MIB;

    /** More than the sockets hold. */
    private static final int STREAM_MIB = 48;

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final Semaphore entered = new Semaphore(0);
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private final CompletableFuture<Boolean> clientWaited = new CompletableFuture<>();
    private final AtomicInteger errorsMade = new AtomicInteger();
    private final HttpServer server = new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Security.NONE,
            scheduler,
            new Heap(8 * MEMORY_BUDGET),
            (error, method, path, headers) -> {
                errorsMade.incrementAndGet();
                return ErrorStyle.API.reply(error, method, path, headers);
            },
            new SimpleMeterRegistry());
    private final String url = "http://127.0.0.1:" + server.port();

    @BeforeEach
    void serve() {
        server.serve(List.of(
                Route.json(
                        "POST",
                        "/echo/{name}",
                        Lane.CONTROL,
                        exchange -> Map.of(
                                exchange.pathParameter("name"),
                                exchange.fields("n").integer("n", 0).orElse(-1L))),
                Route.of("GET", "/fail", Lane.LOOKUP, exchange -> {
                            try (OutputStream reply =
                                    exchange.stream(exchange.query("type").orElse("text/csv"))) {
                                reply.write(
                                        new byte
                                                [exchange.queryInteger("after")
                                                        .orElseThrow()
                                                        .intValue()]);
                                reply.flush();
                                throw new DamagedObjectException("tables/t/x", "it is cut short");
                            }
                        })
                        .withQuery("after", "type"),
                Route.json("POST", "/reject", Lane.UPLOAD, _ -> {
                    throw ErrorCode.INVALID.error("Invalid first line");
                }),
                Route.json("POST", "/scan", Lane.SCAN, _ -> hold()),
                Route.json("POST", "/large", Lane.LOOKUP, exchange -> {
                    exchange.reserveMemory(HeapAccount.LARGE_READS, 10L * MEMORY_BUDGET);
                    return hold();
                }),
                Route.json("POST", "/answer/{mib}", Lane.SCAN, exchange -> {
                    exchange.requireMemoryForAnswer(Long.parseLong(exchange.pathParameter("mib")) * MIB);
                    return hold();
                }),
                Route.json("POST", "/many", Lane.LOOKUP, _ -> hold()),
                Route.json("POST", "/iceberg/tables/t/plan", Lane.CATALOG, _ -> hold()),
                Route.json("POST", "/iceberg/tables/plan", Lane.CATALOG, exchange -> exchange.bodyBytes().length),
                Route.json("POST", "/upload", Lane.COMMIT, _ -> hold()),
                Route.json(
                        "POST",
                        "/change",
                        Lane.COMMIT,
                        exchange -> hold() && clientWaited.complete(exchange.clientWaiting())),
                Route.of("GET", "/stream", Lane.SCAN, exchange -> {
                    exchange.reserveMemory(HeapAccount.LARGE_READS, MEMORY_BUDGET / 4);
                    entered.release();
                    OutputStream reply = exchange.stream("text/csv");
                    for (int i = 0; i < STREAM_MIB; i++) {
                        reply.write(new byte[MIB]);
                    }
                }),
                Route.json("POST", "/drain", Lane.UPKEEP, exchange -> {
                    entered.release();
                    return exchange.bodyBytes().length;
                }),
                Route.json("POST", "/sink", Lane.COMMIT, exchange -> {
                    entered.release();
                    return exchange.bodyBytes().length;
                }),
                HttpTransport.route(message -> message.length == 0 && hold() ? message : new byte[] {message[1]})));
    }

    @AfterEach
    void stop() {
        release.complete(true);
        server.close();
        client.shutdownNow();
    }

    @Test
    void decodesNamesInPaths() throws Exception {
        assertThat(post("/echo/a%20b%2Fc%25", "{\"n\": 3}").body()).isEqualTo("{\"a b/c%\":3}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"m\": 1}",
                "{\"n\": \"1\"}",
                "{\"n\": 1.5}",
                "{\"n\": -1}",
                "{\"n\": 99999999999999999999}",
                "{\"n\": 1e99999999999}",
                "{\"n\": 1, \"n\": 2}",
                "{} {}",
                "[]",
                "null",
                "{\"n\":"
            })
    void refusesBodiesThatItWouldHaveToGuessAt(String body) throws Exception {
        assertError(post("/echo/a", body), 400, "invalid");
    }

    @Test
    void answersEveryRefusalInTheErrorFormat() throws Exception {
        assertError(post("/nowhere", ""), 404, "not_found");
        assertError(post("/echo/a?x=1", ""), 400, "invalid");
        assertError(get("/fail?after=1&after=2"), 400, "invalid");
        assertError(get("/fail?after=" + "1".repeat(20_000)), 413, "too_large");
        assertThat(raw("GET /fail?after=%zz HTTP/1.1", "Host: localhost")).contains(" 400 ", "\"invalid\"");
        assertThat(raw("GET /%zz HTTP/1.1", "Host: localhost")).contains(" 400 ", "\"invalid\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /ec", "POST /echo/a HTTP/1.1\r\nHost: localhost\r\nCont"})
    void noErrorIsMadeForClientsThatLeaveWithinTheirRequestsHead(String half) throws Exception {
        for (int i = 0; i < 50; i++) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
                socket.getOutputStream().write(half.getBytes(StandardCharsets.UTF_8));
                socket.shutdownOutput();
                assertThat(socket.getInputStream().readAllBytes()).isEmpty();
            }
        }

        assertThat(errorsMade).hasValue(0);
    }

    @Test
    void anEarlyFailureIsAnOrdinaryError() throws Exception {
        HttpResponse<String> reply = get("/fail?after=1000");
        assertError(reply, 500, "damaged");
        assertThat(reply.body()).contains("tables/t/x");
    }

    @Test
    void aLateFailureNeverLooksComplete() throws Exception {
        assertThatThrownBy(() -> get("/fail?after=1000000")).isInstanceOf(IOException.class);
        assertThat(raw("GET /fail?after=1000000 HTTP/1.1", "Host: localhost"))
                .contains(" 200 ", "Transfer-Encoding: chunked")
                .doesNotEndWith("0\r\n\r\n");
        assertThat(raw("GET /fail?after=1000000&type=application/json HTTP/1.1", "Host: localhost"))
                .contains("tables/t/x")
                .doesNotEndWith("0\r\n\r\n");
        assertThat(raw("GET /fail?after=1000000 HTTP/1.0", "Host: localhost")).contains(" 400 ", "Use HTTP/1.1");
    }

    @Test
    void refusesBodiesOverTheLimitWhetherOrNotTheyStateTheirSize() throws Exception {
        assertThat(raw("POST /echo/a HTTP/1.1", "Host: localhost", "Content-Length: 999999999999"))
                .contains(" 413 ", "too_large");
        byte[] spaces = " ".repeat(20 * MIB).getBytes(StandardCharsets.UTF_8);
        assertError(send(request("/echo/a").POST(BodyPublishers.ofByteArray(spaces))), 413, "too_large");
        assertError(
                send(request("/echo/a").POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(spaces)))),
                413,
                "too_large");
    }

    @Test
    void aClientThatIsStillSendingGetsTheError() throws Exception {
        String length = "Content-Length: " + 40 * MIB;
        assertThat(raw(new byte[40 * MIB], "POST /reject HTTP/1.1", "Host: localhost", length))
                .contains(" 400 ");
        assertThat(raw(new byte[40 * MIB], "POST /echo/a HTTP/1.1", "Host: localhost", length))
                .contains(" 413 ");
        assertThat(raw("POST /echo/a HTTP/1.1", "Host: localhost", length, "Expect: 100-continue"))
                .startsWith("HTTP/1.1 413 ");
    }

    @Test
    void aFullLaneRefusesMoreWhileTheOthersGoOn() throws Exception {
        List<CompletableFuture<HttpResponse<String>>> held = Stream.generate(() -> start("/scan", ""))
                .limit(Lane.SCAN.maxConcurrent())
                .toList();
        entered.acquire(held.size());
        assertError(post("/scan", ""), 503, "unavailable");
        assertThat(post("/echo/a", "").statusCode()).isEqualTo(200);
        release.complete(true);
        assertThat(held)
                .allSatisfy(reply -> assertThat(reply.join().statusCode()).isEqualTo(200));
    }

    @Test
    void placesGoToThoseWhoWaitInTheirOrderAndNotToOneWhoHasGivenUp() {
        Places places = new Places(1);
        assertThat(places.tryTake()).isTrue();
        assertThat(places.take(Duration.ZERO).join()).isFalse();
        CompletableFuture<Boolean> first = places.take(Duration.ofHours(1));
        assertThat(places.take(Duration.ZERO).join()).isFalse();
        CompletableFuture<Boolean> second = places.take(Duration.ofHours(1));

        places.giveBack();
        assertThat(first).isCompletedWithValue(true);
        assertThat(second).isNotDone();
        places.giveBack();
        assertThat(second).isCompletedWithValue(true);
        assertThat(places.tryTake()).isFalse();
        places.giveBack();
        assertThat(places.tryTake()).isTrue();
    }

    @Test
    void aLookupThatGetsNoPlaceInTimeIsRefused() throws Exception {
        List<CompletableFuture<HttpResponse<String>>> held = Stream.generate(() -> start("/many", ""))
                .limit(Lane.LOOKUP.maxConcurrent())
                .toList();
        entered.acquire(held.size());
        assertError(post("/many", ""), 503, "unavailable");
        release.complete(true);
        assertThat(held)
                .allSatisfy(reply -> assertThat(reply.join().statusCode()).isEqualTo(200));
    }

    @Test
    void refusesABodyThatThereIsNoMemoryFor() throws Exception {
        String large = "x".repeat(MEMORY_BUDGET / 10);
        CompletableFuture<HttpResponse<String>> first = start("/upload", large);
        entered.acquire();
        assertError(post("/upload", large), 503, "unavailable");
        release.complete(true);
        assertThat(first.join().statusCode()).isEqualTo(200);
        assertThat(post("/upload", large).statusCode()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/many", "/iceberg/tables/t/plan"})
    void theBodyOfALargeReadHoldsUpNoCommit(String path) throws Exception {
        CompletableFuture<HttpResponse<String>> read = start(path, "x".repeat(MIB));
        entered.acquire();
        assertThat(post("/sink", "x".repeat(MIB)).statusCode()).isEqualTo(200);
        assertThat(post("/iceberg/tables/plan", "x".repeat(MIB / 8)).statusCode())
                .isEqualTo(200);
        release.complete(true);
        assertThat(read.join().statusCode()).isEqualTo(200);
    }

    @Test
    void anAnswerThatCanNeverFitIsTooLargeAndOneThatDoesHoldsUpNoCommit() throws Exception {
        CompletableFuture<HttpResponse<String>> first = start("/answer/48", "");
        entered.acquire();
        assertError(post("/answer/49", ""), 413, "too_large");
        assertError(post("/answer/48", ""), 503, "unavailable");
        assertThat(post("/sink", "[" + "1,".repeat(200_000) + "1]").statusCode())
                .isEqualTo(200);
        release.complete(true);
        assertThat(first.join().statusCode()).isEqualTo(200);
    }

    @Test
    void aLargeReadHoldsUpOnlyOtherLargeReads() throws Exception {
        CompletableFuture<HttpResponse<String>> first = start("/large", "");
        entered.acquire();
        assertError(post("/large", ""), 503, "unavailable");
        assertThat(post("/echo/a", " ".repeat(MIB / 2)).statusCode()).isEqualTo(200);
        release.complete(true);
        assertThat(first.join().statusCode()).isEqualTo(200);
        assertThat(post("/large", "").statusCode()).isEqualTo(200);
    }

    @Test
    void aNodeWithNoTokenRefusesForeignPages() throws Exception {
        String post = "POST /echo/a HTTP/1.1";
        assertThat(raw(post, "Host: localhost:1", "Origin: http://localhost:1")).contains(" 200 ");
        assertThat(raw(post, "Host: [::1]:1")).contains(" 200 ");
        assertThat(raw(post, "Host: localhost:1", "Origin: http://localhost:2")).contains(" 401 ");
        assertThat(raw(post, "Host: localhost:1", "Origin: null")).contains(" 401 ");
        assertThat(raw(post, "Host: localhost:1", "Sec-Fetch-Site: cross-site")).contains(" 401 ");
        assertThat(raw(post, "Host: 127.0.0.1.rebound.invalid")).contains(" 401 ");
    }

    @Test
    void theTransportReportsEveryFailureAsUnavailable() {
        try (HttpTransport transport = new HttpTransport(Security.NONE)) {
            assertThat(transport.call(url, new byte[] {1, 2}, Duration.ofMinutes(1)))
                    .containsExactly(2);
            assertUnavailable(() -> transport.call(url, new byte[0], Duration.ofMillis(50)));
            release.complete(true);
            server.drain();
            assertUnavailable(() -> transport.call(url, new byte[] {1, 2}, Duration.ofMinutes(1)));
        }
    }

    @Test
    void aCallOfAnotherVersionIsRefusedBeforeItIsDecoded() throws Exception {
        HttpResponse<String> reply = post("/internal/v1/call", "ab");
        assertError(reply, 503, "unavailable");
        assertThat(reply.body()).contains("before 0.5.0");
    }

    @Test
    void aReplyOfAnotherVersionIsRefusedToo() {
        server.serve(List.of(Route.json("POST", "/internal/v1/call", Lane.INTERNAL, _ -> "as 0.1.0 would")));
        try (HttpTransport transport = new HttpTransport(Security.NONE)) {
            assertThatThrownBy(() -> transport.call(url, new byte[1], Duration.ofMinutes(1)))
                    .hasMessageContaining("before 0.5.0");
        }
    }

    @Test
    void theTransportGivesUpOnANodeThatReadsNothing() throws IOException {
        try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                HttpTransport transport = new HttpTransport(Security.NONE)) {
            // The first calls block in their writes, and later ones, once the queue is full, while they connect.
            for (int i = 0; i < 4; i++) {
                assertUnavailable(() -> transport.call(
                        "http://127.0.0.1:" + frozen.getLocalPort(), new byte[32 * MIB], Duration.ofMillis(200)));
            }
        }
    }

    @Test
    void stalledReadersMakeWayAndCanStillFinish() throws Exception {
        List<Socket> stalled = stall(4, "GET /stream HTTP/1.1", "Connection: close");
        release.complete(true);

        await().until(() -> post("/large", "").statusCode() == 200);

        for (Socket reader : stalled) {
            try (reader) {
                assertThat(reader.getInputStream().transferTo(OutputStream.nullOutputStream()))
                        .isGreaterThan(STREAM_MIB * MIB);
            }
        }
    }

    @Test
    void whenTooManyReadersStallTheSlowestAreCutOff() throws Exception {
        List<Socket> stalled = stall(4, "GET /stream HTTP/1.1", "Connection: close");
        release.complete(true);
        await().until(() -> post("/large", "").statusCode() == 200);
        List<Socket> more = stall(4, "GET /stream HTTP/1.1", "Connection: close");

        await().until(() -> post("/large", "").statusCode() == 200);

        for (Socket reader : stalled) {
            try (reader) {
                assertThat(reader.getInputStream().transferTo(OutputStream.nullOutputStream()))
                        .isLessThan(STREAM_MIB * MIB);
            }
        }
        for (Socket reader : more) {
            reader.close();
        }
    }

    @Test
    void stalledSendersKeepNeitherMemoryNorPlacesFromOthers() throws Exception {
        List<Socket> stalled =
                new ArrayList<>(stall(4, "POST /sink HTTP/1.1", "Content-Length: " + MEMORY_BUDGET / 32));
        stalled.addAll(stall(Lane.UPKEEP.maxConcurrent(), "POST /drain HTTP/1.1", "Content-Length: 1"));

        await().until(() -> post("/sink", " ".repeat(MIB)).statusCode() == 200);
        await().until(() -> post("/drain", "").statusCode() == 200);

        for (Socket sender : stalled) {
            sender.close();
        }
    }

    @Test
    void readsThatWaitForABacklogLeaveTheirPlacesAndMemoryToOthers() throws Exception {
        Route waiting = Route.json("POST", "/waiting", Lane.SCAN, exchange -> {
            exchange.reserveMemory(HeapAccount.LARGE_READS, 10L * MEMORY_BUDGET);
            return scheduler.idle(this::hold);
        });
        server.serve(BoundedReads.among(List.of(waiting), scheduler));

        List<Socket> callers = stall(Lane.SCAN.maxConcurrent() + 2, "POST /waiting HTTP/1.1", "Content-Length: 0");
        release.complete(true);

        for (Socket caller : callers) {
            try (caller) {
                assertThat(caller.getInputStream().readNBytes(12))
                        .asString(StandardCharsets.UTF_8)
                        .endsWith("200");
            }
        }
    }

    /** Arrow writes its schema before any row, and that is held back. A filter may send some rows, and then none. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300 << 10})
    void aReadWithNothingToSendEndsWhenItsCallerLeaves(int heldBytes) throws Exception {
        Route silent = Route.of("GET", "/silent", Lane.SCAN, exchange -> {
            exchange.stream("text/csv").write(new byte[heldBytes]);
            entered.release();
            try {
                while (!release.isDone()) {
                    scheduler.betweenSteps();
                    LockSupport.parkNanos(1_000_000);
                }
            } finally {
                entered.release();
            }
        });
        server.serve(BoundedReads.among(List.of(silent), scheduler));
        Socket caller = stall(1, "GET /silent HTTP/1.1", "Accept: */*").getFirst();
        assertThat(entered.tryAcquire(700, TimeUnit.MILLISECONDS)).isFalse();

        caller.close();

        assertThat(entered.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void forwardsThatWaitForAReportLeaveRoomForIt() throws Exception {
        server.serve(List.of(HttpTransport.route(message ->
                Smile.read(message, Message.class) instanceof Message.Forward && hold() ? message : new byte[1])));
        byte[] large = new byte[(int) MEMORY_BUDGET / 4];
        byte[] forward = Smile.write(new Message.Forward("t", large, null));
        Function<byte[], byte[]> report = value -> Smile.write(new Message.Report("w", 1, new Result(value, null)));
        Duration timeout = Duration.ofMinutes(1);
        try (HttpTransport peer = new HttpTransport(Security.NONE)) {
            CompletableFuture<byte[]> waiting = scheduler.fork(() -> peer.call(url, forward, timeout));
            assertThat(entered.tryAcquire(1, TimeUnit.MINUTES)).isTrue();

            assertThatThrownBy(() -> peer.call(url, forward, timeout)).hasMessageContaining("overloaded");
            assertThat(peer.call(url, report.apply(large), timeout)).hasSize(1);
            assertThatThrownBy(() -> peer.call(url, report.apply(new byte[5 * large.length]), timeout))
                    .isInstanceOf(Transport.TooLong.class);

            release.complete(true);
            assertThat(scheduler.await(waiting)).isEqualTo(forward);
        }
    }

    @Test
    void aWorkerHoldsOnlyAsManyRepliesOfPiecesAsFit() throws Exception {
        server.serve(List.of(HttpTransport.workerRoute((request, memory) -> {
            memory.take(MEMORY_BUDGET);
            return hold() ? request : new byte[0];
        })));
        try (HttpTransport peer = new HttpTransport(Security.NONE)) {
            Supplier<byte[]> ask = () -> peer.askWorker(url, new byte[1], Duration.ofMinutes(1));
            CompletableFuture<byte[]> first = scheduler.fork(ask);
            assertThat(entered.tryAcquire(1, TimeUnit.MINUTES)).isTrue();

            assertThatThrownBy(ask::get).hasMessageContaining("overloaded");

            release.complete(true);
            assertThat(scheduler.await(first)).isEqualTo(ask.get());
        }
    }

    /** Requests whose routes have begun, and whose clients then neither send nor read. */
    private List<Socket> stall(int count, String request, String header) throws Exception {
        List<Socket> sockets = new ArrayList<>();
        entered.drainPermits();
        while (sockets.size() < count) {
            sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.port()));
            sockets.getLast()
                    .getOutputStream()
                    .write((request + "\r\nHost: localhost\r\n" + header + "\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            assertThat(entered.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        }
        return sockets;
    }

    private static ConditionFactory await() {
        return Awaitility.await().atMost(Duration.ofMinutes(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowRequestIsAnsweredAfterTenSecondsOnlyIfTheStoresFolderHangs(boolean hangs) throws Exception {
        CompletableFuture<HttpResponse<String>> reply = start("/upload", "");
        entered.acquire();
        Executor pings = hangs ? _ -> {} : Runnable::run;

        for (int tick = 0; tick < 20; tick++) {
            assertThat(errorsMade).hasValue(0);
            server.hungRequests().tick(() -> {}, pings);
        }

        assertThat(errorsMade).hasValue(hangs ? 1 : 0);
        if (hangs) {
            assertError(reply.join(), 503, "unavailable");
            assertThat(reply.join().headers().firstValue("Connection")).contains("close");
        }
        release.complete(true);
        assertThat(reply.join().statusCode()).isEqualTo(hangs ? 503 : 200);
        assertThat(post("/upload", "").statusCode()).isEqualTo(200);
    }

    @Test
    void aRequestThatWasRefusedForAHangHasNoClientThoughItsConnectionStaysOpen() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            socket.getOutputStream()
                    .write(("POST /change HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n")
                            .getBytes(StandardCharsets.US_ASCII));
            entered.acquire();
            for (int tick = 0; tick < 20; tick++) {
                server.hungRequests().tick(() -> {}, _ -> {});
            }
            assertThat(errorsMade).hasValue(1);

            release.complete(true);

            assertThat(clientWaited.get(1, TimeUnit.MINUTES)).isFalse();
        }
    }

    private static void assertUnavailable(Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    private static void assertError(HttpResponse<String> reply, int status, String code) throws IOException {
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(status);
        assertThat(Json.MAPPER.readTree(reply.body()).path("error").asText()).isEqualTo(code);
    }

    private boolean hold() {
        entered.release();
        return release.join();
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create(url + path));
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return client.send(request.build(), BodyHandlers.ofString());
    }

    private HttpResponse<String> get(String path) throws Exception {
        return send(request(path));
    }

    private HttpResponse<String> post(String path, String body) throws Exception {
        return send(request(path).POST(BodyPublishers.ofString(body)));
    }

    private CompletableFuture<HttpResponse<String>> start(String path, String body) {
        return client.sendAsync(
                request(path).POST(BodyPublishers.ofString(body)).build(), BodyHandlers.ofString());
    }

    /** For what a well-behaved client will not send. */
    private String raw(String... lines) throws IOException {
        return raw(new byte[0], lines);
    }

    private String raw(byte[] body, String... lines) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            String head = String.join("\r\n", lines) + "\r\nConnection: close\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(StandardCharsets.ISO_8859_1));
            socket.getOutputStream().write(body);
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
        }
    }
}
