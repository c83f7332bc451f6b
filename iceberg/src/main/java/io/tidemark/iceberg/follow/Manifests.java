package io.tidemark.iceberg.follow;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Origin;
import io.tidemark.core.ReadCache;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.format.key.KeyHash;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Provenance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/** Reads a source's lists of manifests, and their entries. The counts in a list only spread the work. */
record Manifests(SourceLayout layout, StoreFileIO io) {
    static final int BYTES_IN_HEAP = 600;

    /** Statistics are most of a manifest, and of no use here. */
    static final List<String> DATA_FIELDS = List.of(
            "content", "file_path", "file_format", "partition", "record_count", "file_size_in_bytes", "key_metadata");

    /** So that a large manifest is much work, whatever its list says. */
    private static final int BYTES_PER_ENTRY = 400;

    /** Its entries may inherit their sequence number, so the path alone does not say what a manifest holds. */
    record Key(String path, long sequence) implements Origin {
        static Key of(SourcePart manifest) {
            return new Key(manifest.path(), manifest.sequence());
        }
    }

    private record Listing(String text) implements Origin {}

    private record ListKey(Listing origin) implements CacheKey {}

    /** Like Iceberg's planner, it takes a manifest once however often it is listed. */
    List<SourcePart> of(String listing) {
        return listing.isEmpty()
                ? List.of()
                : Json.read(
                        "manifest list of the source",
                        () -> SnapshotParser.fromJson(listing).allManifests(io).stream()
                                .distinct()
                                .map(Manifests::describe)
                                .toList());
    }

    List<SourcePart> cached(String listing, ReadCache cache) {
        return cache.get(
                new ListKey(new Listing(listing)), () -> of(listing), list -> (long) list.size() * BYTES_IN_HEAP);
    }

    /** Visits the live entries, for as long as the visitor returns true. */
    void read(SourcePart manifest, Predicate<ContentFile<?>> visitor) {
        Json.read("manifest " + manifest.path(), () -> {
            try (ManifestReader<? extends ContentFile<?>> reader = manifest.deletes()
                    ? ManifestFiles.readDeleteManifest(new ListedManifest(manifest), io, layout.specs())
                    : ManifestFiles.read(new ListedManifest(manifest), io, layout.specs())
                            .select(DATA_FIELDS)) {
                for (ContentFile<?> entry : reader) {
                    if (!visitor.test(entry)) {
                        return false;
                    }
                }
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    SourceFile describe(ContentFile<?> file) {
        boolean vector = file.format() == FileFormat.PUFFIN && file.content() == FileContent.POSITION_DELETES;
        boolean encrypted = file.keyMetadata() != null && file.keyMetadata().hasRemaining();
        if ((file.format() != FileFormat.PARQUET && !vector) || encrypted) {
            throw ErrorCode.INVALID.error("Cannot read " + file.location() + ": it is "
                    + (encrypted ? "encrypted" : file.format())
                    + ". Only plain Parquet can be followed, so rewrite such files.");
        }
        PartitionSpec spec = specOf(file);
        Map<Integer, String> values = new TreeMap<>();
        for (int i = 0; i < spec.fields().size(); i++) {
            PartitionField field = spec.fields().get(i);
            if (field.transform().isIdentity() && valueOf(file, i) instanceof String text) {
                values.put(field.sourceId(), text);
            }
        }
        String location = io.locate(file.location());
        return new SourceFile(
                location,
                file.fileSizeInBytes(),
                file.recordCount(),
                new Provenance(sequenceOf(file), partitionOf(file), spelling(file.location(), location)),
                values,
                file instanceof DeleteFile deletes ? describe(deletes, location, spec) : null);
    }

    static long sequenceOf(ContentFile<?> file) {
        return Objects.requireNonNullElse(file.dataSequenceNumber(), 0L);
    }

    String partitionOf(ContentFile<?> file) {
        return partitionOf(file, specOf(file));
    }

    static String partitionOf(ContentFile<?> file, PartitionSpec spec) {
        StringBuilder partition = new StringBuilder().append(file.specId());
        int fields = spec.fields().size();
        for (int i = 0; i < fields; i++) {
            partition.append(valueOf(file, i) instanceof String text ? "/" + text.length() + ":" + text : "/");
        }
        return partition.toString();
    }

    /** A delete may outlive its data file, which may have lain anywhere. Then it matches none of the table's. */
    String nameOf(String dataPath) {
        try {
            String location = io.locate(dataPath);
            return Provenance.nameOf(location, spelling(dataPath, location));
        } catch (TidemarkException elsewhere) {
            return dataPath;
        }
    }

    static long spellingOf(String path, String location) {
        return path.equals(location) ? 0 : KeyHash.of(path.getBytes(StandardCharsets.UTF_8)) | 1;
    }

    private long spelling(String path, String location) {
        return layout.spelled() ? spellingOf(path, location) : 0;
    }

    private PartitionSpec specOf(ContentFile<?> file) {
        return Objects.requireNonNull(layout.specs().get(file.specId()));
    }

    private static @Nullable String valueOf(ContentFile<?> file, int field) {
        return switch (file.partition().get(field, Object.class)) {
            case null -> null;
            case ByteBuffer bytes -> HexFormat.of().formatHex(org.apache.iceberg.util.ByteBuffers.toByteArray(bytes));
            // So that a partition's text stays the same when its column is widened.
            case Float narrow -> String.valueOf(narrow.doubleValue());
            case Object value -> String.valueOf(value);
        };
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
                referenced == null ? null : nameOf(referenced),
                ContentFileUtil.isDV(file)
                        ? new Slice(location, file.contentOffset(), file.contentSizeInBytes())
                        : null);
    }

    private static SourcePart describe(ManifestFile manifest) {
        long counted = (long) Objects.requireNonNullElse(manifest.addedFilesCount(), 0)
                + Objects.requireNonNullElse(manifest.existingFilesCount(), 0);
        return new SourcePart(
                manifest.path(),
                manifest.sequenceNumber(),
                manifest.content() == ManifestContent.DELETES,
                Math.clamp(Math.max(counted, manifest.length() / BYTES_PER_ENTRY), 1, Integer.MAX_VALUE),
                manifest.partitionSpecId(),
                Objects.requireNonNullElse(manifest.snapshotId(), 0L),
                manifest.length());
    }
}
