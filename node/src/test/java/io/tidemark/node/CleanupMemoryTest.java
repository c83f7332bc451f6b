package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CleanupMemoryTest {
    private static final int COLUMNS = 16;

    @Test
    void aServerCleansUpAfterACompactionWhoseRowsItCouldNotScan(@TempDir Path dir) {
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                .workers(1)
                .workerHeapMib(2000)
                .serverHeapMib(256)
                .build());
        try {
            String[] columns = IntStream.range(0, COLUMNS)
                    .mapToObj(i -> "c" + i + " string")
                    .toArray(String[]::new);
            Api table = new Api(cluster.serverUrls().getFirst()).createTable("wide", "", columns);
            for (int i = 0; i < COLUMNS; i++) {
                ByteArrayOutputStream file = new ByteArrayOutputStream();
                ParquetWriter writer =
                        new ParquetWriter(List.of(new Column(i + 1, "c" + i, Type.Primitive.STRING, false)), file);
                writer.write(new Object[] {"x".repeat(4_000_000)});
                writer.finish("upload");
                table.commit("c" + i, table.upload("rows", Api.PARQUET, file.toByteArray()))
                        .ok();
            }
            table.post("/compact", "{}").ok();
            long compacted = table.get("").ok().get("instant").asLong();

            table.post("/clean", "{'retain_seconds': 0}").ok();

            assertThat(table.get("").ok().get("oldest_instant").asLong()).isGreaterThanOrEqualTo(compacted);
        } finally {
            cluster.down();
        }
    }
}
