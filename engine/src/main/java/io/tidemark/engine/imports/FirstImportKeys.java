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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.regex.Pattern;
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

    private static final Pattern RANDOM_NAME =
            Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}[^/]*$");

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
        return withDigests(digests -> search(digests, deleted));
    }

    private Optional<Duplicate> withDigests(Function<List<long[]>, Optional<Duplicate>> search) {
        try {
            return HeapGate.during(
                    context.scheduler(),
                    (KeyDigest.BYTES + Long.BYTES) * rows(),
                    "the record keys of the import",
                    () -> search.apply(context.scheduler().map(files, PARALLEL_READS, this::digestsOf)));
        } catch (DamagedObjectException unreadable) {
            throw ErrorCode.INVALID.error(unreadable.getMessage(), unreadable);
        }
    }

    /** Refuses files of one folder that share a key if their names are random, since chance would pick the row that stays. */
    static void requireAnOrder(Storage context, Schema schema, List<ParquetSource> files) {
        files.stream()
                .filter(file -> RANDOM_NAME.matcher(file.location()).find())
                .collect(Collectors.groupingBy(
                        file -> file.location().substring(0, file.location().lastIndexOf('/')),
                        TreeMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .map(neighbours -> new FirstImportKeys(context, schema, neighbours))
                .filter(keys -> keys.files.size() > 1 && keys.areQuickToCheck())
                .flatMap(keys -> keys.withDigests(keys::searchAcrossFiles).stream())
                .findFirst()
                .ifPresent(duplicate -> {
                    throw duplicate.refuse(
                            "Their names do not say which is later. Import the older one by itself first,"
                                    + " or give --upsert to go by their paths all the same.");
                });
    }

    /** Only the first row of each key in a file takes part. */
    private Optional<Duplicate> searchAcrossFiles(List<long[]> digests) {
        List<BitSet> repeats = new ArrayList<>();
        for (long[] ofFile : digests) {
            long[] sorted = IntStream.range(0, ofFile.length / 2)
                    .mapToLong(row -> ofFile[2 * row])
                    .sorted()
                    .toArray();
            BitSet seen = new BitSet();
            BitSet repeated = new BitSet();
            for (int row = 0; row < sorted.length; row++) {
                int place = Arrays.binarySearch(sorted, ofFile[2 * row]);
                repeated.set(row, seen.get(place));
                seen.set(place);
            }
            repeats.add(repeated);
        }
        return search(digests, (file, row) -> repeats.get(file).get(row));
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
                        return Optional.of(describe(first, files.get(file)));
                    }
                }
            }
        }
        return Optional.empty();
    }

    private Duplicate describe(Row first, ParquetSource other) {
        ParquetSource file = files.get(first.file);
        Object[] values =
                context.parquet().fetch(file, key, new int[] {first.position}).getFirst();
        String text = IntStream.range(0, values.length)
                .mapToObj(i -> Values.abbreviate(Values.text(key.get(i).type(), values[i])))
                .collect(Collectors.joining(", ", "(", ")"));
        return new Duplicate(text, file.location(), other.location());
    }
}
