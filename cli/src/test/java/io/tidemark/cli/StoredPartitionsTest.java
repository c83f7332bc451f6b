package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.minio.MinioServer;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every later release must go on from a table with {@code partition_by}. */
@Tag("slow")
class StoredPartitionsTest {
    private static final Path SAVED = Path.of("src/test/resources/format-15-partitions.zip");

    @Test
    void itsFilesKeepTheirPartitionsInPagesInTheLogAndFromACompaction(@TempDir Path folder, @TempDir Path forMaker)
            throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).makePartitions();
                made.save(SAVED);
            }
        }
        try (StoredCluster cluster = new StoredCluster(folder)) {
            cluster.load(SAVED);
            TableState state = cluster.stateOf("parted");
            assertThat(state.files().paged()).isNotEmpty();
            assertThat(state.filesAt(state.instant())
                            .map(DataFile::partition)
                            .map(partition -> partition == null
                                    ? "mixed"
                                    : partition.values().toString()))
                    .containsExactlyInAnyOrder(
                            "[20819, 0, a]",
                            "[20820, 0, a]",
                            "[null, 0, null]",
                            "[]",
                            "[20821, 0, b]",
                            "[20822, 0, b]",
                            "[20823, 0, a]",
                            "mixed");

            Shell shell = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));
            assertThat(shell.ok("table show parted --json")
                            .json()
                            .get("partition_by")
                            .valueStream()
                            .map(JsonNode::asText))
                    .containsExactly("day(day)", "truncate(100, id)", "depot");
            shell.ok("write parted - --format csv", "id,day,depot\n2,2027-01-06,b\n");
            shell.ok("delete parted --column day --to 2027-01-04");
            shell.ok("compact parted");

            assertThat(shell.rows("scan parted --columns id,day"))
                    .containsExactly(
                            "1,2027-01-05", "2,2027-01-06", "3,", "6,2027-01-04", "7,2027-01-06", "8,2027-01-07");
            assertThat(shell.ok("table show parted --json").json().get("files").asInt())
                    .isEqualTo(5);
            assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
        }
    }
}
