package io.tidemark.iceberg.write;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.Lookahead;
import io.tidemark.engine.Storage;
import io.tidemark.engine.commit.OfferedKeys;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.RowScan;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Rank;
import io.tidemark.format.schema.RowSize;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.PositionDeletes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns the delete files of a streaming writer's commit into parts of deleted keys. Such a writer deletes earlier commits'
 * rows by their key, and this commit's by their position.
 */
final class KeyDeletes {
    private static final int PARALLEL_FILES = 4;
    private static final long MOST_HELD_BYTES = 64 << 20;
    private static final int BYTES_BESIDE_A_KEY = 200;

    private static final long LEAST_PART_BYTES = 2 << 20;
    private static final long MOST_PART_BYTES = Math.clamp(HeapGate.CAPACITY / 2, LEAST_PART_BYTES, 256 << 20);
    private static final long READ_BUFFER_BYTES = 32 << 20;

    /** A key is in its block, in the sealed key set and in the part's object, and a growing array may double it. */
    private static final int COPIES_OF_A_KEY = 4;

    @FunctionalInterface
    private interface KeyVisitor {
        /** Returns whether to go on. */
        boolean visit(ByteBuffer encoded, Written row);
    }

    /** @param rank the least, unless the table has {@code latest_by} */
    @SuppressWarnings("ArrayRecordComponent")
    private record Written(Object[] key, long rank, String file, int position, boolean deleted) {}

    /**
     * A key's deleted rows that no later row has superseded.
     *
     * @param rank their greatest
     * @param last the key's last row is among them
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Deleted(Object[] key, long rank, boolean last) {}

    /**
     * What the deletes by position come to.
     *
     * @param parts that go after the data files
     * @param dropped by data file, the rows that must be left out of it
     */
    record ByPosition(List<String> parts, Map<String, RoaringBitmap> dropped) {}

    /** The keys whose checksum leaves this remainder. */
    private record Share(int remainder, int shares) {
        private static final int MOST_SHARES = 1 << 12;

        boolean has(byte[] key) {
            CRC32C checksum = new CRC32C();
            checksum.update(key);
            return checksum.getValue() % shares == remainder;
        }

        Stream<Share> halves() {
            if (shares >= MOST_SHARES) {
                throw ErrorCode.TOO_LARGE.error(
                        "Cannot take a commit that deletes so many of its own rows. Make checkpoints more often.");
            }
            return Stream.of(new Share(remainder, 2 * shares), new Share(remainder + shares, 2 * shares));
        }
    }

    private final Storage context;
    private final ParquetFiles parquet;
    private final TableSpec table;
    private final ClientFiles files;
    private final boolean declaredUpserts;
    private final List<Column> keyColumns;

    private final Map<ByteBuffer, Deleted> unsuperseded = new HashMap<>();
    private final Map<String, RoaringBitmap> dropped = new HashMap<>();
    private long heldBytes;

    /** @param declaredUpserts the client has said that each of its rows is an upsert */
    KeyDeletes(Storage context, TableSpec table, ClientFiles files, boolean declaredUpserts) {
        this.context = context;
        this.parquet = context.parquet();
        this.table = table;
        this.files = files;
        this.declaredUpserts = declaredUpserts;
        this.keyColumns = table.schema().keyColumns();
    }

    /** The parts that go before the data files: equality deletes spare the rows of their own commit. */
    List<String> before() {
        return context
                .scheduler()
                .map(ofKind(FileContent.EQUALITY_DELETES), PARALLEL_FILES, file -> {
                    ParquetSource keys = keysIn(file);
                    // Only a guess, so that small files need no turn. Keys that take more make more parts.
                    long partBytes = Math.clamp(
                            COPIES_OF_A_KEY * keys.size() + (long) BYTES_BESIDE_A_KEY * keys.rows(),
                            LEAST_PART_BYTES,
                            MOST_PART_BYTES);
                    return HeapGate.during(
                            context.scheduler(),
                            partBytes + Math.min(keys.size(), READ_BUFFER_BYTES),
                            "the deleted keys of " + file.location(),
                            () -> write(parquet.open(keys).rows(keyColumns), partBytes));
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private ParquetSource keysIn(DeleteFile file) {
        if (!Set.copyOf(file.equalityFieldIds())
                .equals(Set.copyOf(table.schema().key()))) {
            throw Updates.refuse(
                    "delete by other columns than the key's",
                    "make the writer's equality fields "
                            + keyColumns.stream().map(Column::name).toList());
        }
        return parquet.inspect(
                files.io().locate(file.location()),
                new Schema(keyColumns, table.schema().key()),
                Binding.BY_FIELD_ID);
    }

    /** Whether {@link #after} may drop rows, so that the files cannot be copied beside it. */
    boolean mayDropRows() {
        return table.schema().ranked()
                && !declaredUpserts
                && !ofKind(FileContent.POSITION_DELETES).isEmpty();
    }

    /**
     * Most deleted rows are superseded by a later row of their key anyway. The others' key is deleted if no row follows, and
     * they are dropped if only older ones do. Of each key at most one row may be left, unless {@code latest_by} chooses among them.
     */
    ByPosition after(List<ParquetSource> data) {
        Map<String, RoaringBitmap> positions = deletedPositions();
        if (!table.schema().ranked()) {
            new OfferedKeys(context, keyColumns, data).requireDistinct(positions);
        }
        return new ByPosition(positions.isEmpty() ? List.of() : after(data, positions, new Share(0, 1)), dropped);
    }

    /** A share whose keys do not fit is halved, and the files are read again for each half. */
    private List<String> after(List<ParquetSource> data, Map<String, RoaringBitmap> positions, Share share) {
        unsuperseded.clear();
        heldBytes = 0;
        if (!forEachKey(data, positions, share, this::follow)) {
            return share.halves()
                    .flatMap(half -> after(data, positions, half).stream())
                    .toList();
        }
        spareUpserts();
        if (unsuperseded.isEmpty()) {
            return List.of();
        }
        forEachKey(data, positions, share, (encoded, row) -> {
            if (unsuperseded.get(encoded) instanceof Deleted earlier) {
                if (earlier.last && !row.deleted) {
                    throw Updates.refuse(
                            "delete a key's last row and keep an earlier one", "the last row of a key wins");
                }
                if (!earlier.last && row.deleted) {
                    dropped.computeIfAbsent(row.file, _ -> new RoaringBitmap()).add(row.position);
                }
            }
            return true;
        });
        Iterator<Object[]> gone = unsuperseded.values().stream()
                .filter(Deleted::last)
                .map(Deleted::key)
                .iterator();
        return gone.hasNext() ? write(gone, MOST_PART_BYTES) : List.of();
    }

    private boolean follow(ByteBuffer encoded, Written row) {
        long bytes = BYTES_BESIDE_A_KEY + 2L * encoded.remaining();
        long rank = row.rank;
        if (unsuperseded.remove(encoded) instanceof Deleted earlier) {
            heldBytes -= bytes;
            rank = Math.max(rank, earlier.rank);
        }
        if (row.deleted || rank > row.rank) {
            unsuperseded.put(encoded, new Deleted(row.key, rank, row.deleted));
            heldBytes += bytes;
        }
        return heldBytes <= MOST_HELD_BYTES;
    }

    /**
     * An upsert deletes its key by equality, or by position if the commit already has a row of it. So after one equality delete
     * the older row is a late upsert, and the newer stays. A second one shows a real delete, but not where it came.
     * A declared upsert needs no equality delete. One that holds whole rows is from a writer that is not in upsert mode, whose
     * delete by position may be a real one.
     */
    private void spareUpserts() {
        if (unsuperseded.values().stream().allMatch(Deleted::last)) {
            return;
        }
        KeyEncoder encoder = new KeyEncoder(keyColumns);
        Set<ByteBuffer> upserted = new HashSet<>();
        for (DeleteFile file : ofKind(FileContent.EQUALITY_DELETES)) {
            ParquetSource keys = keysIn(file);
            boolean ofUpserts =
                    declaredUpserts || parquet.fieldsOf(keys.location()).size() == keyColumns.size();
            String advice = ofUpserts
                    ? "If Flink's input has no such delete, set table.exec.sink.upsert-materialize to NONE"
                    : "If the job only has late updates, restore it with the catalog option warehouse=upserts";
            parquet.open(keys).rows(keyColumns).forEachRemaining(key -> {
                ByteBuffer encoded = ByteBuffer.wrap(encoder.encode(key));
                if (unsuperseded.get(encoded) instanceof Deleted earlier
                        && !earlier.last
                        && !(ofUpserts && upserted.add(encoded))) {
                    throw Updates.refuse(
                            "tell whether the newest row of the key " + OfferedKeys.describe(keyColumns, key)
                                    + " was deleted, or only followed by an older one",
                            "under latest_by, commit a key's delete before an older row of it, or give that row a greater '"
                                    + table.schema().rankColumn().name()
                                    + "'. " + advice);
                }
            });
        }
        unsuperseded.keySet().removeAll(upserted);
        unsuperseded.values().removeIf(earlier -> declaredUpserts && !earlier.last);
    }

    private Map<String, RoaringBitmap> deletedPositions() {
        Set<String> own = Set.copyOf(files.data());
        Map<String, RoaringBitmap> positions = new HashMap<>();
        for (DeleteFile file : ofKind(FileContent.POSITION_DELETES)) {
            Json.read("delete file", () -> PositionDeletes.read(file, files.io(), parquet))
                    .forEach((path, deleted) -> positions.merge(
                            files.locationOf(path)
                                    .filter(own::contains)
                                    .orElseThrow(() -> Updates.refuse(
                                            "delete an earlier commit's rows by position", Append.ONLY_APPENDS)),
                            deleted,
                            (first, second) -> RoaringBitmap.or(first, second)));
        }
        return positions;
    }

    /** Returns whether the visitor saw them all. */
    private boolean forEachKey(
            List<ParquetSource> data, Map<String, RoaringBitmap> positions, Share share, KeyVisitor visitor) {
        Schema schema = table.schema();
        KeyEncoder encoder = new KeyEncoder(keyColumns);
        for (ParquetSource file : data) {
            RoaringBitmap deleted = positions.getOrDefault(file.location(), new RoaringBitmap());
            try (RowScan rows =
                    parquet.open(file).rows(PartKind.deletesOf(schema).columns(schema))) {
                for (int position = 0; rows.hasNext(); position++) {
                    Object[] values = rows.next();
                    Object[] key = Arrays.copyOf(values, keyColumns.size());
                    long rank = schema.ranked() ? Rank.of(schema.rankColumn(), values[key.length]) : Rank.LEAST;
                    Written row = new Written(key, rank, file.location(), position, deleted.contains(position));
                    byte[] encoded = encoder.encode(key);
                    if (share.has(encoded) && !visitor.visit(ByteBuffer.wrap(encoded), row)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private List<DeleteFile> ofKind(FileContent kind) {
        return files.deletes().stream().filter(file -> file.content() == kind).toList();
    }

    /** Unlike an upload, the keys may be any number, since an Iceberg writer cannot be told to split its files. */
    private List<String> write(Iterator<Object[]> keys, long partBytes) {
        PartWriter writer = new PartWriter(context.store(), context.scheduler());
        List<String> parts = new ArrayList<>();
        do {
            parts.add(writer.write(table, PartKind.DELETES, nextPart(keys, partBytes)));
        } while (keys.hasNext());
        return parts;
    }

    private static Iterator<Object[]> nextPart(Iterator<Object[]> keys, long partBytes) {
        return new Lookahead<>() {
            private long bytes;

            @Override
            protected Object @Nullable [] read() {
                if (bytes >= partBytes || !keys.hasNext()) {
                    return null;
                }
                Object[] key = keys.next();
                bytes += COPIES_OF_A_KEY * RowSize.of(key);
                return key;
            }
        };
    }
}
