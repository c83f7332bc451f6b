package io.tidemark.engine.imports;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Values;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Looks for a duplicate record key in a first import that is small. A large one is left to its record-key index. */
public final class FirstImportKeys {
    private static final int MOST_FILES = 1024;
    private static final long MOST_ROWS = 2_000_000;
    private static final long MOST_FILE_BYTES = 256 << 20;
    private static final int PARALLEL_READS = 16;
    private static final int MOST_SUSPECTS = 64;

    /** Two rows of one key, and their files. */
    public record Duplicate(String key, String file, String otherFile) {
        public TidemarkException refuse(String remedy) {
            return ErrorCode.INVALID.error("Cannot import: the record key " + key + " has a duplicate, in " + file
                    + (file.equals(otherFile) ? "" : " and " + otherFile) + ". " + remedy);
        }

        public TidemarkException refuse() {
            return refuse("Give --upsert (over HTTP, \"upsert\": true) to keep only the last row of each key, in the"
                    + " order of the files' paths, or choose a key that tells the rows apart.");
        }
    }

    private record Row(int file, int position) {}

    private final Storage context;
    private final List<Column> key;
    private final List<ParquetSource> files;

    public FirstImportKeys(Storage context, Schema schema, List<ParquetSource> files) {
        this.context = context;
        this.key = schema.keyColumns();
        this.files = files;
    }

    public boolean areQuickToCheck() {
        return !key.isEmpty()
                && files.size() <= MOST_FILES
                && rows() <= MOST_ROWS
                && files.stream().mapToLong(ParquetSource::size).sum() <= MOST_FILE_BYTES;
    }

    /** @param deleted takes a file's place in the list and a row's position */
    public Optional<Duplicate> firstDuplicate(BiPredicate<Integer, Integer> deleted) {

        try {
            return HeapGate.during(
                    context.scheduler(),
                    (KeyDigest.BYTES + Long.BYTES) * rows(),
                    "the record keys of the import",
                    () -> search(context.scheduler().map(files, PARALLEL_READS, this::digestsOf), deleted));
        } catch (DamagedObjectException unreadable) {
            throw ErrorCode.INVALID.error(unreadable.getMessage(), unreadable);
        }
    }

    private long rows() {
        return files.stream().mapToLong(ParquetSource::rows).sum();
    }

    /** Two numbers for each row. */
    private long[] digestsOf(ParquetSource file) {
        long[] digests = new long[2 * file.rows()];
        int[] rowsRead = {0};
        context.parquet().open(file).readKeys(key, batch -> {
            batch.forEach(rowsRead[0], (position, bytes, start, end) -> {
                KeyDigest digest = KeyDigest.of(bytes, start, end);
                digests[2 * position] = digest.high();
                digests[2 * position + 1] = digest.low();
            });
            rowsRead[0] += batch.count();
        });
        return digests;
    }

    private Optional<Duplicate> search(List<long[]> digests, BiPredicate<Integer, Integer> deleted) {
        long[] sorted = new long[Math.toIntExact(rows())];
        int live = 0;
        for (int file = 0; file < files.size(); file++) {
            for (int position = 0; position < files.get(file).rows(); position++) {
                if (!deleted.test(file, position)) {
                    sorted[live++] = digests.get(file)[2 * position];
                }
            }
        }
        Arrays.sort(sorted, 0, live);
        // A few suspects are enough: among so few rows, half a digest all but never repeats by chance.
        Set<Long> suspects = IntStream.range(1, live)
                .filter(i -> sorted[i] == sorted[i - 1])
                .mapToObj(i -> sorted[i])
                .distinct()
                .limit(MOST_SUSPECTS)
                .collect(Collectors.toSet());
        Map<KeyDigest, Row> seen = new HashMap<>();
        for (int file = 0; file < files.size() && !suspects.isEmpty(); file++) {
            long[] ofFile = digests.get(file);
            for (int position = 0; position < files.get(file).rows(); position++) {
                if (suspects.contains(ofFile[2 * position]) && !deleted.test(file, position)) {
                    KeyDigest digest = new KeyDigest(ofFile[2 * position], ofFile[2 * position + 1]);
                    if (seen.putIfAbsent(digest, new Row(file, position)) instanceof Row first) {
                        return Optional.of(
                                describe(context, key, files.get(first.file), first.position, files.get(file)));
                    }
                }
            }
        }
        return Optional.empty();
    }

    static Duplicate describe(
            Storage context, List<Column> key, ParquetSource file, int position, ParquetSource other) {
        Object[] values =
                context.parquet().fetch(file, key, new int[] {position}).getFirst();
        String text = IntStream.range(0, values.length)
                .mapToObj(i -> Values.abbreviate(Values.text(key.get(i).type(), values[i])))
                .collect(Collectors.joining(", ", "(", ")"));
        return new Duplicate(text, file.location(), other.location());
    }
}
