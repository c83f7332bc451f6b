package io.tidemark.bench.operations;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Plain HTTP to one server, with rows as CSV. */
record HttpWay(HttpClient http, URI server) implements Way {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Override
    public void importFiles(String table, Inputs inputs) throws Exception {
        json(post(table + "/commits", Map.of("request_id", "import", "files", inputs.files())));
    }

    @Override
    public void write(String table, Inputs inputs) throws Exception {
        upload(table, "rows", inputs.rowsCsv());
    }

    @Override
    public void delete(String table, Inputs inputs) throws Exception {
        upload(table, "deletes", inputs.keysCsv());
    }

    @Override
    public long lookup(String table, String index, String value) throws Exception {
        return json(post(table + "/indexes/" + index + "/lookup", Map.of("equals", value)))
                .path("rows")
                .size();
    }

    @Override
    public long scan(String table) throws Exception {
        return Way.csvRows(send(request(table + "/rows").header("Accept", "text/csv")));
    }

    @Override
    public boolean verify(String table, String index) throws Exception {
        return json(post(table + "/indexes/" + index + "/verify", Map.of()))
                .path("exact")
                .asBoolean();
    }

    @Override
    public void compact(String table) throws Exception {
        json(post(table + "/compact", Map.of()));
    }

    private void upload(String table, String kind, Path csv) throws Exception {
        JsonNode reply = json(request(table + "/parts?kind=" + kind)
                .header("Content-Type", "text/csv")
                .POST(HttpRequest.BodyPublishers.ofFile(csv)));
        json(post(
                table + "/commits",
                Map.of("request_id", kind, "parts", List.of(reply.path("part").asText()))));
    }

    private HttpRequest.Builder post(String path, Object body) throws IOException {
        return request(path).POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)));
    }

    private HttpRequest.Builder request(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(server.resolve("/v1/tables/" + path));
        String token = System.getenv("TIDEMARK_TOKEN");
        return token == null ? request : request.header("Authorization", "Bearer " + token);
    }

    private JsonNode json(HttpRequest.Builder request) throws Exception {
        try (InputStream body = send(request)) {
            return JSON.readTree(body.readAllBytes());
        }
    }

    private InputStream send(HttpRequest.Builder request) throws Exception {
        HttpResponse<InputStream> reply = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        if (reply.statusCode() != 200) {
            throw new IOException(reply.uri() + ": " + new String(reply.body().readAllBytes(), StandardCharsets.UTF_8));
        }
        return reply.body();
    }
}
