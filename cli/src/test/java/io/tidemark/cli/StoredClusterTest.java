package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.minio.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every later release must go on from the stores that a whole node of 0.5.0 left. Each test has tables of its own. */
@Tag("slow")
class StoredClusterTest {
    private static final Path SAVED = Path.of("src/test/resources/format-9.zip");

    @AutoClose
    private static StoredCluster cluster;

    @AutoClose
    private static TidemarkClient client;

    private static Shell shell;

    @BeforeAll
    static void start(@TempDir Path folder, @TempDir Path forMaker) throws IOException, InterruptedException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).make();
                made.save(SAVED);
            }
        }
        cluster = new StoredCluster(folder);
        cluster.load(SAVED);
        String url = cluster.startNode("--set upkeep_millis=3600000 " + StoredClusterMaker.SMALL_STEPS);
        shell = cluster.shell(url);
        client = TidemarkClient.builder(List.of(URI.create(url))).build();
    }

    /** A node that cannot read an object often has another way to the right answer. */
    @AfterEach
    void nothingWasTakenForDamaged() throws IOException {
        assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
    }

    @Test
    void anOwnTableKeepsItsRowsAndRequestIds() {
        shell.ok("write parcels - --format csv --request-id step0", "id,postcode\n5,repeated\n");
        shell.ok("write parcels - --format csv", "id,postcode\n4,P9\n");
        shell.ok("delete parcels --column postcode P9 --request-id deletion");

        assertThat(shell.rows("lookup parcels id 0 1 2 3 4 5")).containsExactly("2,P10", "3,P11", "4,P9");
        assertThat(shell.rows("lookup parcels covering p2 p10 --columns id")).containsExactly("2");
        shell.ok("compact parcels --purge");
        shell.ok("clean parcels --retain 0s");
        assertThat(shell.rows("scan parcels")).containsExactly("2,P10", "3,P11", "4,P9");
        assertThat(cluster.objects("lost")).as("the retired store").isEmpty();
    }

    @Test
    void aFollowedIcebergTableKeepsItsDeletesAndItsHistory() throws IOException {
        long first = Json.MAPPER
                .readTree(cluster.bucket("lake").get("warehouse/db/parcels/metadata/v1.metadata.json"))
                .required("current-snapshot-id")
                .asLong();

        assertThat(shell.rows("lookup iceberg tidemark_key 1 2 3")).containsExactly("1,moved", "3,P3");
        assertThat(shell.rows("lookup iceberg postcode P1 P2 moved --snapshot " + first))
                .containsExactly("1,P1", "2,P2");
        shell.ok("index verify iceberg postcode");
    }

    @Test
    void aRestingDeltaTableWakes() {
        assertThat(shell.rows("lookup delta postcode --from 0")).containsExactly("1,00501", "2,SW1A 1AA");
        shell.ok("index verify delta postcode");
    }

    @Test
    void aLargeImportRemembersItsFiles() {
        assertThat(client.newFilesAt("s3://lake/many", "many")).isEmpty();
        assertThat(shell.rows("lookup many id 5 1024")).containsExactly("1024", "5");
    }

    @Test
    void anImportGoesOnFromItsSteps() throws IOException {
        // A step is of a list of files, and the command that made these listed 10.parquet before 9.parquet.
        List<String> files = client.newFilesAt("s3://lake/many", "unfinished").stream()
                .sorted()
                .toList();
        client.table("unfinished").importFiles("again", files);

        assertThat(cluster.log()).containsPattern("has [1-9][0-9]* of its footers from an earlier try");
        assertThat(shell.rows("scan unfinished"))
                .hasSize(StoredClusterMaker.MANY_FILES)
                .doesNotHaveDuplicates();
    }

    @Test
    void aBuildGoesOnAndFindsRowsOfAMappedFile() {
        shell.ok("index limit large id none");
        shell.ok("index status large id --wait");

        assertThat(shell.rows("lookup large id 7 600000")).containsExactly("600000", "7");
        shell.ok("repair large");
    }

    @Test
    void aDroppedTablesRowsAreStillKept() {
        String id = client.get("/v1/tables/dropped/dropped").findValue("id").asText();

        assertThat(client.get("/v1/tables/dropped/dropped/rows?id=" + id).required("rows"))
                .hasToString("[{\"id\":1}]");
    }
}
