package io.tidemark.engine.commit;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Refuses an append that has a key of a live row. It runs on the server that took the request, and the sequencer rules out
 * later writes by {@link UnwrittenKeys}.
 */
public final class LiveKeys {
    private static final int FILES_PER_STEP = 64;
    private static final int PARALLEL_FILES = 16;
    private static final int ROWS_PER_FETCH = 1024;
    /** Up to this size a file costs more in requests than its hashes do in the cache. */
    private static final int MOST_CACHED_ROWS = 1 << 16;
    /** About as many keys can be scanned in the time of one lookup. */
    private static final int SCANNED_PER_LOOKUP = 100;

    private record HashesKey(ParquetSource origin, List<Column> key) implements CacheKey {}

    private final TableReader reader;
    private final Storage node;
    private final OfferedKeys own;
    /** The files with lower ids are known to hold none of the keys alive. A row that compaction moves gets a higher one. */
    private long clearBelow;

    private @Nullable KeyLookups index;

    public LiveKeys(TableReader reader, OfferedKeys own) {
        this.reader = reader;
        this.node = reader.context();
        this.own = own;
    }

    /** If it returns, each key has no live row or was written after this state. A further call scans only what is new. */
    public void requireNoneIn(TableState table) {
        if (table.files().live().rows() == 0) {
            return;
        }
        index = indexIn(table);
        try {
            if (index == null) {
                own.inShares(Map.of(), hashes -> scan(table, among(hashes)));
            }
            if (index instanceof KeyLookups ready) {
                ready.lookUp(own::forEach, own.key(), live -> live.forEachRemaining(this::refuse));
            }
        } catch (TidemarkException e) {
            // From a write, any other code would mean that it cannot be repeated.
            throw e.code() == ErrorCode.INVALID
                    ? e
                    : ErrorCode.UNAVAILABLE.error(
                            "Cannot look for rows that the append would replace. Repeat the request. " + e.getMessage(),
                            e);
        }
        clearBelow = table.files().nextId();
    }

    private @Nullable KeyLookups indexIn(TableState table) {
        boolean scanIsCheaper =
                own.rows() > MOST_CACHED_ROWS && table.files().live().rows() < SCANNED_PER_LOOKUP * own.rows();
        return scanIsCheaper ? null : KeyLookups.in(table, reader).orElse(null);
    }

    private static LongPredicate among(long[] sorted) {
        HashFilter filter = new HashFilter(sorted.length, KeyHash.BITS);
        Arrays.stream(sorted).forEach(filter::add);
        return hash -> filter.mayContain(hash) && Arrays.binarySearch(sorted, hash) >= 0;
    }

    /** A scan that outlasts its instant goes on from the same file in a later one. It gives way to an index that gets ready. */
    private void scan(TableState first, LongPredicate hashes) {
        TableState table = first;
        long from = clearBelow;
        while (index == null && from < table.files().nextId()) {
            try {
                List<DataFile> files = table.retainedFiles(from, table.files().nextId())
                        .filter(file -> !file.removed())
                        .limit(FILES_PER_STEP)
                        .toList();
                if (files.isEmpty()) {
                    return;
                }
                search(files, table.instant(), hashes);
                from = files.getLast().id() + 1;
                index = indexIn(reader.source().known());
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.INVALID) {
                    throw e;
                }
                TableState later = reader.source().fresh();
                if (later.horizon() <= table.instant()) {
                    throw e;
                }
                table = later;
            }
        }
    }

    private void search(List<DataFile> files, long instant, LongPredicate hashes) {
        List<RoaringBitmap> matches =
                node.scheduler().map(files, PARALLEL_FILES, file -> matchesIn(file.source(), hashes));
        int[] suspects = IntStream.range(0, files.size())
                .filter(i -> !matches.get(i).isEmpty())
                .toArray();
        if (suspects.length == 0) {
            return;
        }
        Map<Long, RoaringBitmap> dead = reader.deadPositions(
                Arrays.stream(suspects).mapToObj(files::get).toList(), instant);
        for (int i : suspects) {
            DataFile file = files.get(i);
            RoaringBitmap live = RoaringBitmap.andNot(matches.get(i), Objects.requireNonNull(dead.get(file.id())));
            while (!live.isEmpty()) {
                RoaringBitmap some = live.limit(ROWS_PER_FETCH);
                live.andNot(some);
                own.anyOf(node.parquet().open(file.source()).fetch(own.key(), some.toArray()))
                        .ifPresent(this::refuse);
            }
        }
    }

    private RoaringBitmap matchesIn(ParquetSource file, LongPredicate hashes) {
        RoaringBitmap matches = new RoaringBitmap();
        int[] position = {0};
        Consumer<long[]> compare = batch -> {
            for (long hash : batch) {
                if (hashes.test(hash)) {
                    matches.add(position[0]);
                }
                position[0]++;
            }
        };
        if (file.rows() > MOST_CACHED_ROWS) {
            readHashes(file, compare);
        } else {
            compare.accept(node.cache()
                    .get(new HashesKey(file, own.key()), () -> hashesOf(file), all -> (long) Long.BYTES * all.length));
        }
        return matches;
    }

    private long[] hashesOf(ParquetSource file) {
        LongStream.Builder all = LongStream.builder();
        readHashes(file, batch -> Arrays.stream(batch).forEach(all));
        return all.build().toArray();
    }

    private void readHashes(ParquetSource file, Consumer<long[]> batches) {
        node.parquet().open(file).readKeys(own.key(), keys -> {
            node.scheduler().betweenSteps();
            batches.accept(KeyHash.ofAll(keys));
        });
    }

    private void refuse(Object[] key) {
        throw ErrorCode.INVALID.error("Cannot commit the append: the table has a row with the key " + own.describe(key)
                + ". To replace whole rows, set the catalog option warehouse=upserts, or add upserts to its list, as in"
                + " writers,upserts. Nothing was changed.");
    }
}
