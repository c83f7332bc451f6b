package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies of requests that arrive late, on a connection that is still open. */
class RepeatedRequestsTest {
    @TempDir
    Path dir;

    private TestCluster cluster;
    private Api api;
    private Api table;

    @BeforeEach
    void start() {
        cluster = new TestCluster(dir);
        api = new Api(cluster.start("server", Map.of()).url());
        table = create();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aDropIsVoidOnceTheTableWasAltered() {
        table.write("n\n1\n");
        Api late = asSeenNow();
        table.post("/columns", "{'name': 'm', 'type': 'int'}").ok();
        late.delete("").fails(503, "unavailable");
        assertThat(table.get("/rows").column("n")).containsExactly("1");
        asSeenNow().delete("").ok();
        assertThat(api.get("/v1/tables").ok().get("tables")).isEmpty();
    }

    @Test
    void aCommitOfFilesStaysWithTheTableThatItsSenderSaw() {
        Api late = asSeenNow();
        table.delete("").ok();
        create();
        assertThat(late.importFiles(dir.resolve("a.parquet")).fails(404, "not_found"))
                .contains("is gone");
    }

    @Test
    void aRequestIdThatTheLogCannotHoldIsRefused() {
        assertThat(table.commit("m\\udcfcller", table.upload("rows", "n\n1\n")).invalid())
                .contains("request_id", "surrogate");
        table.commit("\\ud83d\\ude00", table.upload("rows", "n\n2\n")).ok();
        assertThat(table.get("/rows").column("n")).containsExactly("2");
    }

    private Api create() {
        return api.createTable("t", "'key': ['n']", "n int");
    }

    private Api asSeenNow() {
        JsonNode seen = table.get("").ok();
        return table.with("Tidemark-Seen", seen.get("id").asText() + ":" + seen.get("instant"));
    }
}
