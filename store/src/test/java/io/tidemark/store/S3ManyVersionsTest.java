package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A versioned bucket whose listing has several pages. */
class S3ManyVersionsTest {
    private static final Pattern VERSION_ID = Pattern.compile("<VersionId>([^<]*)<");

    private final List<String> pages = new ArrayList<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private String refusals = "";
    private int listed;

    @Test
    void whatIsNotYetDueIsCountedAndNotAllHeld() throws IOException {
        for (int page = 0; page < 5; page++) {
            pages.add(IntStream.range(page * 500, page * 500 + 500)
                    .mapToObj(key -> marker("k" + (10_000 + key)) + version("k" + (10_000 + key), 1))
                    .collect(Collectors.joining()));
        }

        List<OldVersion> left = erase(0);

        assertThat(left).hasSize(1001);
        assertThat(left.get(1000))
                .isEqualTo(new OldVersion("a/", "the bucket keeps old versions of 1500 more objects", false));
        assertThat(requests).containsOnly("list");
    }

    @Test
    void keysAreErasedPageByPageButOnlyOnceAllTheirVersionsAreKnown() throws IOException {
        pages.addAll(List.of(
                marker("p") + version("p", 1) + marker("q") + version("q", 3),
                "",
                version("q", 2),
                version("q", 1) + marker("r") + version("r", 1)));

        assertThat(erase(Long.MAX_VALUE)).isEmpty();

        assertThat(requests)
                .containsExactly(
                        "list", "p1", "p-marker", "list", "list", "list", "q3 q2 q1", "q-marker", "r1", "r-marker");
    }

    @Test
    void aMarkerStaysIfAVersionOnALaterPageCannotBeDeleted() throws IOException {
        pages.addAll(List.of(marker("q") + version("q", 2), version("q", 1)));
        refusals = "<Error><Key>a/q</Key><Code>AccessDenied</Code><Message>locked</Message></Error>";

        assertThat(erase(Long.MAX_VALUE))
                .containsExactly(new OldVersion("a/q", "its old version cannot be deleted: locked", true));
        assertThat(requests).contains("q2 q1").doesNotContain("q-marker");
    }

    private static String marker(String key) {
        return "<DeleteMarker><Key>a/" + key + "</Key><VersionId>" + key
                + "-marker</VersionId><IsLatest>true</IsLatest>"
                + "<LastModified>2020-01-01T00:00:00Z</LastModified></DeleteMarker>";
    }

    private static String version(String key, int number) {
        return "<Version><Key>a/" + key + "</Key><VersionId>" + key + number + "</VersionId></Version>";
    }

    private List<OldVersion> erase(long deletedByMillis) throws IOException {
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", this::answer);
        server.start();
        try (ObjectStore store = Stores.openPlain(URI.create(
                "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort()))) {
            return store.eraseOldVersions("a/", deletedByMillis, location -> false);
        } finally {
            server.stop(0);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        String reply;
        if (exchange.getRequestMethod().equals("POST")) {
            requests.add(
                    VERSION_ID.matcher(body).results().map(id -> id.group(1)).collect(Collectors.joining(" ")));
            reply = "<DeleteResult>" + refusals + "</DeleteResult>";
        } else if (exchange.getRequestURI().getQuery().startsWith("versioning")) {
            reply = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        } else {
            requests.add("list");
            String page = pages.get(listed++);
            String end = listed < pages.size()
                    ? "<IsTruncated>true</IsTruncated><NextKeyMarker>" + listed + "</NextKeyMarker>"
                    : "<IsTruncated>false</IsTruncated>";
            reply = "<ListVersionsResult>" + end + page + "</ListVersionsResult>";
        }
        byte[] bytes = reply.getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(200, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }
}
