package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.SystemScheduler;
import io.tidemark.store.Stores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In an upgrade, a worker may be the only node that knows who owns a further store. */
@Tag("slow")
class LoneWorkerTest {
    @TempDir
    Path dir;

    @Test
    void itKeepsACopyOfTheMainStoreFromTheFurtherOnes() throws Exception {
        try (TestCluster live = new TestCluster(dir)) {
            live.start("worker", Map.of(), "--data-store", dir.resolve("data").toString());
            Path copy = dir.resolve("copy");
            Path outOfSight = Files.move(live.store(), dir.resolve("elsewhere"));
            assertThat(new ProcessBuilder("cp", "-r", outOfSight.toString(), copy.toString())
                            .start()
                            .waitFor())
                    .isZero();

            List<String> trial = List.of("--role=server", "--store=" + copy, "--listen=127.0.0.1:0");
            assertThatThrownBy(() -> Node.start(NodeOptions.parse(trial)).close())
                    .hasMessageContaining("--take-stores");
            try (SystemScheduler scheduler = new SystemScheduler()) {
                assertThatThrownBy(() -> Stores.takeFurtherStores(copy.toUri(), scheduler))
                        .hasMessageContaining("has nodes that are running");
            }
        }
    }
}
