package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every later release must go on from a table with text terms and a sifted run, and from a backup of it. */
@Tag("slow")
class StoredBackupTest {
    private static final Path SAVED = Path.of("src/test/resources/format-14-backup.zip");
    private static final String BACKUP = "backup/";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsIndexesAnswerAndTakeNewRows(boolean restored, @TempDir Path folder, @TempDir Path forMaker)
            throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate") && !restored) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).makeTermsAndABackup();
                made.save(SAVED);
            }
        }
        try (StoredCluster cluster = new StoredCluster(folder)) {
            cluster.load(SAVED);
            if (restored) {
                cluster.bucket("main").delete(cluster.objects("main"));
                cluster.objects("lake")
                        .forEach(name -> cluster.bucket("main")
                                .put(
                                        name.substring(BACKUP.length()),
                                        cluster.bucket("lake").get(name)));
            }
            TableState stored = cluster.stateOf("notes");
            assertThat(stored.index("ref").coverage().runs().values()).anyMatch(run -> run.screenedAt() != null);
            assertThat(Duration.ofSeconds(stored.header().retention().instantSeconds()))
                    .hasDays(restored ? 36_000 : 36_500);

            Shell shell = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));
            shell.ok(
                    "write notes - --format jsonl",
                    "{\"id\": 200, \"text\": \"W6 again\", \"attrs\": {\"ref\": \"r6\"}}");

            assertThat(shell.rows("lookup notes ref r5 r6 --columns id")).containsExactly("200", "6");
            assertThat(shell.rows("lookup notes words w5 w6 --columns id")).containsExactly("200", "6");
            assertThat(shell.rows("lookup notes trigrams --contains W127 --columns id"))
                    .containsExactly("127");
            for (String index : new String[] {"ref", "words", "trigrams"}) {
                shell.ok("index verify notes " + index);
            }
            assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
        }
    }
}
