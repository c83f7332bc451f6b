package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plays scripted replies from a local server. The last reply of a script repeats. */
class S3BadRepliesTest {
    private record Reply(int status, String range, int declaredLength, String body) {}

    private static final Reply WHOLE = new Reply(200, null, 4, "abcd");
    private static final Reply EMPTY = new Reply(200, null, 0, "");
    private static final Slice MIDDLE = new Slice("key", 1, 2);

    private final Deque<Reply> script = new ConcurrentLinkedDeque<>();
    private volatile Headers lastRequest;
    private volatile int headStatus = 200;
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

    private void answer(HttpExchange exchange) throws IOException {
        lastRequest = exchange.getRequestHeaders();
        exchange.getRequestBody().readAllBytes();
        Headers headers = exchange.getResponseHeaders();
        headers.set("Connection", "close");
        headers.set("ETag", "\"tag\"");
        if (exchange.getRequestMethod().equals("HEAD")) {
            headers.set("Content-Length", "4");
            exchange.sendResponseHeaders(headStatus, -1);
        } else {
            Reply reply = script.size() > 1 ? script.poll() : script.peek();
            if (reply.range() != null) {
                headers.set("Content-Range", reply.range());
            }
            exchange.sendResponseHeaders(reply.status(), reply.declaredLength() == 0 ? -1 : reply.declaredLength());
            exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
        }
        exchange.close();
    }

    @Test
    void getRetriesEmptyShortAndThrottledReplies() {
        script.addAll(List.of(EMPTY, new Reply(200, null, 4, "ab"), new Reply(503, null, 0, ""), WHOLE));
        assertThat(store.get("key")).asString().isEqualTo("abcd");
    }

    @Test
    void readRetriesRepliesThatAreNotItsRange() {
        script.addAll(List.of(
                EMPTY,
                WHOLE,
                new Reply(206, "bytes 0-1/4", 2, "ab"),
                new Reply(206, "bytes 1-2/4", 1, "b"),
                new Reply(206, "bytes 1-2/4", 2, "bc")));
        assertThat(store.read(MIDDLE)).asString().isEqualTo("bc");
    }

    @Test
    void lastingBadRepliesMeanUnavailableAndNeverDamagedOrMissing() {
        script.add(EMPTY);
        assertFails(ErrorCode.UNAVAILABLE, "s3://bucket/key", () -> store.get("key"));
        assertFails(ErrorCode.UNAVAILABLE, "s3://bucket/key", () -> store.read(MIDDLE));
        script.addFirst(new Reply(404, null, 0, ""));
        assertFails(ErrorCode.UNAVAILABLE, "404", () -> store.get("key"));
    }

    @Test
    void conditionalPutRetriesAConflict() {
        script.addAll(List.of(new Reply(409, null, 0, ""), new Reply(412, null, 0, "")));
        assertThat(store.putIfAbsent("key", new byte[1])).isFalse();
        assertThat(lastRequest.getFirst("If-None-Match")).isEqualTo("*");
    }

    @Test
    void bulkPutSignsAChecksumInPlaceOfTheBody() {
        script.addAll(List.of(new Reply(500, null, 0, ""), EMPTY));
        store.put("key", "123456789".getBytes(StandardCharsets.UTF_8));
        assertThat(lastRequest.getFirst("x-amz-content-sha256")).isEqualTo("UNSIGNED-PAYLOAD");
        assertThat(lastRequest.getFirst("x-amz-checksum-crc32c")).isEqualTo("4waSgw==");
        assertThat(lastRequest.getFirst("Authorization")).contains("x-amz-checksum-crc32c");
        assertThat(lastRequest.getFirst("Content-Length")).isEqualTo("9");
    }

    @Test
    void whatNoRetryMendsIsNotUnavailable() {
        String archived = "<Error><Code>InvalidObjectState</Code></Error>";
        script.add(new Reply(403, null, archived.length(), archived));
        assertFails(ErrorCode.DAMAGED, "archived", () -> store.read(MIDDLE));
        headStatus = 403;
        assertFails(ErrorCode.INVALID, "s3:GetObject", () -> store.stat("s3://lake/file"));
        assertFails(ErrorCode.UNAVAILABLE, "403", () -> store.stat("key"));
    }

    @Test
    void anErrorInsideASuccessFailsAnUpload() {
        String begun = "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>";
        String failed = "<Error><Code>InvalidPart</Code></Error>";
        script.addAll(List.of(
                new Reply(200, null, begun.length(), begun),
                EMPTY,
                EMPTY,
                new Reply(200, null, failed.length(), failed)));
        try (Upload upload = store.upload("key")) {
            byte[] twoParts = new byte[17 << 20];
            upload.write(twoParts, 0, twoParts.length);
            assertFails(ErrorCode.UNAVAILABLE, "s3://bucket/key", upload::finish);
        }
    }
}
