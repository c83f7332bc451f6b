package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.HeaderNote;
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

/** Every later release must go on from what a cluster stores at level 6. */
@Tag("slow")
class StoredLevelSixTest {
    private static final Path SAVED = Path.of("src/test/resources/format-11.zip");

    @AutoClose
    private static StoredCluster cluster;

    private static List<ObjectInfo> stored;
    private static TableState iceberg;
    private static TableState delta;
    private static Shell shell;

    @BeforeAll
    static void start(@TempDir Path folder, @TempDir Path forMaker) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).makeLevelSix();
                made.save(SAVED);
            }
        }
        cluster = new StoredCluster(folder);
        cluster.load(SAVED);
        // A node could write these again, so they are read before it starts.
        stored = cluster.bucket("main").list("", Integer.MAX_VALUE);
        iceberg = cluster.stateOf("iceberg");
        delta = cluster.stateOf("delta");
        shell = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));
    }

    @AfterEach
    void nothingWasTakenForDamaged() throws IOException {
        assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
    }

    @Test
    void aFollowedColumnKeepsItsDefault() {
        assertThat(iceberg.schema().column("rank").olderFiles()).isNotNull();
        assertThat(shell.rows("lookup iceberg rank 5")).containsExactly("1,P1,5");
        shell.ok("index verify iceberg rank");
    }

    @Test
    void aFileOfDoublesStillGivesLongs() {
        assertThat(shell.rows("scan numbers")).containsExactly("7");
    }

    @Test
    void aDeltaTableKeepsItsZone() {
        assertThat(HeaderNote.PARTITION_ZONE.in(delta.header())).contains("Europe/London");
        assertThat(shell.rows("scan delta")).containsExactlyInAnyOrder("1,00501", "2,SW1A 1AA");
    }

    @Test
    void aTableGoesOnPastARestartAndTheStubsOfATrimAndStillIgnoresAFolder() {
        assertThat(stored)
                .anyMatch(object -> object.location().startsWith("layout/restarts/"))
                .anyMatch(object -> object.location().contains("/copies/late/"))
                .anyMatch(object -> object.location().contains("/slots/") && object.size() == 9);

        shell.ok("import runs s3://lake/runs/run=1");
        shell.ok("clean runs --purge");
        assertThat(shell.rows("scan runs")).containsExactlyInAnyOrder("1", "2", "3");
    }
}
