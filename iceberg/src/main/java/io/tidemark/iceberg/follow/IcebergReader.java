package io.tidemark.iceberg.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceManifest;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.PositionDeletes;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Provenance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads a source's manifests and delete files with Iceberg's readers. */
record IcebergReader(SourceLayout layout, StoreFileIO io, ObjectStore store, ParquetFiles parquet)
        implements SourceReader {
    /** Statistics are most of a manifest, and of no use here. */
    private static final List<String> DATA_FIELDS = List.of(
            "content", "file_path", "file_format", "partition", "record_count", "file_size_in_bytes", "key_metadata");

    /** For the oldest manifests, which do not count their entries. */
    private static final int BYTES_PER_ENTRY = 50;

    @Override
    public List<SourceManifest> manifests(String listing) {
        return listing.isEmpty()
                ? List.of()
                : Json.read(
                        "manifest list of the source",
                        () -> SnapshotParser.fromJson(listing).allManifests(io).stream()
                                .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
                                .map(IcebergReader::describe)
                                .toList());
    }

    @Override
    public List<SourceFile> files(SourceManifest manifest) {
        return read(manifest, _ -> true, Integer.MAX_VALUE);
    }

    @Override
    public List<SourceFile> addedFiles(SourceManifest manifest) {
        return read(
                manifest,
                file -> Objects.equals(file.fileSequenceNumber(), manifest.sequence()),
                Objects.requireNonNull(manifest.added()));
    }

    @Override
    public ParquetSource inspect(SourceFile file, Schema schema) {
        ParquetSource source =
                parquet.inspectFollowed(file.location(), schema, fields -> new FileBinding(file, layout).of(fields));
        if (source.rows() != file.rows()) {
            throw ErrorCode.INVALID.error("Cannot use " + file.location() + ": it has " + source.rows()
                    + " rows, and its manifest says " + file.rows());
        }
        return source;
    }

    @Override
    public Map<String, RoaringBitmap> positions(SourceFile file) {
        SourceFile.Deletes deletes = Objects.requireNonNull(file.deletes());
        FileMetadata.Builder entry = FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .ofPositionDeletes()
                .withPath(file.location())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.rows());
        if (deletes.blob() instanceof Slice blob) {
            entry.withFormat(FileFormat.PUFFIN)
                    .withContentOffset(blob.offset())
                    .withContentSizeInBytes(blob.length())
                    .withReferencedDataFile(deletes.referenced());
        }
        // These locations have passed the guard already.
        Map<String, RoaringBitmap> byPath = Json.read(
                "delete file " + file.location(),
                () -> PositionDeletes.read(entry.build(), new StoreFileIO(store, UnaryOperator.identity()), parquet));
        if (deletes.blob() != null) {
            return byPath;
        }
        Map<String, RoaringBitmap> byLocation = new HashMap<>();
        byPath.forEach((path, positions) ->
                byLocation.merge(target(path), positions, (one, other) -> RoaringBitmap.or(one, other)));
        return byLocation;
    }

    @Override
    public List<Column> columns(List<Integer> ids) {
        return ids.stream().map(layout::flatColumn).toList();
    }

    private static SourceManifest describe(ManifestFile manifest) {
        boolean counted = manifest.addedFilesCount() != null && manifest.existingFilesCount() != null;
        return new SourceManifest(
                manifest.path(),
                manifest.sequenceNumber(),
                manifest.content() == ManifestContent.DELETES,
                counted
                        ? manifest.addedFilesCount() + manifest.existingFilesCount()
                        : (int) (manifest.length() / BYTES_PER_ENTRY),
                // The first format has no sequence numbers.
                counted && manifest.sequenceNumber() > 0 ? manifest.addedFilesCount() : null,
                manifest.partitionSpecId(),
                Objects.requireNonNullElse(manifest.snapshotId(), 0L),
                manifest.length());
    }

    private List<SourceFile> read(SourceManifest manifest, Predicate<ContentFile<?>> wanted, int most) {
        return Json.read("manifest " + manifest.path(), () -> {
            try (ManifestReader<? extends ContentFile<?>> reader = open(manifest)) {
                List<SourceFile> files = new ArrayList<>();
                int found = 0;
                for (Iterator<? extends ContentFile<?>> entries = reader.iterator();
                        found < most && entries.hasNext(); ) {
                    ContentFile<?> file = entries.next();
                    if (wanted.test(file)) {
                        found++;
                        if (file.recordCount() != 0) {
                            files.add(describe(file));
                        }
                    }
                }
                if (most != Integer.MAX_VALUE && found < most) {
                    throw new IllegalArgumentException("it has fewer new files than its list says");
                }
                return files;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private ManifestReader<? extends ContentFile<?>> open(SourceManifest manifest) {
        return manifest.deletes()
                ? ManifestFiles.readDeleteManifest(new ListedManifest(manifest), io, layout.specs())
                : ManifestFiles.read(new ListedManifest(manifest), io, layout.specs())
                        .select(DATA_FIELDS);
    }

    SourceFile describe(ContentFile<?> file) {
        boolean vector = file.format() == FileFormat.PUFFIN && file.content() == FileContent.POSITION_DELETES;
        if ((file.format() != FileFormat.PARQUET && !vector) || file.keyMetadata() != null) {
            throw ErrorCode.INVALID.error("Cannot read " + file.location() + ": it is "
                    + (file.keyMetadata() != null ? "encrypted" : file.format())
                    + ". Only plain Parquet can be followed, so rewrite such files.");
        }
        PartitionSpec spec = Objects.requireNonNull(layout.specs().get(file.specId()));
        StringBuilder partition = new StringBuilder().append(spec.specId());
        Map<Integer, String> values = new TreeMap<>();
        for (int i = 0; i < spec.fields().size(); i++) {
            PartitionField field = spec.fields().get(i);
            Object value = widened(file.partition().get(i, Object.class));
            String text = value instanceof ByteBuffer bytes
                    ? HexFormat.of().formatHex(org.apache.iceberg.util.ByteBuffers.toByteArray(bytes))
                    : String.valueOf(value);
            partition.append(value == null ? "/" : "/" + text.length() + ":" + text);
            if (value != null && field.transform().isIdentity()) {
                values.put(field.sourceId(), text);
            }
        }
        String location = io.locate(file.location());
        return new SourceFile(
                location,
                file.fileSizeInBytes(),
                file.recordCount(),
                new Provenance(Objects.requireNonNullElse(file.dataSequenceNumber(), 0L), partition.toString()),
                values,
                file instanceof DeleteFile deletes ? describe(deletes, location, spec) : null);
    }

    private SourceFile.Deletes describe(DeleteFile file, String location, PartitionSpec spec) {
        if (file.content() == FileContent.EQUALITY_DELETES) {
            if (file.equalityFieldIds() == null || file.equalityFieldIds().isEmpty()) {
                throw ErrorCode.INVALID.error("Cannot apply " + file.location() + ": it names no columns");
            }
            return new SourceFile.Deletes(List.copyOf(file.equalityFieldIds()), spec.isUnpartitioned(), null, null);
        }
        String referenced = ContentFileUtil.referencedDataFileLocation(file);
        return new SourceFile.Deletes(
                List.of(),
                false,
                referenced == null ? null : target(referenced),
                ContentFileUtil.isDV(file)
                        ? new Slice(location, file.contentOffset(), file.contentSizeInBytes())
                        : null);
    }

    /** A delete may outlive its data file, which may have lain anywhere. Then it matches none of the table's. */
    private String target(String dataPath) {
        try {
            return io.locate(dataPath);
        } catch (TidemarkException elsewhere) {
            return dataPath;
        }
    }

    /** So that a partition's text stays the same when its column is widened. */
    private static @Nullable Object widened(@Nullable Object value) {
        return value instanceof Float narrow ? (Object) narrow.doubleValue() : value;
    }
}
