package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The JDK's server always sends the true date, so this one speaks HTTP by hand. */
class S3ClockTest {
    private static final String VERSIONING =
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    private static final String DELETED_AN_HOUR_AGO = """
            <ListVersionsResult><IsTruncated>false</IsTruncated>
            <DeleteMarker><Key>a/1</Key><VersionId>2</VersionId><IsLatest>true</IsLatest>
            <LastModified>2020-01-01T00:00:00Z</LastModified></DeleteMarker>
            <Version><Key>a/1</Key><VersionId>1</VersionId></Version></ListVersionsResult>""";

    @Test
    void aClockThatIsAheadOfTheStoresErasesNothingEarly() throws IOException {
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                ObjectStore store = Stores.openPlain(
                        URI.create("s3://bucket?endpoint=http://127.0.0.1:" + server.getLocalPort()))) {
            new Thread(() -> serve(server)).start();
            long yesterday = Instant.now().minus(Duration.ofDays(1)).toEpochMilli();

            assertThat(store.eraseOldVersions("a/", yesterday, location -> false))
                    .map(OldVersion::location)
                    .containsExactly("a/1");
        }
    }

    private static void serve(ServerSocket server) {
        try (server) {
            for (String body : List.of(VERSIONING, DELETED_AN_HOUR_AGO)) {
                try (Socket socket = server.accept()) {
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                            .lines()
                            .takeWhile(line -> !line.isEmpty())
                            .forEach(header -> {});
                    String reply = "HTTP/1.1 200 OK\r\nDate: Wed, 01 Jan 2020 01:00:00 GMT\r\nConnection: close\r\n"
                            + "Content-Length: " + body.length() + "\r\n\r\n" + body;
                    socket.getOutputStream().write(reply.getBytes(StandardCharsets.UTF_8));
                }
            }
        } catch (IOException e) {
            // The client then fails the test.
        }
    }
}
