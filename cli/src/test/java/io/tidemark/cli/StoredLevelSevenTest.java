package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every later release must go on from encrypted checkpoints, claimed names, and the records of level 7. */
@Tag("slow")
class StoredLevelSevenTest {
    private static final Path SAVED = Path.of("src/test/resources/format-16.zip");

    @AutoClose
    private static StoredCluster cluster;

    private static List<String> stored;
    private static TableState own;
    private static TableState iceberg;
    private static Shell shell;

    @BeforeAll
    static void start(@TempDir Path folder, @TempDir Path forMaker) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).makeLevelSeven();
                made.save(SAVED);
            }
        }
        cluster = new StoredCluster(folder);
        cluster.load(SAVED);
        // A node could write these again, so they are read before it starts.
        stored = cluster.objects("main");
        own = cluster.stateOf("own");
        iceberg = cluster.stateOf("iceberg");
        shell = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));
    }

    @AfterEach
    void nothingWasTakenForDamaged() throws IOException {
        assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
    }

    @Test
    void aTableGoesOnFromAnEncryptedCheckpointAndItsPages() {
        assertThat(stored)
                .anyMatch(name -> name.startsWith("log/" + own.id() + "/keys/"))
                .anyMatch(name -> name.startsWith("log/" + own.id() + "/pages/") && name.contains(".keyed"));
        assertThat(own.history().values()).map(Event::kind).contains(Event.Kind.ALTER);

        shell.ok("write own - --format csv", "id\n7\n");
        shell.ok("clean own --purge");
        assertThat(shell.rows("scan own")).containsExactlyInAnyOrder("1", "2", "3", "4", "5", "6", "7");
        assertThat(shell.rows("lookup own id 3")).containsExactly("3");
    }

    @Test
    void aFollowedTableKeepsItsClaimsAndItsInterimSnapshot() {
        assertThat(stored).anyMatch(name -> name.startsWith("tables/" + iceberg.id() + "/names/"));
        assertThat(iceberg.snapshots().values()).map(Snapshot::interim).containsExactly(false, true, false);

        assertThat(shell.rows("scan iceberg")).containsExactly("2,P2");
        assertThat(shell.rows("scan iceberg --at " + iceberg.snapshots().firstKey()))
                .containsExactly("1,P1");
        assertThat(shell.rows("lookup iceberg postcode P2")).containsExactly("2,P2");
        assertThat(shell.rows("lookup iceberg id 1")).isEmpty();
    }

    @Test
    void aBackupsTrailIsKeptInTheClusterAndInTheBackup() {
        assertThat(stored).anyMatch(name -> name.startsWith("witness/@backups/"));
        assertThat(cluster.objects("lake")).anyMatch(name -> name.startsWith("backup/witness/@backups/"));

        shell.ok("backup s3://lake/second");
    }
}
