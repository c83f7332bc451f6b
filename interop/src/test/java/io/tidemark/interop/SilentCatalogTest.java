package io.tidemark.interop;

import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Read;
import io.tidemark.client.TidemarkClient;
import io.tidemark.interop.source.RestCatalogServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SilentCatalogTest {
    @Test
    void aRequestThatTheCatalogNeverAnswersFailsNoRead(@TempDir Path folder) throws IOException {
        CompletableFuture<?> end = new CompletableFuture<>();
        try (RestCatalogServer catalog = new RestCatalogServer(
                        folder.resolve("catalog"), folder.resolve("lake").toString());
                RESTCatalog lake = StockClients.connect("lake", catalog.uri(), Map.of())) {
            lake.createTable(TableIdentifier.of("db", "t"), new Schema(required(1, "id", Types.IntegerType.get())));
            Path patient = Files.writeString(
                    catalog.restProperties(folder.resolve("rest.properties")),
                    "rest.client.socket-timeout-ms=600000\n",
                    StandardOpenOption.APPEND);
            try (TestCluster cluster = new TestCluster(folder, "cluster", options -> options.catalog("rest", patient));
                    TidemarkClient once = TidemarkClient.builder(List.of(URI.create(cluster.url(0))))
                            .patience(Duration.ofSeconds(20))
                            .build()) {
                cluster.client.follow("t", "rest", "db.t", null);
                catalog.holdNextLoadUntil(end);

                try (var rows = once.table("t").scan(Read.latest())) {
                    assertThat(rows.iterator().hasNext()).isFalse();
                }
            } finally {
                end.complete(null);
            }
        }
    }
}
