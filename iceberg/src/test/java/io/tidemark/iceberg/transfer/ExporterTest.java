package io.tidemark.iceberg.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.MetadataJson;
import io.tidemark.iceberg.read.HandedFiles;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** A file may have a value that does not fit its column. Here that is the second of three rows. */
class ExporterTest {
    private static final Schema SCHEMA = schemaOf("int");

    @TempDir
    Path folder;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ReadCache cache = new ReadCache(scheduler, 1 << 20);

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aDeletedRowIsNeitherReadNorCopied() {
        ObjectStore target = new FolderStore(folder.resolve("export"));
        assertThat(export(RoaringBitmap.bitmapOf(1), target).rows()).isEqualTo(2);
        ParquetFiles parquet = new ParquetFiles(target, scheduler, cache);
        List<Object> names = new ArrayList<>();
        parquet.open(parquet.inspect("data/0.parquet", SCHEMA))
                .rows(SCHEMA.columns())
                .forEachRemaining(row -> names.add(row[0]));
        assertThat(names).containsExactly(1, 3);
    }

    @Test
    void aLiveRowThatCannotBeReadEndsIt() {
        assertThatThrownBy(() -> export(RoaringBitmap.bitmapOf(0), new FolderStore(folder.resolve("export"))))
                .hasMessageContaining("names.parquet");
    }

    private Exporter.Exported export(RoaringBitmap dead, ObjectStore target) {
        ObjectStore store = new FolderStore(folder.resolve("store"));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(schemaOf("long").columns(), bytes);
        List.of(1L, Long.MAX_VALUE, 3L).forEach(number -> writer.write(new Object[] {number}));
        int footerChecksum = writer.finish("names.parquet").footerChecksum();
        store.put("names.parquet", bytes.toByteArray());

        IcebergView view = new IcebergView(SCHEMA, Map.of());
        MetadataFolder metadata = new MetadataFolder(store, cache, "metadata/", view);
        DataFile file = view.dataFile(IcebergPaths.of(store, "names.parquet"), bytes.size(), 3, Map.of());
        List<Manifest.Entry> entries =
                List.of(new Manifest.Entry(file, 1), new Manifest.Entry(metadata.deletes(file, 0, dead), 1));
        String list = metadata.manifestList(
                "list.avro",
                () -> Manifest.of(entries, view, 1, true).stream()
                        .map(metadata::manifest)
                        .toList());
        ObjectNode served = MetadataJson.of(
                new UUID(1, 1).toString(),
                IcebergPaths.of(store, ""),
                view,
                Map.of(),
                1,
                List.of(new MetadataJson.Listed(1, null, 1, 1, Map.of("operation", "append"), list)));
        served.putObject(HandedFiles.ETAGS)
                .put(file.location(), store.stat("names.parquet").orElseThrow().etag());
        served.putObject("tidemark-files")
                .putObject(file.location())
                .put("dead-rows", dead.getCardinality())
                .put("footer-checksum", footerChecksum);
        return new Exporter(store, target, scheduler).export(served, true);
    }

    private static Schema schemaOf(String type) {
        return Schemas.create(List.of(new ColumnDefinition("name", type, false)), List.of());
    }
}
