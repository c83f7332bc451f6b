package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Servers;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.rpc.Message;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Security;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A reply that is cut at any byte gives all of its answer, or {@code unavailable}. */
class CutRepliesTest {
    private static final String OK = "HTTP/1.1 200 OK\r\nConnection: close\r\n";
    private static final String OURS = "Tidemark-Level: " + FeatureLevel.NEWEST + "\r\nTidemark-Instant: 67\r\n";
    private static final String CHUNKED = "Transfer-Encoding: chunked\r\n";
    private static final String CHUNKS = "\r\n4\r\n0123\r\n6\r\n456789\r\n0\r\n\r\n";

    /** A proxy may put the headers in any order. */
    static final List<String> REPLIES = List.of(
            OK + OURS + "Content-Length: 10\r\n\r\n0123456789",
            OK + OURS + CHUNKED + CHUNKS,
            OK + CHUNKED + OURS + CHUNKS);

    @AutoClose
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    private final String url = "http://127.0.0.1:" + listener.getLocalPort();
    private volatile String sent = "";

    CutRepliesTest() throws IOException {
        Thread.startVirtualThread(this::serve);
    }

    @ParameterizedTest
    @FieldSource("REPLIES")
    void inTheClient(String whole) {
        Servers servers = new Servers(List.of(URI.create(url)), null, null, Duration.ofMillis(300));
        try {
            atEveryCut(
                    whole,
                    () -> servers.send(Call.get("/rows").asLengthy().seeing(once()), reply -> {
                        assertThat(reply.header("Tidemark-Instant")).as(sent).contains("67");
                        return reply.readAllBytes();
                    }));
        } finally {
            servers.close();
        }
    }

    @ParameterizedTest
    @FieldSource("REPLIES")
    void betweenNodes(String whole) {
        try (HttpTransport transport = new HttpTransport(Security.NONE)) {
            atEveryCut(whole, () -> transport.call(url, new byte[0], Duration.ofMinutes(1)));
        }
    }

    @Test
    void aReplyThatCannotBeDecodedSaysNothingOfTheRequest() {
        assertThatThrownBy(() -> new Message.Ping("t").send((_, _, _) -> new byte[0], url, Duration.ZERO, Long.class))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    /** Ends a call before its second attempt, which would only take time. */
    private static Supplier<Map<String, String>> once() {
        return List.of(Map.<String, String>of()).iterator()::next;
    }

    private void atEveryCut(String whole, Supplier<byte[]> call) {
        for (int length = 0; length <= whole.length(); length++) {
            sent = whole.substring(0, length);
            try {
                assertThat(call.get()).asString(UTF_8).as(sent).isEqualTo("0123456789");
            } catch (NoSuchElementException triedAgain) {
                assertThat(sent).isNotEqualTo(whole);
            } catch (TidemarkException e) {
                assertThat(e.code()).as(sent).isEqualTo(ErrorCode.UNAVAILABLE);
                assertThat(sent).isNotEqualTo(whole);
            }
        }
    }

    private void serve() {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                var unused = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                        .lines()
                        .anyMatch(String::isEmpty);
                socket.getOutputStream().write(sent.getBytes(UTF_8));
            } catch (IOException | UncheckedIOException e) {
                // The caller has left, or the test has ended.
            }
        }
    }
}
