package io.tidemark.engine.verify;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import io.tidemark.format.sort.RecordSort;
import io.tidemark.format.sort.Strides;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Counts live rows that share a record key. Equal hashes point them out, and their real keys decide. */
public final class DuplicateKeys {
    /** Each duplicate costs a read of the data, so counting stops about here. */
    public static final long MAX_COUNTED = 100_000;

    private static final int MAX_EXAMPLES = 5;
    private static final int ROWS_PER_FETCH = 1 << 14;
    private static final int PARALLEL_READS = 8;

    /** The entries of one key range, so all those of any one key. */
    static final class Entries {
        private long[] hashes = new long[16];
        private long[] addresses = new long[16];
        private int count;
        private int repeats;

        void add(long keyHash, long address) {
            // A key that is far from unique must not fill the heap. Its entries in one run come together.
            repeats = count > 0 && hashes[count - 1] == keyHash ? repeats + 1 : 0;
            if (repeats > MAX_COUNTED) {
                return;
            }
            if (count == hashes.length) {
                hashes = Arrays.copyOf(hashes, 2 * count);
                addresses = Arrays.copyOf(addresses, 2 * count);
            }
            hashes[count] = keyHash;
            addresses[count++] = address;
        }

        /** The addresses of each hash that several entries have. */
        List<long[]> sharingAHash(Strides strides) {
            long[] sorted = Arrays.copyOf(hashes, count);
            new RecordSort(strides).sort(sorted, 0, count, 0);
            long[] repeated = IntStream.range(1, count)
                    .filter(i -> sorted[i] == sorted[i - 1] && (i == 1 || sorted[i] != sorted[i - 2]))
                    .mapToLong(i -> sorted[i])
                    .sorted()
                    .toArray();
            Map<Long, List<Long>> groups = new TreeMap<>();
            for (int i = 0; i < count; i++) {
                if (Arrays.binarySearch(repeated, hashes[i]) >= 0) {
                    groups.computeIfAbsent(hashes[i], hash -> new ArrayList<>()).add(addresses[i]);
                }
            }
            return groups.values().stream()
                    .map(group -> group.stream().mapToLong(Long::longValue).toArray())
                    .toList();
        }
    }

    private final List<Column> keyColumns;
    private final Readers readers;
    private final AtomicLong found = new AtomicLong();
    private final Set<String> examples = new TreeSet<>();

    DuplicateKeys(Readers readers, List<Column> keyColumns) {
        this.readers = readers;
        this.keyColumns = keyColumns;
    }

    /** The addresses here and in {@code live} name a file by its place in {@code fileIds}. */
    void check(TableState state, long[] fileIds, List<long[]> sharingAHash, LongPredicate live) {
        List<Long> batch = new ArrayList<>();
        for (long[] group : sharingAHash) {
            List<Long> alive = Arrays.stream(group)
                    .filter(live)
                    .mapToObj(placed -> Address.of(fileIds[(int) Address.fileId(placed)], Address.position(placed)))
                    .toList();
            batch.addAll(alive.size() > 1 ? alive : List.of());
            if (batch.size() >= ROWS_PER_FETCH) {
                compareKeys(state, batch);
                batch.clear();
            }
        }
        compareKeys(state, batch);
    }

    long count() {
        return found.get();
    }

    synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    private void compareKeys(TableState state, List<Long> addresses) {
        if (found.get() >= MAX_COUNTED) {
            return;
        }
        KeyEncoder encoder = new KeyEncoder(keyColumns);
        Set<String> seen = new HashSet<>();
        for (Object[] key : fetchKeys(state, addresses)) {
            if (!seen.add(HexFormat.of().formatHex(encoder.encode(key)))) {
                found.incrementAndGet();
                remember(key);
            }
        }
    }

    private List<Object[]> fetchKeys(TableState state, List<Long> addresses) {
        Map<Long, RoaringBitmap> byFile = new TreeMap<>();
        addresses.forEach(address -> byFile.computeIfAbsent(Address.fileId(address), _ -> new RoaringBitmap())
                .add(Address.position(address)));
        return readers
                .scheduler()
                .map(
                        List.copyOf(byFile.entrySet()),
                        PARALLEL_READS,
                        rows -> readers.parquet()
                                .open(Objects.requireNonNull(state.file(rows.getKey()))
                                        .source())
                                .fetch(keyColumns, rows.getValue().toArray()))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private synchronized void remember(Object[] key) {
        if (examples.size() < MAX_EXAMPLES) {
            examples.add(IntStream.range(0, key.length)
                    .mapToObj(i -> key[i] == null
                            ? "null"
                            : Values.text(keyColumns.get(i).type(), key[i]))
                    .collect(Collectors.joining(", ", "(", ")")));
        }
    }
}
