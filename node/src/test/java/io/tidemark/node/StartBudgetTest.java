package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts on the wire, since the checks of a start lie below the store that a node's metrics count. */
@Tag("slow")
class StartBudgetTest {
    private static final Pattern REQUEST = Pattern.compile("^([A-Z]+ /\\S*) HTTP/1.1\r\n");
    private static final Pattern PERIODIC = Pattern.compile("prefix=log/(nodes|catalog/@retired)/");

    /** Two listings of the servers and one of the retired stores, and three requests to be introduced to a server. */
    private static final int NOT_COUNTED = 6;

    private final List<String> requests = new CopyOnWriteArrayList<>();

    @Test
    void aWorkerStartsWithTwentyRequestsAndNoneForADataStore(@TempDir Path dir) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        MinioServer.useCredentials();
        try (MinioServer minio = MinioServer.start(dir);
                ServerSocket relay = new ServerSocket(0, 64, InetAddress.getLoopbackAddress())) {
            minio.createBucket("bucket");
            Thread.startVirtualThread(() -> relay(relay, minio.endpoint().getPort()));
            String place = "=s3://bucket/%s?endpoint=http://127.0.0.1:" + relay.getLocalPort();
            List<String> worker = List.of("--role=worker", "--listen=127.0.0.1:0", "--store" + place.formatted("main"));
            List<String> first = new ArrayList<>(worker);
            first.add("--log-store" + place.formatted("log"));
            IntStream.range(0, 8).forEach(i -> first.add("--data-store" + place.formatted("data-" + i)));
            Node.start(NodeOptions.parse(first)).close();
            requests.clear();

            Node.start(NodeOptions.parse(worker)).close();

            assertThat(requests)
                    .filteredOn(request -> !PERIODIC.matcher(request).find())
                    .hasSizeBetween(1, 20 - NOT_COUNTED)
                    .noneMatch(request -> request.contains("data-"));
        }
    }

    private void relay(ServerSocket listener, int port) {
        try {
            while (true) {
                Socket node = listener.accept();
                Socket store = new Socket(InetAddress.getLoopbackAddress(), port);
                Thread.startVirtualThread(() -> pass(node, store));
                Thread.startVirtualThread(() -> pass(store, node));
            }
        } catch (IOException closed) {
            // The test has ended.
        }
    }

    private void pass(Socket from, Socket to) {
        byte[] bytes = new byte[1 << 16];
        try (from;
                to) {
            for (int length; (length = from.getInputStream().read(bytes)) >= 0; ) {
                Matcher request = REQUEST.matcher(new String(bytes, 0, length, StandardCharsets.ISO_8859_1));
                if (request.find()) {
                    requests.add(URLDecoder.decode(request.group(1), StandardCharsets.UTF_8));
                }
                to.getOutputStream().write(bytes, 0, length);
            }
        } catch (IOException closed) {
            // The other direction has closed both.
        }
    }
}
