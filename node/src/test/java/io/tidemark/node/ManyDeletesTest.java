package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deletes that would not fit a worker's heap together, against nodes that exit if their heaps run out. */
@Tag("slow")
class ManyDeletesTest {
    @TempDir
    Path dir;

    private LocalCluster cluster;
    private Api table;

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                .workers(1)
                .slots(1)
                // At low priority it would get almost no CPU beside other tests.
                .workerJvmOptions(List.of("-D" + NodeCommand.BESIDE_SERVERS_PROPERTY + "=false"))
                .workerHeapMib(640)
                .serverHeapMib(512)
                .allow(Files.createDirectories(dir.resolve("lake")).toString())
                .build());
        table = new Api(cluster.serverUrls().getFirst()).createTable("events", "'key': ['id']", "id long");
    }

    @AfterEach
    void stop() {
        cluster.down();
    }

    @Test
    void mostRowsOfOneLargeFileAreDeleted() throws IOException {
        load(LongStream.range(0, 4_000_000));
        for (long first = 1; first < 4_000_000; first += 1_000_000) {
            byte[] keys = parquet(LongStream.range(first, first + 999_999));
            table.commit("from-" + first, table.upload("deletes", Api.PARQUET, keys))
                    .ok();
        }

        assertCompactedTo("0", "1000000", "2000000", "3000000");
    }

    @Test
    void aKeyThatMostRowsShareIsDeleted() throws IOException {
        load(LongStream.concat(LongStream.of(1), LongStream.range(0, 16_000_000).map(_ -> 0)));
        table.erase("id\n0\n");

        assertCompactedTo("1");
    }

    private void load(LongStream ids) throws IOException {
        table.importFiles(Files.write(dir.resolve("lake/ids.parquet"), parquet(ids)))
                .ok();
        table.buildIndex("id", "id");
    }

    private void assertCompactedTo(String... ids) {
        table.post("/compact", "{}").ok();
        assertThat(table.with("Accept", "text/csv").get("/rows").text().lines().skip(1))
                .containsExactly(ids);
        cluster.nodes().forEach(node -> new Api(node.url()).get("/health").ok());
    }

    private static byte[] parquet(LongStream ids) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter file = new ParquetWriter(List.of(new Column(1, "id", Type.Primitive.LONG, true)), bytes);
        ids.forEach(id -> file.write(new Object[] {id}));
        file.finish("ids");
        return bytes.toByteArray();
    }
}
