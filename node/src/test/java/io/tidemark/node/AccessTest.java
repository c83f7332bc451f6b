package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.node.access.Access;
import io.tidemark.node.http.Route;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AccessTest {
    /** As Windows saves it. The hash is that of "abc". */
    private static final String USERS = "\uFEFF# The team\r\nana read r-token\r\n\r\ningest\twrite w-token \r\n"
            + "root admin sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad\r\n";

    private static final String ICEBERG_TABLE = "/iceberg/v1/namespaces/default/tables/t";

    @TempDir
    Path dir;

    private TestCluster cluster;

    @BeforeEach
    void prepare() throws IOException {
        cluster = new TestCluster(dir);
        save("token", "first\n");
        save("users", USERS);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void everyRouteRefusesLesserTokens() throws Exception {
        Node node = start();
        Map<Access, String> tokens = Map.of(Access.READ, "r-token", Access.WRITE, "w-token", Access.ADMIN, "abc");
        for (Route route : node.routes()) {
            for (Access given : tokens.keySet()) {
                if (!given.includes(route.access())) {
                    assertThat(status(
                                    node,
                                    tokens.get(given),
                                    route.method(),
                                    route.path().replaceAll("[{}]", ""),
                                    ""))
                            .as("%s with %s", route.path(), given)
                            .isEqualTo(403);
                }
            }
        }
        assertThat(node.routes())
                .filteredOn(route -> route.path().startsWith("/internal"))
                .extracting(Route::access)
                .containsOnly(Access.NODE);
    }

    @Test
    void eachChangeNamesItsCallerThroughAnyServer() {
        for (Node node : List.of(start(), start())) {
            String name = "t" + URI.create(node.url()).getPort();
            as("abc", node).createTable(name, "", "n int").write("n\n1\n");
            Node other = start();
            as("w-token", other).table(name).write("n\n2\n");
            as("abc", other).table(name).buildIndex("i", "n");
            Api reader = as("r-token", other).table(name);
            assertThat(reader.lookup("i", "{'equals': 2}").rows()).hasSize(1);
            assertThat(reader.delete("").fails(403, "forbidden")).contains("'ana'", "admin");
            reader.upload("rows", "n\n3\n").fails(403, "forbidden");
            as("w-token", other).table(name).delete("/indexes/i").fails(403, "forbidden");
            assertThat(reader.get("/timeline").ok().get("events"))
                    .map(event -> event.get("kind").asText() + " "
                            + event.get("caller").asText())
                    .containsSubsequence("create root", "commit root", "commit ingest", "plan root", "ready null");
        }
    }

    @Test
    void theIcebergCatalogTellsReadsFromWritesFromAlterations() throws Exception {
        Node node = start();
        as("abc", node).createTable("t", "", "n int");
        String write = "{'requirements': [], 'updates': []}";
        String alter = "{'requirements': [], 'updates': [{'action': 'set-properties', 'updates': {'a': 'b'}}]}";
        assertThat(status(node, "r-token", "GET", ICEBERG_TABLE, "")).isEqualTo(200);
        assertThat(status(node, "r-token", "POST", ICEBERG_TABLE + "/plan", "{}"))
                .isEqualTo(200);
        assertThat(status(node, "r-token", "POST", ICEBERG_TABLE, write)).isEqualTo(403);
        assertThat(status(node, "w-token", "POST", ICEBERG_TABLE, write)).isEqualTo(200);
        assertThat(List.of(
                        status(node, "w-token", "POST", ICEBERG_TABLE, alter),
                        status(node, "w-token", "POST", ICEBERG_TABLE, "{'requirements': [{'type': 'assert-create'}]}"),
                        status(node, "r-token", "POST", "/iceberg/v1/namespaces/default/tables/plan", write),
                        status(node, "w-token", "POST", "/iceberg/v1/namespaces/default/register", "{}"),
                        status(node, "w-token", "POST", "/iceberg/v1/namespaces", "{'namespace': ['x']}"),
                        status(node, "w-token", "POST", "/iceberg/imports", "{}"),
                        status(node, "w-token", "DELETE", ICEBERG_TABLE, "")))
                .containsOnly(403);
        assertThat(status(node, "abc", "POST", ICEBERG_TABLE, alter)).isEqualTo(200);
    }

    @Test
    void tokensAreRotatedWithNoRestart() throws IOException {
        Node first = start();
        as("abc", first).createTable("t", "", "n int").write("n\n1\n");
        List<Node> nodes = List.of(first, start());
        save("users", "root admin abc\nslip of the pen\nana read r-new\n");
        save("token", "first\nsecond\n");
        awaitStatus(nodes, "r-new", 200);
        awaitStatus(nodes, "r-token", 401);
        awaitStatus(nodes, "second", 200);
        save("token", "second\n");
        awaitStatus(nodes, "first", 401);
        nodes.forEach(node -> as("abc", node).table("t").write("n\n1\n"));
        assertThat(as("r-new", first).table("t").get("/rows").rows()).hasSize(3);
        Files.delete(dir.resolve("users"));
        awaitStatus(nodes, "abc", 401);
    }

    @Test
    void aBadLineStopsAStartingNodeWithoutShowingTheToken() throws IOException {
        save("users", "ana s3cret read\n");
        assertThatThrownBy(this::start).hasMessageContaining("line 1").hasMessageNotContaining("s3cret");
        assertThatThrownBy(() -> cluster.start(
                        "both", "--access-file", dir.resolve("users").toString()))
                .hasMessageContaining("no token for the nodes");
    }

    @Test
    void whatAFolderStoreWritesIsPrivate() throws IOException {
        Files.createDirectory(cluster.store());
        assertThat(modesAfterAWrite()).containsOnly("rwx------", "rw-------");
    }

    @Test
    void aFolderThatWasSetUpForAGroupIsSharedWithIt() throws IOException {
        Files.setAttribute(Files.createDirectory(cluster.store()), "unix:mode", 02770);
        assertThat(modesAfterAWrite()).containsOnly("rwxrwx---", "rw-rw----");
    }

    private List<String> modesAfterAWrite() throws IOException {
        cluster.start("server").createTable("t", "", "n int").write("n\n1\n");
        return cluster.objects("(tables|log)/.*/[^.][^/]*").stream()
                .flatMap(file ->
                        Stream.of(file, file.getParent(), file.getParent().getParent()))
                .map(path -> {
                    try {
                        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
                    } catch (IOException e) {
                        throw new AssertionError(e);
                    }
                })
                .toList();
    }

    private Node start() {
        return cluster.start(
                "both",
                Map.of(),
                "--token-file",
                dir.resolve("token").toString(),
                "--access-file",
                dir.resolve("users").toString());
    }

    private void save(String name, String text) throws IOException {
        Files.move(Files.writeString(dir.resolve("draft"), text), dir.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    private static Api as(String token, Node node) {
        return new Api(node.url()).with("Authorization", "Bearer " + token);
    }

    private static void awaitStatus(List<Node> nodes, String token, int status) {
        nodes.forEach(node ->
                Api.eventually().until(() -> as(token, node).get("/v1/tables").status() == status));
    }

    private static int status(Node node, String token, String method, String path, String json) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.url() + path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')))
                .build();
        return as(token, node)
                .client()
                .send(request, HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
