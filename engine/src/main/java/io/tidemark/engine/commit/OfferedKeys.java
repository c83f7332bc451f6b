package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.Storage;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The record keys of files that a writer offers. Only their hashes are held, and only as many at a time as fit, so the keys
 * themselves are read again where a hash matches.
 */
public record OfferedKeys(Storage node, List<Column> key, List<ParquetSource> files) {
    private static final int PARALLEL_FILES = 8;
    /** A hash is held twice while they are gathered. */
    private static final int BYTES_PER_KEY = 2 * Long.BYTES;

    private static final long MOST_HELD_KEYS = Math.max(1 << 20, HeapGate.CAPACITY / BYTES_PER_KEY);
    private static final int SUSPECTS_PER_PASS = 1024;

    /**
     * Nothing orders the rows of an Iceberg commit, so which of a key's rows stays would be chance.
     *
     * @param deleted by location, the positions that the commit itself deletes
     */
    public void requireDistinct(Map<String, RoaringBitmap> deleted) {
        inShares(deleted, hashes -> {
            long[] suspects = IntStream.range(1, hashes.length)
                    .filter(i -> hashes[i] == hashes[i - 1] && (i == 1 || hashes[i] != hashes[i - 2]))
                    .mapToLong(i -> hashes[i])
                    .toArray();
            for (int from = 0; from < suspects.length; from += SUSPECTS_PER_PASS) {
                long[] some = Arrays.copyOfRange(suspects, from, Math.min(suspects.length, from + SUSPECTS_PER_PASS));
                Set<ByteBuffer> seen = new HashSet<>();
                find(deleted, hash -> Arrays.binarySearch(some, hash) >= 0, encoded -> !seen.add(encoded))
                        .ifPresent(twice -> {
                            throw ErrorCode.INVALID.error("Cannot commit the append: it has the key " + describe(twice)
                                    + " more than once, and nothing says which row is the latest. Keep one row for each"
                                    + " key, such as by row_number(). Nothing was changed.");
                        });
            }
        });
    }

    long rows() {
        return files.stream().mapToLong(ParquetSource::rows).sum();
    }

    /** Gives the sorted hashes of one share of the keys after another. Equal keys are in one share. */
    void inShares(Map<String, RoaringBitmap> skipped, Consumer<long[]> use) {
        long shares = Math.ceilDiv(rows(), MOST_HELD_KEYS);
        LongStream.range(0, shares)
                .forEach(share -> HeapGate.during(
                        node.scheduler(), BYTES_PER_KEY * (rows() / shares), "the keys of an append", () -> {
                            use.accept(sortedHashes(skipped, hash -> hash % shares == share));
                            return share;
                        }));
    }

    void forEach(Consumer<Object[]> keys) {
        files.forEach(file -> node.parquet().open(file).rows(key).forEachRemaining(keys));
    }

    /** One of these keys that the files have too. */
    Optional<Object[]> anyOf(List<Object[]> others) {
        KeyEncoder encoder = new KeyEncoder(key);
        Set<ByteBuffer> encoded = new HashSet<>();
        others.forEach(other -> encoded.add(ByteBuffer.wrap(encoder.encode(other))));
        return find(Map.of(), _ -> true, encoded::contains);
    }

    Object[] withHash(long wanted) {
        return find(Map.of(), hash -> hash == wanted, _ -> true).orElseThrow();
    }

    String describe(Object[] values) {
        return describe(key, values);
    }

    public static String describe(List<Column> key, Object[] values) {
        return IntStream.range(0, key.size())
                .mapToObj(i -> key.get(i).name() + "="
                        + Values.abbreviate(Values.text(key.get(i).type(), values[i])))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private long[] sortedHashes(Map<String, RoaringBitmap> skipped, LongPredicate wanted) {
        List<long[]> ofFiles = node.scheduler().map(files, PARALLEL_FILES, file -> {
            LongStream.Builder hashes = LongStream.builder();
            read(file, skipped, (_, bytes, start, end) -> {
                long hash = KeyHash.of(bytes, start, end);
                if (wanted.test(hash)) {
                    hashes.add(hash);
                }
            });
            return hashes.build().toArray();
        });
        long[] all = new long[ofFiles.stream().mapToInt(hashes -> hashes.length).sum()];
        int filled = 0;
        for (long[] hashes : ofFiles) {
            System.arraycopy(hashes, 0, all, filled, hashes.length);
            filled += hashes.length;
        }
        Arrays.sort(all);
        return all;
    }

    private Optional<Object[]> find(
            Map<String, RoaringBitmap> skipped, LongPredicate hashes, Predicate<ByteBuffer> wanted) {
        for (ParquetSource file : files) {
            int[] found = {-1};
            read(file, skipped, (position, bytes, start, end) -> {
                if (found[0] < 0
                        && hashes.test(KeyHash.of(bytes, start, end))
                        && wanted.test(ByteBuffer.wrap(Arrays.copyOfRange(bytes, start, end)))) {
                    found[0] = position;
                }
            });
            if (found[0] >= 0) {
                return Optional.of(node.parquet().open(file).fetch(key, found).getFirst());
            }
        }
        return Optional.empty();
    }

    private void read(ParquetSource file, Map<String, RoaringBitmap> skipped, KeyVisitor visitor) {
        RoaringBitmap gone = skipped.getOrDefault(file.location(), new RoaringBitmap());
        int[] before = {0};
        node.parquet().open(file).readKeys(key, batch -> {
            batch.forEach(before[0], (position, bytes, start, end) -> {
                if (!gone.contains(position)) {
                    visitor.visit(position, bytes, start, end);
                }
            });
            before[0] += batch.count();
        });
    }
}
