package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.types.Types.IntegerType;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AnalystTest {
    @Test
    void aFollowedTablesFilesAreNamedToItsReadersAndClosedToOthers(@TempDir Path folder) throws Exception {
        Path lake = folder.resolve("lake");
        Table source = new HadoopTables()
                .create(
                        new Schema(NestedField.optional(1, "id", IntegerType.get())),
                        lake.resolve("db/t").toString());
        List<DataFile> files = IntStream.range(0, 2)
                .mapToObj(odd -> StockClients.writeFile(
                        source,
                        IntStream.range(0, 50_000)
                                .mapToObj(i -> new Object[] {2 * i + odd})
                                .toList()))
                .toList();
        files.forEach(file -> source.newAppend().appendFile(file).commit());
        NodeOptions options = NodeOptions.parse(List.of(
                "--store",
                folder.resolve("store").toString(),
                "--listen",
                "127.0.0.1:0",
                "--allow",
                lake.toString(),
                "--catalog",
                "lake=" + Files.writeString(folder.resolve("catalog"), "type=hadoop\nwarehouse=" + lake.toUri()),
                "--token-file",
                Files.writeString(folder.resolve("token"), "root").toString(),
                "--access-file",
                Files.writeString(folder.resolve("users"), "ana read ana\nbo admin bo own")
                        .toString()));
        try (Node node = Node.start(options);
                TidemarkClient client = TidemarkClient.builder(List.of(URI.create(node.url())))
                        .token("root")
                        .build()) {
            client.follow("t", "lake", "db.t", null)
                    .createIndex(IndexDefinition.of("id", "id"))
                    .awaitReady();

            assertThat(planned(node, "ana", "default"))
                    .containsExactly(files.get(1).location());
            assertThat(planned(node, "ana", "copies"))
                    .singleElement()
                    .asString()
                    .contains("/plans/");
            assertThat(planned(node, "root", "default"))
                    .singleElement()
                    .asString()
                    .contains("/plans/");

            try (var served = StockClients.connect(node.url(), Map.of("header.Authorization", "Bearer bo"))) {
                Table own = served.createTable(TableIdentifier.of("default", "own"), source.schema());
                assertThatThrownBy(own.newAppend().appendFile(files.get(0))::commit)
                        .hasMessageContaining("does not hold for");
                own.newAppend()
                        .appendFile(StockClients.writeFile(own, List.<Object[]>of(new Object[] {1})))
                        .commit();
            }
        }
    }

    private static List<String> planned(Node node, String token, String warehouse) throws IOException {
        try (var served = StockClients.connect(
                        node.url(), Map.of("header.Authorization", "Bearer " + token, "warehouse", warehouse));
                var tasks = served.loadTable(TableIdentifier.of("default", "t"))
                        .newScan()
                        .filter(Expressions.equal("id", 7))
                        .planFiles()) {
            return StreamSupport.stream(tasks.spliterator(), false)
                    .map(task -> task.file().location())
                    .toList();
        }
    }
}
