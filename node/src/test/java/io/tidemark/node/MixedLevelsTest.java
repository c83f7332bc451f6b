package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.FeatureLevel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes of this release beside nodes that play the next. `bin/test-upgrade` does the like with two real releases. */
@Tag("slow")
class MixedLevelsTest {
    private static final int NEXT = FeatureLevel.NEWEST + 1;

    @Test
    void theLevelRisesOnlyWhenTheLastOlderNodeHasGone(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir)) {
            Node oldServer = cluster.start("server", Map.of());
            new Api(oldServer.url()).createTable("t", "", "n int").write("n\n1\n");
            Node oldWorker = cluster.start("worker", Map.of());
            Api server = new Api(startNext(cluster, "both").url());
            Api table = server.table("t");
            table.write("n\n1\n");
            Api.eventually()
                    .until(() -> server.get("/v1/nodes").ok().get("nodes").size() == 4);
            oldServer.close();
            table.write("n\n1\n");
            table.buildIndex("i", "n");
            Api.eventually().during(Duration.ofSeconds(6)).until(() -> levelOf(table) < NEXT);

            oldWorker.close();
            Api.eventually().until(() -> levelOf(table) == NEXT);
            table.write("n\n1\n");
            assertThat(table.lookup("i", "{'equals': 1}").rows()).hasSize(4);
            assertThat(table.get("/timeline").text()).contains("feature level " + NEXT);
            assertThat(levelOf(server.createTable("later", "", "n int"))).isEqualTo(NEXT);

            assertThat(cluster.start("server").table("t").get("/rows").fails(503, "unavailable"))
                    .contains("Upgrade it");
            Api held = new Api(startNext(cluster, "server", "--feature-level", "" + FeatureLevel.NEWEST)
                    .url());
            assertThat(held.table("t").get("/rows").rows()).hasSize(4);
            assertThat(levelOf(held.createTable("held", "", "n int"))).isLessThan(NEXT);
        }
    }

    private static int levelOf(Api table) {
        return table.get("").ok().get("feature_level").asInt();
    }

    private static Node startNext(TestCluster cluster, String role, String... more) {
        String[] options = Stream.of(List.of("--level-delay-seconds", "3"), List.of(more))
                .flatMap(List::stream)
                .toArray(String[]::new);
        return cluster.start(role, Map.of(), parsed -> parsed.levels.assumeReadable(NEXT), options);
    }
}
