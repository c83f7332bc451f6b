package io.tidemark.engine.commit;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** Finds the live rows whose record keys have certain hashes, by reading all the table's keys. */
final class KeyScanner {
    private static final int FILES_PER_STEP = 64;
    private static final int PARALLEL_FILES = 16;
    private static final int ROWS_PER_FETCH = 1024;

    /** Rows that take more are fetched again in smaller portions, one at a time. */
    private static final long BYTES_PER_FETCH = Heap.OF_PROCESS.sizeOf(HeapAccount.ALL) / 32 / PARALLEL_FILES;

    private record Fetch(ParquetSource file, RoaringBitmap positions) {}

    /** Up to this size a file costs more in requests than its hashes do in the cache. */
    private static final int MOST_CACHED_ROWS = 1 << 16;

    /** About as many keys can be scanned in the time of one lookup. */
    private static final int SCANNED_PER_LOOKUP = 100;

    private record HashesKey(ParquetSource origin, List<Column> key) implements CacheKey {}

    private final TableReader reader;
    private final Storage node;
    private final List<Column> key;
    private final List<Column> read;
    private final Consumer<List<Object[]>> found;

    /** @param found takes some rows at a time, in the columns {@code read} */
    KeyScanner(TableReader reader, List<Column> key, List<Column> read, Consumer<List<Object[]>> found) {
        this.reader = reader;
        this.node = reader.context();
        this.key = key;
        this.read = read;
        this.found = found;
    }

    static boolean beatsLookups(TableState table, long keys) {
        return keys > MOST_CACHED_ROWS && table.files().live().rows() < SCANNED_PER_LOOKUP * keys;
    }

    /**
     * A scan that outlasts its instant goes on from the same file in a later one, since a row that compaction moves gets a higher id.
     *
     * @param givesUp is asked after each step
     */
    void scan(TableState first, long fromFile, long[] sortedHashes, BooleanSupplier givesUp) {
        HashFilter filter = new HashFilter(sortedHashes.length, KeyHash.BITS);
        Arrays.stream(sortedHashes).forEach(filter::add);
        LongPredicate hashes = hash -> filter.mayContain(hash) && Arrays.binarySearch(sortedHashes, hash) >= 0;
        TableState table = first;
        long from = fromFile;
        while (from < table.files().nextId()) {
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
                if (givesUp.getAsBoolean()) {
                    return;
                }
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
        List<Fetch> fetches = new ArrayList<>();
        for (int i : suspects) {
            DataFile file = files.get(i);
            RoaringBitmap live = RoaringBitmap.andNot(matches.get(i), Objects.requireNonNull(dead.get(file.id())));
            while (!live.isEmpty()) {
                RoaringBitmap some = live.limit(ROWS_PER_FETCH);
                live.andNot(some);
                fetches.add(new Fetch(file.source(), some));
            }
        }
        for (List<Fetch> some : Groups.ofSize(fetches, PARALLEL_FILES)) {
            List<Optional<List<Object[]>>> rows = node.scheduler()
                    .map(
                            some,
                            PARALLEL_FILES,
                            fetch -> node.parquet()
                                    .open(fetch.file())
                                    .fetchUpTo(
                                            BYTES_PER_FETCH,
                                            read,
                                            fetch.positions().toArray()));
            for (int i = 0; i < some.size(); i++) {
                Fetch fetch = some.get(i);
                rows.get(i)
                        .ifPresentOrElse(
                                found,
                                () -> fetchWideRows(
                                        node.parquet().open(fetch.file()),
                                        fetch.positions().toArray()));
            }
        }
    }

    private void fetchWideRows(ParquetReader file, int[] positions) {
        if (positions.length == 1) {
            found.accept(file.fetch(read, positions));
            return;
        }
        file.fetchUpTo(PARALLEL_FILES * BYTES_PER_FETCH, read, positions).ifPresentOrElse(found, () -> {
            fetchWideRows(file, Arrays.copyOf(positions, positions.length / 2));
            fetchWideRows(file, Arrays.copyOfRange(positions, positions.length / 2, positions.length));
        });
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
                    .get(new HashesKey(file, key), () -> hashesOf(file), all -> (long) Long.BYTES * all.length));
        }
        return matches;
    }

    private long[] hashesOf(ParquetSource file) {
        LongStream.Builder all = LongStream.builder();
        readHashes(file, batch -> Arrays.stream(batch).forEach(all));
        return all.build().toArray();
    }

    private void readHashes(ParquetSource file, Consumer<long[]> batches) {
        node.parquet().open(file).readKeys(key, keys -> {
            node.scheduler().betweenSteps();
            batches.accept(KeyHash.ofAll(keys));
        });
    }
}
