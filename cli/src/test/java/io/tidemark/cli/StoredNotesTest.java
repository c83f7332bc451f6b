package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.format.parquet.TrueBounds;
import io.tidemark.minio.MinioServer;
import io.tidemark.timeline.catalog.marked.NameEntries;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every later release must heed the notes and witnesses of 0.5.0 that the stores of {@link StoredClusterTest} lack. */
@Tag("slow")
class StoredNotesTest {
    private static final Path SAVED = Path.of("src/test/resources/format-10-notes.zip");

    @AutoClose
    private static StoredCluster cluster;

    private static TableState followed;
    private static TableState dropped;
    private static String url;
    private static Shell shell;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        cluster = new StoredCluster(folder);
        cluster.load(SAVED);
        // A node could write the notes again, so they are read before it starts.
        followed = cluster.stateOf("iceberg");
        dropped = cluster.stateOf("dropped");
        cluster.bucket("main").delete(List.of(NameEntries.locationOf("dropped", 0)));
        url = cluster.startNode("--set upkeep_millis=3600000");
        shell = cluster.shell(url);
    }

    @Test
    void aFollowedTableKeepsWhatItKnowsOfItsFirstDeletesAndItsWriters() {
        assertThat(HeaderNote.SOUND_FIRST_DELETES.isIn(followed.header())).isTrue();
        assertThat(followed.retainedFiles().map(file -> file.source().binding()))
                .singleElement()
                .matches(binding -> binding.revision() == 2)
                .matches(TrueBounds::areKnown);

        assertThat(shell.rows("lookup iceberg id 2 4")).containsExactly("2");
        assertThat(shell.rows("scan iceberg")).containsExactly("1", "2", "3");
        shell.ok("index verify iceberg id");
    }

    @Test
    void aDroppedTableWhoseEntryIsLostFreesNoInstant() {
        shell.ok("table create dropped id:long");

        assertThat(cluster.stateOf("dropped").history().firstKey()).isGreaterThan(dropped.instant());
    }

    @Test
    void aLateCopyOfAnAnsweredSettingIsRefusedThoughTheLogIsTrimmed() throws IOException, InterruptedException {
        HttpResponse<String> reply = StoredClusterMaker.refuseMissingColumnsWithNoHeader(url);

        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(reply.body()).contains("late copy");
    }
}
