package io.tidemark.iceberg.metadata;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The content of one manifest: data files or delete files, of one partition spec.
 *
 * @param added whether the snapshot added these files, which incremental readers go by
 * @param summarized its list gives the bounds of its partitions. Values in paths go without, since they may be of types that readers misjudge.
 */
public record Manifest(PartitionSpec spec, long snapshotId, boolean added, List<Entry> entries, boolean summarized) {
    public static final int FORMAT_VERSION = 2;

    // Iceberg's own writer of manifest lists is not public.
    private static final org.apache.iceberg.Schema LIST_SCHEMA = new org.apache.iceberg.Schema(Stream.concat(
                    Stream.of(
                                    ManifestFile.PATH,
                                    ManifestFile.LENGTH,
                                    ManifestFile.SPEC_ID,
                                    ManifestFile.MANIFEST_CONTENT,
                                    ManifestFile.SEQUENCE_NUMBER,
                                    ManifestFile.MIN_SEQUENCE_NUMBER,
                                    ManifestFile.SNAPSHOT_ID,
                                    ManifestFile.ADDED_FILES_COUNT,
                                    ManifestFile.EXISTING_FILES_COUNT,
                                    ManifestFile.DELETED_FILES_COUNT,
                                    ManifestFile.ADDED_ROWS_COUNT,
                                    ManifestFile.EXISTING_ROWS_COUNT,
                                    ManifestFile.DELETED_ROWS_COUNT)
                            .map(NestedField::asRequired),
                    Stream.of(ManifestFile.PARTITION_SUMMARIES, ManifestFile.KEY_METADATA))
            .toList());

    public Manifest(PartitionSpec spec, long snapshotId, boolean added, List<Entry> entries) {
        this(spec, snapshotId, added, entries, false);
    }

    /** A position delete applies at its data file's own sequence number, so both take the instant that added that. */
    public record Entry(ContentFile<?> file, long sequenceNumber) {}

    /** A stored manifest, as a manifest list names it. */
    public record Stored(StructLike listRow) {}

    /** One manifest for each spec and kind of file among the entries. */
    public static List<Manifest> of(List<Entry> entries, IcebergView view, long snapshotId, boolean added) {
        Map<List<Object>, List<Entry>> groups = new LinkedHashMap<>();
        for (Entry entry : entries) {
            groups.computeIfAbsent(List.of(entry.file.specId(), entry.file.content()), _ -> new ArrayList<>())
                    .add(entry);
        }
        return groups.values().stream()
                .map(group -> new Manifest(
                        view.spec(group.getFirst().file.specId()),
                        snapshotId,
                        added,
                        group,
                        view.isOwnSpec(group.getFirst().file.specId())))
                .toList();
    }

    public byte[] encode() {
        InMemoryOutputFile out = new InMemoryOutputFile("manifest.avro");
        if (holdsDeletes()) {
            writeEntries(
                    ManifestFiles.writeDeleteManifest(FORMAT_VERSION, spec, out, snapshotId), DeleteFile.class::cast);
        } else {
            writeEntries(ManifestFiles.write(FORMAT_VERSION, spec, out, snapshotId), this::withStatistics);
        }
        return out.toByteArray();
    }

    public static byte[] encodeList(List<Stored> manifests) {
        InMemoryOutputFile out = new InMemoryOutputFile("list.avro");
        try (FileAppender<StructLike> list = InternalData.write(FileFormat.AVRO, out)
                .schema(LIST_SCHEMA)
                .named("manifest_file")
                .meta("format-version", String.valueOf(FORMAT_VERSION))
                .build()) {
            manifests.forEach(stored -> list.add(stored.listRow));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    /** The length of each manifest of a list, by its path. */
    public static Map<String, Long> decodeList(byte[] list) {
        Map<String, Long> lengths = new LinkedHashMap<>();
        rowsOfList(list)
                .forEach(stored -> lengths.put(stored.listRow.get(0, String.class), stored.listRow.get(1, Long.class)));
        return lengths;
    }

    static List<Stored> rowsOfList(byte[] list) {
        try (CloseableIterable<StructLike> rows = InternalData.read(FileFormat.AVRO, new InMemoryInputFile(list))
                .project(LIST_SCHEMA)
                .build()) {
            return StreamSupport.stream(rows.spliterator(), false)
                    .map(Stored::new)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Stored storedAt(String path, long length) {
        var sequenceNumbers = entries.stream().mapToLong(Entry::sequenceNumber).summaryStatistics();
        long rows =
                entries.stream().mapToLong(entry -> entry.file.recordCount()).sum();
        GenericRecord row = GenericRecord.create(LIST_SCHEMA);
        row.setField(ManifestFile.PATH.name(), path);
        row.setField(ManifestFile.LENGTH.name(), length);
        row.setField(ManifestFile.SPEC_ID.name(), spec.specId());
        row.setField(
                ManifestFile.MANIFEST_CONTENT.name(),
                (holdsDeletes() ? ManifestContent.DELETES : ManifestContent.DATA).id());
        row.setField(ManifestFile.SEQUENCE_NUMBER.name(), sequenceNumbers.getMax());
        row.setField(ManifestFile.MIN_SEQUENCE_NUMBER.name(), sequenceNumbers.getMin());
        row.setField(ManifestFile.SNAPSHOT_ID.name(), snapshotId);
        row.setField(ManifestFile.ADDED_FILES_COUNT.name(), added ? entries.size() : 0);
        row.setField(ManifestFile.EXISTING_FILES_COUNT.name(), added ? 0 : entries.size());
        row.setField(ManifestFile.DELETED_FILES_COUNT.name(), 0);
        row.setField(ManifestFile.ADDED_ROWS_COUNT.name(), added ? rows : 0L);
        row.setField(ManifestFile.EXISTING_ROWS_COUNT.name(), added ? 0L : rows);
        row.setField(ManifestFile.DELETED_ROWS_COUNT.name(), 0L);
        if (spec.fields().isEmpty() || summarized) { // Spark's table of manifests fails on null.
            row.setField(
                    ManifestFile.PARTITION_SUMMARIES.name(),
                    IntStream.range(0, spec.fields().size())
                            .mapToObj(this::summaryOf)
                            .toList());
        }
        return new Stored(row);
    }

    /** By this a reader passes over the manifests that have none of the partitions which it wants. */
    private StructLike summaryOf(int field) {
        org.apache.iceberg.types.Type type =
                spec.partitionType().fields().get(field).type();
        List<Object> values = entries.stream()
                .map(entry -> entry.file.partition().get(field, Object.class))
                .filter(Objects::nonNull)
                .sorted(Comparators.forType(type.asPrimitiveType()))
                .toList();
        GenericRecord summary = GenericRecord.create(ManifestFile.PARTITION_SUMMARY_TYPE);
        summary.setField("contains_null", values.size() < entries.size());
        summary.setField("contains_nan", false);
        if (!values.isEmpty()) {
            summary.setField("lower_bound", Conversions.toByteBuffer(type, values.getFirst()));
            summary.setField("upper_bound", Conversions.toByteBuffer(type, values.getLast()));
        }
        return summary;
    }

    /** Polars fails on a filter if they are absent. */
    private org.apache.iceberg.DataFile withStatistics(ContentFile<?> file) {
        return DataFiles.builder(spec)
                .copy((org.apache.iceberg.DataFile) file)
                .withMetrics(new Metrics(
                        file.recordCount(),
                        Map.of(),
                        null,
                        Map.of(),
                        null,
                        Objects.requireNonNullElse(file.lowerBounds(), Map.of()),
                        Objects.requireNonNullElse(file.upperBounds(), Map.of())))
                .build();
    }

    private boolean holdsDeletes() {
        return entries.getFirst().file instanceof DeleteFile;
    }

    private <F extends ContentFile<F>> void writeEntries(
            ManifestWriter<F> manifest, Function<ContentFile<?>, F> listed) {
        try (manifest) {
            for (Entry entry : entries) {
                if (added) {
                    manifest.add(listed.apply(entry.file), entry.sequenceNumber);
                } else {
                    manifest.existing(listed.apply(entry.file), snapshotId, entry.sequenceNumber, entry.sequenceNumber);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
