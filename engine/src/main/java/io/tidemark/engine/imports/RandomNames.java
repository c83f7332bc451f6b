package io.tidemark.engine.imports;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.Storage;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.imports.FirstImportKeys.Duplicate;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Refuses files that share a key if UUIDs decide the order of their paths, since chance would pick the row that stays. */
record RandomNames(Storage context, Schema schema) {
    private static final long ROWS_PER_PASS = 4_000_000;
    /** A digest is held as it is read, in its rival's array and among those of all. */
    private static final long BYTES_PER_ROW = 3 * Long.BYTES;

    private static final int PARALLEL_READS = 16;
    private static final Pattern RANDOM = Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}[^/]*");

    void requireNoSharedKey(List<ParquetSource> files) {
        Commit.requireFewEnoughToUpsert(files);
        // By what their paths share, the rivals: each a file, or a folder with its files.
        Map<String, Map<String, List<ParquetSource>>> groups = new TreeMap<>();
        for (ParquetSource file : files) {
            String path = file.location();
            RANDOM.matcher(path).results().forEach(name -> {
                // What precedes the UUID in a file's name is mostly a task's number, and in a folder's a time.
                int shared = name.end() == path.length() ? path.lastIndexOf('/') + 1 : name.start();
                groups.computeIfAbsent(path.substring(0, shared), _ -> new TreeMap<>())
                        .computeIfAbsent(path.substring(shared, name.end()), _ -> new ArrayList<>())
                        .add(file);
            });
        }
        try {
            groups.values().stream()
                    .filter(rivals -> rivals.size() > 1)
                    .forEach(rivals -> compare(List.copyOf(rivals.values())));
        } catch (DamagedObjectException unreadable) {
            throw ErrorCode.INVALID.error(unreadable.getMessage(), unreadable);
        }
    }

    /** Each pass reads all keys and keeps its share of them, so that the memory does not grow with the files. */
    private void compare(List<List<ParquetSource>> rivals) {
        long rows = rivals.stream()
                .flatMap(List::stream)
                .mapToLong(ParquetSource::rows)
                .sum();
        long passes = Math.ceilDiv(rows, ROWS_PER_PASS);
        LongStream.range(0, passes)
                .mapToObj(pass -> HeapGate.during(
                        context.scheduler(),
                        BYTES_PER_ROW * (rows / passes),
                        "the record keys of the import",
                        () -> search(rivals, digest -> Math.floorMod(digest, passes) == pass)))
                .forEach(found -> found.ifPresent(duplicate -> {
                    throw duplicate.refuse(
                            "Their names do not say which is later. Import the older one by itself first,"
                                    + " or give --upsert to go by their paths all the same.");
                }));
    }

    private Optional<Duplicate> search(List<List<ParquetSource>> rivals, LongPredicate share) {
        long[] all = context.scheduler().map(rivals, PARALLEL_READS, rival -> distinctDigests(rival, share)).stream()
                .flatMapToLong(Arrays::stream)
                .toArray();
        Arrays.sort(all);
        return IntStream.range(1, all.length)
                .filter(i -> all[i] == all[i - 1])
                .mapToObj(i -> confirm(rivals, all[i]))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private long[] distinctDigests(List<ParquetSource> files, LongPredicate share) {
        LongStream.Builder digests = LongStream.builder();
        files.forEach(file -> forEachKey(file, (digest, _) -> {
            if (share.test(digest.high())) {
                digests.add(digest.high());
            }
        }));
        long[] sorted = digests.build().toArray();
        Arrays.sort(sorted);
        return IntStream.range(0, sorted.length)
                .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
                .mapToLong(i -> sorted[i])
                .toArray();
    }

    /** Empty if only these halves of the digests are equal. */
    private Optional<Duplicate> confirm(List<List<ParquetSource>> rivals, long half) {
        Map<KeyDigest, ParquetSource> earlier = new HashMap<>();
        for (List<ParquetSource> rival : rivals) {
            Map<KeyDigest, ParquetSource> own = new HashMap<>();
            for (ParquetSource file : rival) {
                Map<KeyDigest, Integer> positions = new HashMap<>();
                forEachKey(file, (digest, position) -> {
                    if (digest.high() == half) {
                        positions.put(digest, position);
                    }
                });
                for (Map.Entry<KeyDigest, Integer> row : positions.entrySet()) {
                    if (earlier.get(row.getKey()) instanceof ParquetSource other) {
                        return Optional.of(
                                FirstImportKeys.describe(context, schema.keyColumns(), file, row.getValue(), other));
                    }
                    own.put(row.getKey(), file);
                }
            }
            earlier.putAll(own);
        }
        return Optional.empty();
    }

    private void forEachKey(ParquetSource file, ObjIntConsumer<KeyDigest> rows) {
        context.scheduler().betweenSteps();
        int[] read = {0};
        context.parquet().open(file).readKeys(schema.keyColumns(), batch -> {
            batch.forEach(
                    read[0], (position, bytes, start, end) -> rows.accept(KeyDigest.of(bytes, start, end), position));
            read[0] += batch.count();
        });
    }
}
