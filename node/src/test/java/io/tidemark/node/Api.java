package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.node.http.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.awaitility.core.ConditionFactory;

/** A plain HTTP client, which checks every exchange against the description. Its JSON may quote with apostrophes. */
record Api(HttpClient client, String url, Map<String, String> headers, boolean checks) {
    static final String PARQUET = "application/vnd.apache.parquet";
    private static final Pattern NEEDS_SEEN = Pattern.compile(
            "(?s)(\\S*/v1/tables/[^/]+)/(input |indexes/[^/]+/limit |clean .*retain_seconds|repair .*(give_up|trust|rewritten)).*");
    private static final HttpClient PLAIN =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Reply(HttpResponse<byte[]> response) {
        int status() {
            return response.statusCode();
        }

        String header(String name) {
            return response.headers().firstValue(name).orElseThrow();
        }

        String text() {
            return new String(response.body(), StandardCharsets.UTF_8);
        }

        JsonNode json() {
            return Json.parse(response.body());
        }

        JsonNode ok() {
            assertThat(status()).as(this::text).isEqualTo(200);
            return json();
        }

        List<JsonNode> rows() {
            return ok().required("rows").valueStream().toList();
        }

        /** One column of the rows, as text. */
        List<String> column(String name) {
            return rows().stream().map(row -> row.required(name).asText()).toList();
        }

        long instant() {
            return ok().required("instant").asLong();
        }

        /** Returns the message. */
        String fails(int status, String code) {
            assertThat(status()).as(this::text).isEqualTo(status);
            assertThat(json().path("error").asText()).as(this::text).isEqualTo(code);
            return json().path("message").asText();
        }

        String invalid() {
            return fails(400, "invalid");
        }
    }

    Api(HttpClient client, String url, Map<String, String> headers) {
        this(client, url, headers, true);
    }

    Api(String url) {
        this(PLAIN, url, Map.of());
    }

    static ConditionFactory eventually() {
        return await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(50))
                .atMost(Duration.ofMinutes(2));
    }

    Api with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new Api(client, url, more, checks);
    }

    /** For routes that the description leaves out, and replies that are too large to hold against it. */
    Api unchecked() {
        return new Api(client, url, headers, false);
    }

    /** Creates a table with columns such as {@code "id string"}, and returns a client for the paths below it. */
    Api createTable(String name, String moreFields, String... columns) {
        String definitions = Arrays.stream(columns)
                .map(column -> "{'name': '%s', 'type': '%s'}".formatted((Object[]) column.split(" ", 2)))
                .collect(Collectors.joining(","));
        tagged().post(
                        "/v1/tables",
                        "{'name': '%s', 'columns': [%s]%s}"
                                .formatted(name, definitions, moreFields.isEmpty() ? "" : "," + moreFields))
                .ok();
        return table(name);
    }

    Api tagged() {
        return headers.containsKey("Tidemark-Request")
                ? this
                : with("Tidemark-Request", UUID.randomUUID().toString().replace("-", ""));
    }

    Api asSeenNow() {
        return asSeen(get("").ok());
    }

    Api asSeen(JsonNode seen) {
        return with("Tidemark-Seen", seen.get("id").asText() + ":" + seen.get("instant"));
    }

    Api table(String name) {
        return new Api(client, url + "/v1/tables/" + name, headers, checks);
    }

    Reply get(String path) {
        return send("GET", path, new byte[0], "");
    }

    Reply head(String path) {
        return send("HEAD", path, new byte[0], "");
    }

    Reply delete(String path) {
        return send("DELETE", path, new byte[0], "");
    }

    /** A table that has no sequencer yet gets one by the first attempt, which is then void. */
    void dropAsSeen() {
        eventually().until(() -> {
            Reply reply = asSeenNow().delete("");
            return reply.status() != 503 && reply.ok() != null;
        });
    }

    /** Reads the table first if the request needs {@code Tidemark-Seen}. */
    Reply post(String path, String json) {
        Matcher needy = NEEDS_SEEN.matcher(url + path + " " + json);
        if (needy.matches() && !headers.containsKey("Tidemark-Seen")) {
            Reply table = new Api(client, needy.group(1), headers).get("");
            if (table.status() == 200) {
                return asSeen(table.json()).post(path, json);
            }
        }
        return postBare(path, json);
    }

    Reply postBare(String path, String json) {
        return postExactly(path, json.replace('\'', '"'));
    }

    /** For routes that the description leaves out. */
    Reply undescribed(String method, String path, String json) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')));
        headers.forEach(request::header);
        return new Reply(client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()));
    }

    Reply postExactly(String path, String json) {
        return send("POST", path, json.getBytes(StandardCharsets.UTF_8), json);
    }

    Reply upload(String kind, String mediaType, byte[] body) {
        return with("Content-Type", mediaType).send("POST", "/parts?kind=" + kind, body, "");
    }

    Reply upload(String kind, String csv) {
        return upload(kind, "text/csv", csv.getBytes(StandardCharsets.UTF_8));
    }

    Reply commit(String requestId, Reply... uploads) {
        List<String> parts = Arrays.stream(uploads)
                .map(upload -> "'" + upload.ok().get("part").asText() + "'")
                .toList();
        return post("/commits", "{'request_id': '%s', 'parts': %s}".formatted(requestId, parts));
    }

    long write(String csv) {
        return commit(UUID.randomUUID().toString(), upload("rows", csv)).instant();
    }

    long erase(String csv) {
        return commit(UUID.randomUUID().toString(), upload("deletes", csv)).instant();
    }

    Reply importFiles(Path... files) {
        List<String> uris =
                Arrays.stream(files).map(file -> "'" + file.toUri() + "'").toList();
        return post("/commits", "{'request_id': '%s', 'files': %s}".formatted(UUID.randomUUID(), uris));
    }

    JsonNode buildIndex(String name, String... columns) {
        tagged().postExactly(
                        "/indexes",
                        Json.object()
                                .put("name", name)
                                .set("columns", Json.MAPPER.valueToTree(columns))
                                .toString())
                .ok();
        JsonNode index = awaitOutcome(name);
        assertThat(index.get("state").asText()).as(index::toString).isEqualTo("ready");
        return index;
    }

    JsonNode awaitOutcome(String index) {
        return eventually()
                .until(
                        () -> get("/indexes/" + index).ok(),
                        status -> !status.get("state").asText().equals("building"));
    }

    Reply lookup(String index, String json) {
        return post("/indexes/" + index + "/lookup", json);
    }

    private Reply send(String method, String path, byte[] body, String json) {
        URI uri = URI.create(url + path);
        HttpRequest.Builder request = HttpRequest.newBuilder(uri)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .timeout(Duration.ofMinutes(2));
        headers.forEach(request::header);
        try {
            Reply reply = new Reply(client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()));
            if (checks && !method.equals("HEAD")) {
                Description.check(method, uri.getRawPath(), json, reply);
            }
            return reply;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
