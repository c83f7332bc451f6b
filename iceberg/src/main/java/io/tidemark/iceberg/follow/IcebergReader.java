package io.tidemark.iceberg.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.Census;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.PositionDeletes;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads a source's manifests and delete files with Iceberg's readers. */
record IcebergReader(Manifests manifests, ObjectStore store, Scheduler scheduler, ReadCache cache)
        implements SourceReader {
    /** A length and a magic number. */
    private static final int VECTOR_HEADER_BYTES = 8;

    private static final long LISTED_TWICE = -1;

    @Override
    public Optional<Difference> changes(SourceSnapshot from, SourceSnapshot to, int most) {
        return new ManifestChanges(manifests, scheduler, cache).between(from, to, most);
    }

    @Override
    public List<SourcePart> parts(String listing) {
        List<SourcePart> parts = manifests.of(listing);
        new ErasedPartitions(manifests, scheduler, cache).refuse(parts);
        return parts;
    }

    @Override
    public List<SourcePart> divide(SourcePart part, int pieces) {
        return ManifestSlice.divide(part, pieces, store, manifests.io().locate(part.path()));
    }

    @Override
    public List<SourceFile> files(SourcePart part, Predicate<SourceFile> goesOn) {
        List<SourceFile> files = new ArrayList<>();
        Manifests from = part.range() instanceof SourcePart.Range range
                ? new Manifests(
                        manifests.layout(),
                        new StoreFileIO(new ManifestSlice(store, part.size(), range), manifests.io()::locate))
                : manifests;
        from.read(part, entry -> files.add(manifests.describe(entry)) && goesOn.test(files.getLast()));
        return files;
    }

    /** An entry keeps the number of its commit through merges of manifests, though its rows may have an earlier one. */
    @Override
    public Map<String, Long> addedAfter(long sequence, String listing) {
        List<SourcePart> later = manifests.cached(listing, cache).stream()
                .filter(manifest -> !manifest.deletes() && manifest.sequence() > sequence)
                .toList();
        Map<String, Long> commits = new ConcurrentHashMap<>();
        if (later.stream().mapToLong(SourcePart::files).sum() <= ManifestChanges.MOST_ENTRIES_TO_READ) {
            scheduler.map(later, ManifestChanges.PARALLEL_READS, manifest -> {
                manifests.read(manifest, entry -> {
                    if (entry.fileSequenceNumber() instanceof Long commit && commit > sequence) {
                        commits.merge(manifests.io().locate(entry.location()), commit, (_, _) -> LISTED_TWICE);
                    }
                    return true;
                });
                return manifest;
            });
        }
        commits.values().removeIf(commit -> commit == LISTED_TWICE);
        return commits;
    }

    @Override
    public Census census(String listing, int share, int shares) {
        if (!manifests.layout().dropped().isEmpty()) {
            new ErasedPartitions(manifests, scheduler, cache).refuse(manifests.of(listing));
        }
        return listing.isEmpty()
                ? new Census(List.of(), List.of(), _ -> List.of())
                : Json.read(
                        "manifests of the source",
                        () -> new IcebergCensus(manifests, scheduler)
                                .take(SnapshotParser.fromJson(listing), share, shares));
    }

    /** Equality deletes spare the rows of their own commit, and position deletes do not. */
    @Override
    public boolean applies(SourceFile deletes, String dataLocation, Provenance data) {
        boolean samePartition = deletes.provenance().partition().equals(data.partition());
        long sequence = deletes.provenance().sequence();
        if (!deletes.deletesByPosition()) {
            return data.sequence() < sequence && (samePartition || deletes.deletesEverywhere());
        }
        return (deletes.referenced() instanceof String name ? name.equals(data.nameOf(dataLocation)) : samePartition)
                && DeleteScopes.reaches(deletes.location(), sequence, data.sequence());
    }

    @Override
    public ParquetSource inspect(SourceFile file, Schema schema) {
        ParquetSource source =
                parquet().inspectFooter(file.location(), schema, new FileBinding(file, manifests.layout())::of);
        if (!file.holdsRows()) {
            // Iceberg's readers tell a null struct from a null in it, and -0.0 from 0.0. Keys do neither.
            // Whether they apply a NaN depends on the bounds of the other values in the two files.
            refuseDeletesBy("a null in a struct", source, schema, column -> column.path() != null, Objects::isNull);
            refuseDeletesBy(
                    "a floating-point zero or NaN",
                    source,
                    schema,
                    column -> column.type() == Type.Primitive.FLOAT || column.type() == Type.Primitive.DOUBLE,
                    value -> value instanceof Number number
                            && (number.doubleValue() == 0 || Double.isNaN(number.doubleValue())));
        }
        return source;
    }

    private void refuseDeletesBy(
            String what,
            ParquetSource deletes,
            Schema schema,
            Predicate<Column> concerned,
            Predicate<@Nullable Object> unclear) {
        List<Column> columns = schema.columns().stream().filter(concerned).toList();
        if (!columns.isEmpty()) {
            parquet().open(deletes).rows(columns).forEachRemaining(key -> {
                if (Arrays.stream(key).anyMatch(unclear)) {
                    throw ErrorCode.INVALID.error("Cannot apply " + deletes.location() + ": it deletes by " + what
                            + ". Rewrite the data files that it applies to.");
                }
            });
        }
    }

    @Override
    public Map<String, RoaringBitmap> positions(SourceFile file) {
        SourceFile.Deletes deletes = Objects.requireNonNull(file.deletes());
        return Json.read("delete file " + file.location(), () -> {
            if (deletes.blob() instanceof Slice blob) {
                String referenced = Objects.requireNonNull(deletes.referenced());
                return Map.of(referenced, vector(blob, referenced));
            }
            Map<String, RoaringBitmap> byName = new HashMap<>();
            long size = store.stat(file.location())
                    .orElseThrow(() -> new MissingObjectException(file.location()))
                    .size();
            DeleteFile entry =
                    entry(file.location(), FileFormat.PARQUET, size, 0).build();
            // These locations have passed the guard already.
            PositionDeletes.read(entry, new StoreFileIO(store, UnaryOperator.identity()), parquet())
                    .forEach((path, positions) -> byName.merge(
                            manifests.nameOf(path), positions, (one, other) -> RoaringBitmap.or(one, other)));
            return byName;
        });
    }

    @Override
    public List<Column> columns(List<Integer> ids) {
        return ids.stream().map(manifests.layout()::flatColumn).toList();
    }

    /** Iceberg's reader checks the sum, but also holds the vector to a count, so it is given the vector's own. */
    private RoaringBitmap vector(Slice blob, String referenced) {
        byte[] bytes = store.read(blob);
        Roaring64NavigableMap counted = new Roaring64NavigableMap();
        try {
            counted.deserializePortable(
                    new DataInputStream(new ByteArrayInputStream(bytes, VECTOR_HEADER_BYTES, bytes.length)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        DeleteFile entry = entry(
                        blob.location(), FileFormat.PUFFIN, blob.offset() + blob.length(), counted.getLongCardinality())
                .withContentOffset(blob.offset())
                .withContentSizeInBytes(blob.length())
                .withReferencedDataFile(referenced)
                .build();
        RoaringBitmap positions = new RoaringBitmap();
        PositionDeleteIndex.deserialize(bytes, entry).forEach(position -> positions.add(Math.toIntExact(position)));
        return positions;
    }

    private static FileMetadata.Builder entry(String location, FileFormat format, long size, long rows) {
        return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .ofPositionDeletes()
                .withPath(location)
                .withFormat(format)
                .withFileSizeInBytes(size)
                .withRecordCount(rows);
    }

    private ParquetFiles parquet() {
        return new ParquetFiles(store, scheduler, cache);
    }
}
