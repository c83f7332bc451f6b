package io.tidemark.iceberg.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.columns.DurationUnits;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.MetadataJson;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.iceberg.read.ExportInventory;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;

/** Writes one snapshot as an ordinary Iceberg table in a folder, which any catalog can register. */
public final class Exporter {
    private static final int CACHE_BYTES = 8 << 20;
    private static final int PARALLEL_COPIES = 4;
    private static final int MANIFEST_FILES = 4_096;
    private static final String UNFINISHED = "data/" + ImportPolicy.UNFINISHED_EXPORT;

    /** What was written. */
    public record Exported(String metadataLocation, int files, long rows) {}

    private final ObjectStore source;
    private final ObjectStore target;
    private final Scheduler scheduler;
    private final ReadCache cache;

    /** The source reads the cluster's URIs, and the target's root is the new table's folder. */
    public Exporter(ObjectStore source, ObjectStore target, Scheduler scheduler) {
        this.source = source;
        this.target = target;
        this.scheduler = scheduler;
        this.cache = new ReadCache(scheduler, CACHE_BYTES);
    }

    /**
     * @param served the catalog's metadata, with manifests
     * @param copyData if false, only the cluster's own files are copied, since it deletes those once it has compacted them
     */
    public Exported export(JsonNode served, boolean copyData) {
        String location = IcebergPaths.of(target, "");
        if (!target.list("", 1).isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot export to " + location + ": it is not empty");
        }
        TableMetadata metadata = TableMetadataParser.fromJson(served);
        IcebergView view = viewOf(metadata);
        ParquetFiles parquet = new ParquetFiles(source, scheduler, cache);
        ExportInventory inventory = new ExportInventory(served);
        ExportedFiles exported = new ExportedFiles(target, parquet, view, metadata.specsById(), inventory);
        MetadataFolder folder = new MetadataFolder(target, cache, "metadata/", view);
        List<LiveFile> files = LiveFile.of(metadata, new StoreFileIO(source, IcebergPaths::toUri), parquet, scheduler);
        if (metadata.currentSnapshot() != null) {
            inventory.requireListed(
                    metadata.currentSnapshot().manifestListLocation(),
                    files.stream()
                            .collect(Collectors.toMap(
                                    file -> file.data().location(),
                                    file -> file.deleted().getLongCardinality())));
        }
        Predicate<LiveFile> inPlace =
                file -> !copyData && inventory.outlastsTheTable(file.data().location());
        // One file appears whole or not at all.
        boolean inSteps = files.stream().filter(inPlace.negate()).count() > 1;
        if (inSteps) {
            target.put(
                    UNFINISHED,
                    "This export has not finished, so rows are missing.\n".getBytes(StandardCharsets.UTF_8));
        }
        List<List<Manifest.Entry>> entries =
                scheduler.map(IntStream.range(0, files.size()).boxed().toList(), PARALLEL_COPIES, i -> {
                    LiveFile file = files.get(i);
                    if (!inPlace.test(file)) {
                        return file.deleted().getLongCardinality()
                                        == file.data().recordCount()
                                ? List.of()
                                : List.of(new Manifest.Entry(
                                        exported.copy(file.data(), file.deleted(), "data/" + i + ".parquet"), 1));
                    }
                    org.apache.iceberg.DataFile data = exported.inPlace(file.data());
                    return file.deleted().isEmpty()
                            ? List.of(new Manifest.Entry(data, 1))
                            : List.of(
                                    new Manifest.Entry(data, 1),
                                    new Manifest.Entry(folder.deletes(data, i, file.deleted()), 1));
                });
        if (inSteps) {
            target.delete(List.of(UNFINISHED));
        }
        long now = scheduler.nowMillis();
        List<MetadataJson.Listed> snapshot = metadata.currentSnapshot() == null
                ? List.of()
                : List.of(snapshot(
                        metadata.currentSnapshot().snapshotId(),
                        now,
                        folder,
                        view,
                        entries.stream().flatMap(List::stream).toList()));
        // These two come last, so that an export that was cut short is no table.
        String uuid = ServedProperties.uuidOf(scheduler.uniqueName());
        target.put(
                "metadata/v1.metadata.json",
                Json.bytes(MetadataJson.of(uuid, location, view, properties(metadata), now, snapshot)));
        target.put("metadata/version-hint.text", "1".getBytes(StandardCharsets.UTF_8));
        long rows = files.stream()
                .mapToLong(file -> file.data().recordCount() - file.deleted().getLongCardinality())
                .sum();
        long written = entries.stream().filter(ofFile -> !ofFile.isEmpty()).count();
        return new Exported(folder.path("v1.metadata.json"), Math.toIntExact(written), rows);
    }

    private static IcebergView viewOf(TableMetadata metadata) {
        Map<String, String> properties = new HashMap<>(metadata.properties());
        properties.remove(PathColumns.PROPERTY);
        properties.remove(PathColumns.DECLARED);
        properties.keySet().removeIf(name -> name.startsWith(DurationUnits.PREFIX));
        properties.putAll(IcebergSchemas.commentsOf(metadata.schema()));
        List<Integer> key = List.copyOf(metadata.schema().identifierFieldIds());
        return new IcebergView(
                new Schema(IcebergSchemas.columnsOf(metadata.schema()), key, metadata.lastColumnId()), properties);
    }

    private static MetadataJson.Listed snapshot(
            long id, long now, MetadataFolder folder, IcebergView view, List<Manifest.Entry> entries) {
        String list = folder.manifestList(
                "snapshot-" + id + ".avro",
                () -> entries.stream()
                        .gather(Gatherers.windowFixed(MANIFEST_FILES))
                        .flatMap(batch -> Manifest.of(batch, view, id, true).stream())
                        .map(folder::manifest)
                        .toList());
        return new MetadataJson.Listed(id, null, 1, now, Map.of("operation", DataOperations.OVERWRITE), list);
    }

    /** Its data files may be shared: with the cluster if they stayed in place, or with a table that imports it. */
    private static Map<String, String> properties(TableMetadata metadata) {
        Map<String, String> properties = new HashMap<>(metadata.properties());
        properties
                .keySet()
                .removeIf(name -> (name.startsWith("tidemark.") && !ForeignTable.isRuleOfItsRows(name))
                        || name.equals(TableProperties.MANIFEST_MERGE_ENABLED));
        properties.put(TableProperties.GC_ENABLED, "false");
        return properties;
    }
}
