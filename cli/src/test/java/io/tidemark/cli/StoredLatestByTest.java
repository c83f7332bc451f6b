package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import io.tidemark.timeline.state.Tail;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every later release must go on from a table with {@code latest_by}. */
@Tag("slow")
class StoredLatestByTest {
    private static final Path SAVED = Path.of("src/test/resources/format-13-latest-by.zip");

    @Test
    void itsIgnoredRowsItsRanksAndItsMarkersStillCount(@TempDir Path folder, @TempDir Path forMaker)
            throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).makeLatestBy();
                made.save(SAVED);
            }
        }
        try (StoredCluster cluster = new StoredCluster(folder)) {
            cluster.load(SAVED);
            Tail tail = cluster.stateOf("latest").tail();
            assertThat(tail.commits().lastEntry().getValue().ignored()).hasSize(1);
            assertThat(tail.ranks().markers().values())
                    .map(run -> run.location() != null)
                    .containsExactly(true, false);

            Shell shell = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));
            assertThat(shell.rows("scan latest")).containsExactly("1,9,newest", "3,1,new");
            shell.ok("write latest - --format csv", "id,at,status\n1,8,late\n2,4,late\n399,4,late\n100,5,tie\n");
            shell.ok("compact latest");

            assertThat(shell.rows("scan latest")).containsExactly("1,9,newest", "100,5,tie", "3,1,new");
            assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
        }
    }
}
