package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import io.tidemark.timeline.state.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every later release must know the names of snapshots whose steps the follower has passed. */
@Tag("slow")
class StoredNamesTest {
    private static final Path SAVED = Path.of("src/test/resources/format-15-names.zip");

    @Test
    void theyGiveTheirRowsInTheOrderOfTheCommits(@TempDir Path folder, @TempDir Path forMaker) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).makePassedSteps();
                made.save(SAVED);
            }
        }
        try (StoredCluster cluster = new StoredCluster(folder)) {
            cluster.load(SAVED);
            List<Snapshot> renumbered = cluster.stateOf("iceberg").snapshots().values().stream()
                    .filter(snapshot -> snapshot.renumberedAt() > 0)
                    .toList();
            Shell shell = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));

            assertThat(renumbered)
                    .extracting(snapshot -> shell.rows("scan iceberg --at " + firstNameOf(snapshot)))
                    .containsExactly(List.of("1,P1", "2,P2", "3,P3"), List.of("1,P1", "2,P2", "3,P3", "4,P4"));
            assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
        }
    }

    private static long firstNameOf(Snapshot snapshot) {
        return snapshot.furtherNames() instanceof List<Long> earlier ? earlier.getLast() : snapshot.formerName();
    }
}
