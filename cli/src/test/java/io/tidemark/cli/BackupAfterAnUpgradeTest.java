package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import io.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stores of 0.5.0 have numbered logs, a retired store, and followed, resting and dropped tables. */
@Tag("slow")
class BackupAfterAnUpgradeTest {
    @Test
    void theMainStoreIsRestoredFromItAndNoOtherIsUsed(@TempDir Path folder) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        try (StoredCluster cluster = new StoredCluster(folder)) {
            cluster.load(Path.of("src/test/resources/format-9.zip"));
            Shell live = cluster.shell(cluster.startNode("--set upkeep_millis=3600000 --level-delay-seconds 1"));
            Site.eventually().untilAsserted(() -> live.ok("backup s3://lake/backup"));
            String tables = live.ok("table list").out();
            cluster.killNode();
            List<String> further = cluster.objects("data");

            ObjectStore main = cluster.bucket("main");
            ObjectStore lake = cluster.bucket("lake");
            main.delete(cluster.objects("main"));
            lake.list("backup/", Integer.MAX_VALUE).parallelStream()
                    .forEach(
                            copy -> main.put(copy.location().substring("backup/".length()), lake.get(copy.location())));
            Shell restored = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));

            assertThat(restored.ok("table list").out()).isEqualTo(tables);
            restored.ok("write parcels - --format csv --request-id step0", "id,postcode\n5,repeated\n");
            restored.ok("write parcels - --format csv", "id,postcode\n4,P9\n");
            assertThat(restored.rows("lookup parcels id 2 3 4 5")).containsExactly("2,P10", "3,P11", "4,P9");
            assertThat(restored.rows("lookup iceberg tidemark_key 1 2 3")).containsExactly("1,moved", "3,P3");
            assertThat(restored.rows("lookup delta postcode --from 0")).containsExactly("1,00501", "2,SW1A 1AA");
            assertThat(restored.rows("lookup many id 5 1024")).containsExactly("1024", "5");
            restored.ok("table create dropped id:long");
            assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
            assertThat(cluster.objects("data")).isEqualTo(further);
        }
    }
}
