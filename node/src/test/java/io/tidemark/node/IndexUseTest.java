package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class IndexUseTest {
    @Test
    void anyServerTellsTheUseOnAllOfThem(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api first = cluster.start("both");
            Api table = first.createTable("t", "", "n int", "m int");
            Api elsewhere = cluster.start("server").table("t");
            table.write("n,m\n1,2\n");
            table.buildIndex("used", "n");
            table.buildIndex("idle", "m");
            table.lookup("used", "{'equals': 1}").ok();
            elsewhere.lookup("used", "{'equals': 1}").ok();
            first.undescribed(
                            "POST",
                            "/iceberg/v1/namespaces/default/tables/t/plan",
                            "{'filter': {'type': 'eq', 'term': 'n', 'value': 1}}")
                    .ok();

            Api.eventually()
                    .untilAsserted(
                            () -> assertThat(elsewhere.get("/index-use").ok().get("indexes"))
                                    .map(index -> index.get("name").asText() + " " + index.get("lookups") + " "
                                            + index.get("plans"))
                                    .containsExactly("used 2 1", "idle 0 0"));
            assertThat(first.get("/metrics").text())
                    .contains(
                            "tidemark_index_lookups{index=\"used\",table=\"t\"} 1",
                            "tidemark_index_plans{index=\"idle\",table=\"t\"} 0")
                    .containsPattern("tidemark_index_bytes.index=\"idle\",table=\"t\". [1-9]");
        }
    }

    @Test
    void anIndexIsNotCalledUnusedForATimeThatALostServerCounted(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api table = cluster.start("both").createTable("t", "", "n int");
            table.buildIndex("used", "n");
            Node other = cluster.start("server", Map.of());
            new Api(other.url()).table("t").lookup("used", "{'equals': 1}").ok();
            long used = Api.eventually()
                    .until(
                            () -> table.get("/index-use")
                                    .ok()
                                    .at("/indexes/0/last_ms")
                                    .asLong(),
                            time -> time > 0);

            other.close();

            Api.eventually()
                    .during(Duration.ofSeconds(7))
                    .until(() -> table.get("/index-use").ok().get("since_ms").asLong() >= used);
        }
    }
}
