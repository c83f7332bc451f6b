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
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.PositionDeletes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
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
        boolean visit(ByteBuffer encoded, Object[] key, boolean deleted);
    }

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
    private final List<Column> keyColumns;

    private final Map<ByteBuffer, Object[]> endingDeleted = new HashMap<>();
    private long heldBytes;

    KeyDeletes(Storage context, TableSpec table, ClientFiles files) {
        this.context = context;
        this.parquet = context.parquet();
        this.table = table;
        this.files = files;
        this.keyColumns = table.schema().keyColumns();
    }

    /** The parts that go before the data files: equality deletes spare the rows of their own commit. */
    List<String> before() {
        return context
                .scheduler()
                .map(ofKind(FileContent.EQUALITY_DELETES), PARALLEL_FILES, file -> {
                    if (!Set.copyOf(file.equalityFieldIds())
                            .equals(Set.copyOf(table.schema().key()))) {
                        throw Updates.refuse(
                                "delete by other columns than the key's",
                                "make the writer's equality fields "
                                        + keyColumns.stream().map(Column::name).toList());
                    }
                    ParquetSource keys = parquet.inspect(
                            files.io().locate(file.location()), new Schema(keyColumns, List.of()), Binding.BY_FIELD_ID);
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

    /**
     * The parts that go after the data files. A deleted row whose key comes again is superseded anyway, so they hold
     * only the keys whose last row is deleted. Of each key at most one row may be left, unless {@code latest_by} chooses among them.
     */
    List<String> after(List<ParquetSource> data) {
        Map<String, RoaringBitmap> positions = deletedPositions();
        if (!table.schema().ranked()) {
            new OfferedKeys(context, keyColumns, data).requireDistinct(positions);
        }
        return positions.isEmpty() ? List.of() : after(data, positions, new Share(0, 1));
    }

    /** A share whose keys do not fit is halved, and the files are read again for each half. */
    private List<String> after(List<ParquetSource> data, Map<String, RoaringBitmap> positions, Share share) {
        endingDeleted.clear();
        heldBytes = 0;
        if (!forEachKey(data, positions, share, this::follow)) {
            return share.halves()
                    .flatMap(half -> after(data, positions, half).stream())
                    .toList();
        }
        if (endingDeleted.isEmpty()) {
            return List.of();
        }
        forEachKey(data, positions, share, (encoded, _, deleted) -> {
            if (!deleted && endingDeleted.containsKey(encoded)) {
                throw Updates.refuse("delete a key's last row and keep an earlier one", "the last row of a key wins");
            }
            return true;
        });
        return write(endingDeleted.values().iterator(), MOST_PART_BYTES);
    }

    private boolean follow(ByteBuffer encoded, Object[] key, boolean deleted) {
        long bytes = BYTES_BESIDE_A_KEY + 2L * encoded.remaining();
        if (endingDeleted.remove(encoded) != null) {
            heldBytes -= bytes;
        }
        if (deleted) {
            endingDeleted.put(encoded, key);
            heldBytes += bytes;
        }
        return heldBytes <= MOST_HELD_BYTES;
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
        KeyEncoder encoder = new KeyEncoder(keyColumns);
        for (ParquetSource file : data) {
            RoaringBitmap deleted = positions.getOrDefault(file.location(), new RoaringBitmap());
            Iterator<Object[]> keys = parquet.open(file).rows(keyColumns);
            for (int position = 0; keys.hasNext(); position++) {
                Object[] key = keys.next();
                byte[] encoded = encoder.encode(key);
                if (share.has(encoded) && !visitor.visit(ByteBuffer.wrap(encoded), key, deleted.contains(position))) {
                    return false;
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
