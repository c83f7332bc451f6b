package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Table;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.store.FolderStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ExportTest {
    @TempDir
    Path folder;

    private int exports;

    @Test
    void damageToAnyFileThatItReadsEndsAnExport() throws Exception {
        try (TestCluster cluster = new TestCluster(folder, "cluster", options -> options.servers(1))) {
            Table table = cluster.client.createTable(
                    "payments", List.of(new ColumnDefinition("id", "long", true)), List.of("id"), null);
            List<Object[]> rows =
                    new Random(1).longs(500).mapToObj(id -> new Object[] {id}).toList();
            table.writer().write("rows", rows).instantOrThrow();
            table.writer().delete("one", rows.subList(0, 1)).instantOrThrow();
            assertThat(export(cluster)).contains("Exported 499 rows");

            List<Path> listings = stored(".*/iceberg/.*\\.avro");
            assertThat(listings).hasSizeGreaterThanOrEqualTo(3);
            for (Path listing : listings) {
                byte[] whole = Files.readAllBytes(listing);
                Files.write(listing, Arrays.copyOf(whole, whole.length - 5));
                assertThat(exportOrError(cluster)).containsAnyOf("Exported 499 rows", ".avro");
                Files.write(listing, whole);
            }

            Path data = stored(".*/uploads/.*\\.parquet").getFirst();
            byte[] bytes = Files.readAllBytes(data);
            bytes[1000] ^= 1;
            Files.write(data, bytes);
            String name = data.getFileName().toString();
            assertThatThrownBy(() -> export(cluster)).hasMessageContaining(name);
            assertThatThrownBy(() -> cluster.command("export", "payments", next(), "--in-place"))
                    .hasMessageContaining(name);
        }
    }

    @Test
    void anExportInPlaceHasItsOwnCopiesOfTheFilesThatTheClusterDeletes() throws Exception {
        try (TestCluster cluster = new TestCluster(folder, "cluster", options -> options.servers(1))) {
            Table table = cluster.client.createTable(
                    "own", List.of(new ColumnDefinition("id", "long", true)), List.of(), null);
            table.writer().write("row", List.<Object[]>of(new Object[] {1L})).instantOrThrow();
            String place = next();
            cluster.command("export", "own", place, "--in-place");
            StaticTableOperations exported =
                    new StaticTableOperations(place + "/metadata/v1.metadata.json", new LocalFileIO());
            try (var tasks = new BaseTable(exported, "exported").newScan().planFiles()) {
                assertThat(tasks)
                        .singleElement()
                        .satisfies(task -> assertThat(task.file().location()).contains(place));
            }
        }
    }

    @Test
    void anExportIsImportedOnlyWhileNoMaintenanceCanDeleteItsFiles() throws Exception {
        try (TestCluster cluster = new TestCluster(folder, "cluster", options -> options.servers(1))) {
            Table table = cluster.client.createTable(
                    "own", List.of(new ColumnDefinition("id", "long", true)), List.of(), null);
            table.writer().write("row", List.<Object[]>of(new Object[] {1L})).instantOrThrow();
            String place = folder.resolve("lake/export").toString();
            cluster.command("export", "own", place);
            cluster.command("import", "again", place);
            assertThat(cluster.scan("again")).containsExactly(List.of("1"));

            Path metadata = Path.of(place, "metadata/v1.metadata.json");
            String written = Files.readString(metadata);
            assertThat(written).contains("\"gc.enabled\":\"false\"");
            Files.writeString(metadata, written.replace("\"gc.enabled\":\"false\"", "\"gc.enabled\":\"true\""));
            assertThatThrownBy(() -> cluster.command("import", "maintained", place))
                    .hasMessageContaining("gc.enabled=false");
        }
    }

    private String exportOrError(TestCluster cluster) throws Exception {
        try {
            return export(cluster);
        } catch (IllegalStateException failure) {
            return failure.toString();
        }
    }

    private String export(TestCluster cluster) throws Exception {
        return cluster.command("export", "payments", next());
    }

    private String next() {
        return folder.resolve("export" + exports++).toString();
    }

    /** A plain walk fails on the files that the running nodes remove meanwhile. */
    private List<Path> stored(String pattern) {
        Path root = folder.resolve("cluster/store");
        try (FolderStore store = new FolderStore(root)) {
            return store.list("", Integer.MAX_VALUE).stream()
                    .map(object -> root.resolve(object.location()))
                    .filter(file -> file.toString().matches(pattern))
                    .toList();
        }
    }
}
