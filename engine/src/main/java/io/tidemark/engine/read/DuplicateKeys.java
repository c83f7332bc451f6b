package io.tidemark.engine.read;

import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Counts live rows that share a record key. Equal hashes point them out, and their real keys decide. */
final class DuplicateKeys {
    /** Each duplicate costs a read of the data, so counting stops about here. */
    static final long MAX_COUNTED = 100_000;

    private static final int MAX_EXAMPLES = 5;
    private static final int ROWS_PER_FETCH = 1 << 14;

    /** The live entries of one key range, so all those of any one key. */
    static final class Entries {
        private long[] hashes = new long[16];
        private long[] addresses = new long[16];
        private int count;

        void add(long keyHash, long address) {
            if (count == hashes.length) {
                hashes = Arrays.copyOf(hashes, 2 * count);
                addresses = Arrays.copyOf(addresses, 2 * count);
            }
            hashes[count] = keyHash;
            addresses[count++] = address;
        }

        /** The addresses of each hash that occurs more than once. */
        private Collection<List<Long>> sharingAHash() {
            long[] sorted = Arrays.copyOf(hashes, count);
            Arrays.sort(sorted);
            long[] repeated = IntStream.range(1, count)
                    .filter(i -> sorted[i] == sorted[i - 1] && (i == 1 || sorted[i] != sorted[i - 2]))
                    .mapToLong(i -> sorted[i])
                    .toArray();
            Map<Long, List<Long>> groups = new TreeMap<>();
            for (int i = 0; i < count; i++) {
                if (Arrays.binarySearch(repeated, hashes[i]) >= 0) {
                    groups.computeIfAbsent(hashes[i], hash -> new ArrayList<>()).add(addresses[i]);
                }
            }
            return groups.values();
        }
    }

    private final List<Column> keyColumns;
    private final RowFetcher fetcher;
    private final AtomicLong found = new AtomicLong();
    private final Set<String> examples = new TreeSet<>();

    DuplicateKeys(TableView view, IndexSpec index) {
        this.keyColumns = index.columns();
        KeyRanges everything = new KeyRanges(List.of(new KeyRange(new byte[0], null)));
        this.fetcher = new RowFetcher(view, index, everything, keyColumns, new ReadTrace(false));
    }

    void check(Entries entries) {
        List<Long> batch = new ArrayList<>();
        for (List<Long> group : entries.sharingAHash()) {
            batch.addAll(group);
            if (batch.size() >= ROWS_PER_FETCH) {
                compareKeys(batch);
                batch.clear();
            }
        }
        compareKeys(batch);
    }

    long count() {
        return found.get();
    }

    synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    private void compareKeys(List<Long> addresses) {
        if (found.get() >= MAX_COUNTED) {
            return;
        }
        KeyEncoder encoder = new KeyEncoder(keyColumns);
        Set<String> seen = new HashSet<>();
        for (Row row : fetcher.fetch(addresses.stream()
                .mapToLong(Long::longValue)
                .sorted()
                .distinct()
                .toArray())) {
            if (!seen.add(HexFormat.of().formatHex(encoder.encode(row.values())))) {
                found.incrementAndGet();
                remember(row.values());
            }
        }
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
