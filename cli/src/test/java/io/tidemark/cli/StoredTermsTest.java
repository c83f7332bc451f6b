package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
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

/** Every later release must go on from logs by terms, and from a followed table's tail. */
@Tag("slow")
class StoredTermsTest {
    private static final Path SAVED = Path.of("src/test/resources/format-12.zip");

    @AutoClose
    private static StoredCluster cluster;

    private static List<String> stored;
    private static TableState sealed;
    private static TableState trimmed;
    private static TableState iceberg;
    private static Shell shell;

    @BeforeAll
    static void start(@TempDir Path folder, @TempDir Path forMaker) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).makeLogsByTerms();
                made.save(SAVED);
            }
        }
        cluster = new StoredCluster(folder);
        cluster.load(SAVED);
        // A node could write these again, so they are read before it starts.
        stored = cluster.objects("main");
        sealed = cluster.stateOf("sealed");
        trimmed = cluster.stateOf("trimmed");
        iceberg = cluster.stateOf("iceberg");
        shell = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));
    }

    @AfterEach
    void nothingWasTakenForDamaged() throws IOException {
        assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
    }

    @Test
    void aLogThatWasNumberedGoesOnByTerms() {
        assertThat(objectsIn(sealed, "slots/")).hasSizeGreaterThan(1);
        assertThat(objectsIn(sealed, "terms/")).isNotEmpty();

        shell.ok("write sealed - --format csv", "id\n3\n");
        assertThat(shell.rows("scan sealed")).containsExactlyInAnyOrder("1", "2", "3");
    }

    @Test
    void aLogGoesOnPastATrimAndATakeover() {
        assertThat(objectsIn(trimmed, "checkpoints/")).isNotEmpty();
        assertThat(trimmed.leader().epoch()).isGreaterThan(1);

        shell.ok("write trimmed - --format csv", "id\n4\n");
        shell.ok("clean trimmed --purge");
        assertThat(shell.rows("scan trimmed")).containsExactlyInAnyOrder("1", "2", "3", "4");
    }

    @Test
    void aFollowedTableKeepsItsUnsettledKeysItsLoggedPositionAndItsNamedInstants() {
        assertThat(iceberg.tail().keyCount()).isEqualTo(1);
        assertThat(iceberg.tail().log().shards()).singleElement().matches(shard -> shard.instants() != null);
        assertThat(iceberg.snapshots().values()).hasSize(2).allMatch(Snapshot::named);
        List<String> live = List.of("0,P0", "1,moved", "3,P3", "4,P4");

        assertThat(shell.rows("scan iceberg")).containsExactlyInAnyOrderElementsOf(live);
        assertThat(shell.rows("scan iceberg --at " + iceberg.snapshots().firstKey()))
                .hasSize(5)
                .contains("1,P1");
        shell.ok("clean iceberg");
        assertThat(shell.rows("scan iceberg")).containsExactlyInAnyOrderElementsOf(live);
        shell.ok("index verify iceberg tidemark_key");
    }

    private static List<String> objectsIn(TableState table, String folder) {
        return stored.stream()
                .filter(name -> name.startsWith("log/" + table.id() + "/" + folder))
                .toList();
    }
}
