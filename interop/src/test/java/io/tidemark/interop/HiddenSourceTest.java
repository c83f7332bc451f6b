package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.types.Types.IntegerType;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class HiddenSourceTest {
    @TempDir
    Path folder;

    private Path lake;
    private Path model;

    @Test
    void aLimitedTokenIsKeptFromEveryPlaceOfAHiddenSource() throws Exception {
        lake = folder.resolve("lake");
        Table source = new HadoopTables()
                .create(
                        new Schema(NestedField.optional(1, "id", IntegerType.get())),
                        lake.resolve("db/t").toString());
        DataFile written = StockClients.writeFile(source, List.<Object[]>of(new Object[] {1}));
        model = Path.of(written.location().replaceFirst("^file:", ""));
        source.newAppend()
                .appendFile(DataFiles.builder(PartitionSpec.unpartitioned())
                        .copy(written)
                        .withPath(copyTo("given/day=1/live.parquet").toString())
                        .build())
                .commit();
        try (Node node = Node.start(options());
                TidemarkClient client = TidemarkClient.builder(List.of(URI.create(node.url())))
                        .token("root")
                        .build();
                HttpClient http = HttpClient.newHttpClient()) {
            client.follow("t", "lake", "db.t", null);
            source.updateProperties()
                    .set(
                            TableProperties.WRITE_DATA_LOCATION,
                            lake.resolve("files/t").toString())
                    .set("write.object-storage.path", lake.resolve("hashed").toString())
                    .commit();

            Map<String, Integer> expected = Map.of(
                    "db/t/data/orphan.parquet", 403,
                    "files/t/day=1/uncommitted.parquet", 403,
                    "hashed/0101/db/t/uncommitted.parquet", 403,
                    "given/day=2/deleted.parquet", 403,
                    "files/own/day=1/new.parquet", 200,
                    "files/t2/new.parquet", 200,
                    "given/own/new.parquet", 200,
                    "beside.parquet", 200);
            Map<String, Integer> got = new TreeMap<>();
            for (String path : expected.keySet()) {
                got.put(path, statusOfNaming(copyTo(path), node, http));
            }
            assertThat(got).isEqualTo(expected);

            Files.move(lake.resolve("db/t/metadata"), folder.resolve("dropped"));
            assertThat(statusOfNaming(lake.resolve("beside.parquet"), node, http))
                    .isEqualTo(200);
            assertThat(statusOfNaming(lake.resolve("db/t/data/orphan.parquet"), node, http))
                    .isEqualTo(403);
        }
    }

    private static int statusOfNaming(Path file, Node node, HttpClient http) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.url() + "/v1/files?place=" + file))
                .header("Authorization", "Bearer bo")
                .build();
        return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }

    private Path copyTo(String path) throws IOException {
        Files.createDirectories(lake.resolve(path).getParent());
        return Files.copy(model, lake.resolve(path));
    }

    private NodeOptions options() throws IOException {
        return NodeOptions.parse(List.of(
                "--store=" + folder.resolve("store"),
                "--listen=127.0.0.1:0",
                "--allow=" + lake,
                "--catalog=lake="
                        + Files.writeString(folder.resolve("catalog"), "type=hadoop\nwarehouse=" + lake.toUri()),
                "--token-file=" + Files.writeString(folder.resolve("token"), "root"),
                "--access-file=" + Files.writeString(folder.resolve("users"), "bo write bo own")));
    }
}
