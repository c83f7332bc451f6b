package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.sort.KeySort;
import io.tidemark.format.sort.PaddedBytes;
import io.tidemark.format.sort.Strides;
import java.util.Arrays;

/** Sorts entries of the sorted layout. In a merge it sorts each input's keys once, and their ordinals follow them. */
final class KeySorter implements EntrySorter {
    private static final int BATCH = 512;
    private static final int SHORT_RUN = 16;

    private final KeySort sort;
    private final byte[] byteOfEach = new byte[BATCH];
    private byte[] keyBytes = new byte[PaddedBytes.PADDING];
    private int[] keyOffsets = {0};
    private int keys;

    // Rows: each key has one ordinal.
    private final RowOrdinals ofRows = new RowOrdinals();

    // Blocks: key i has ordinals[firstEntries[i], firstEntries[i + 1]).
    private int[] firstEntries = {0};
    private long[] ordinals = {};
    private int entries;
    private long[] joined = {};

    KeySorter(Strides strides) {
        this.sort = new KeySort(strides);
    }

    @Override
    public long memoryFor(KeyBatch rows, int from, int to) {
        return (long) (KeySort.BYTES_PER_KEY + Integer.BYTES) * (to - from)
                + rows.offsets()[to]
                - rows.offsets()[from]
                + RowOrdinals.memoryFor(rows, to - from);
    }

    @Override
    public long heldBytes() {
        return (long) (KeySort.BYTES_PER_KEY + Integer.BYTES) * keyOffsets.length
                + keyBytes.length
                + (long) Long.BYTES * ordinals.length
                + ofRows.heldBytes();
    }

    @Override
    public void reserve(int count, KeyBatch like) {
        long bytes = (long) (like.offsets()[like.count()] - like.offsets()[0]) * count / like.count();
        if (keyOffsets.length <= count || keyBytes.length < bytes + PaddedBytes.PADDING) {
            if (keyBytes.length < bytes + PaddedBytes.PADDING) {
                keyBytes = new byte[PaddedBytes.PADDING];
            }
            makeRoom(count + count / 16, Math.toIntExact(bytes + bytes / 16));
        }
    }

    @Override
    public void add(KeyBatch rows, int from, int to, int batchOrdinal) {
        ofRows.add(keys, rows, from, to, batchOrdinal);
        addKeys(rows.bytes(), rows.offsets(), from, to);
    }

    @Override
    public void add(Block block, int from, int to) {
        SortedBlock sorted = (SortedBlock) block;
        int firstKey = sorted.walkTo(from);
        int endKey = sorted.walkTo(to - 1) + 1;
        int slot = keys;
        addKeys(sorted.keyBytes, sorted.keyOffsets, firstKey, endKey);
        if (firstEntries.length < keyOffsets.length) {
            firstEntries = Arrays.copyOf(firstEntries, keyOffsets.length);
        }
        if (ordinals.length < entries + to - from) {
            ordinals = Arrays.copyOf(ordinals, 2 * entries + to - from);
        }
        for (int key = firstKey + 1; key < endKey; key++) {
            firstEntries[++slot] = sorted.firstEntries[key] - from + entries;
        }
        System.arraycopy(sorted.ordinals, from, ordinals, entries, to - from);
        entries += to - from;
        firstEntries[keys] = entries;
    }

    private void addKeys(byte[] bytes, int[] offsets, int from, int to) {
        makeRoom(to - from, offsets[to] - offsets[from]);
        int shift = keyOffsets[keys] - offsets[from];
        System.arraycopy(bytes, offsets[from], keyBytes, keyOffsets[keys], offsets[to] - offsets[from]);
        for (int i = 1; i <= to - from; i++) {
            keyOffsets[keys + i] = offsets[from + i] + shift;
        }
        keys += to - from;
    }

    private void makeRoom(int count, int bytes) {
        if (keyOffsets.length <= keys + count) {
            keyOffsets = Arrays.copyOf(keyOffsets, keys + Math.max(count, keys / 2) + 1);
        }
        int used = keyOffsets[keys];
        if (keyBytes.length - used - PaddedBytes.PADDING < bytes) {
            keyBytes = Arrays.copyOf(keyBytes, Math.addExact(used, Math.max(bytes, used / 4) + PaddedBytes.PADDING));
        }
    }

    @Override
    public void drainTo(BlockEncoder encoder) {
        sort.begin(keyOffsets, keys);
        sort.settle(keyBytes, keyOffsets, entries == 0 ? Math.min(keys, BATCH) : keys);
        SortedEncoder sorted = (SortedEncoder) encoder;
        if (entries == 0) {
            drainRows(sorted);
        } else {
            drainBlocks(sorted);
        }
        sorted.releaseSource();
        keys = 0;
        entries = 0;
    }

    private void drainRows(SortedEncoder encoder) {
        int capacity = Math.min(keys, BATCH) + 1;
        long[] rowOrdinals = new long[capacity];
        int[] groupStarts = new int[capacity];
        int[] keyStarts = new int[capacity];
        int[] keyEnds = new int[capacity];
        byte[] source = sort.spellsKeys() ? slotsWithPrefix(keyStarts) : keyBytes;
        for (int first = 0; first < keys; first += BATCH) {
            sort.settle(keyBytes, keyOffsets, Math.min(keys, first + BATCH));
            int groups = findGroups(first, rowOrdinals, groupStarts);
            if (sort.spellsKeys()) {
                spellKeys(first, groups, groupStarts, source, keyStarts, keyEnds);
            } else {
                fetchKeys(groups, rowOrdinals, groupStarts, keyStarts, keyEnds);
            }
            ofRows.correct(rowOrdinals, 0, groupStarts[groups]);
            encode(groups, source, keyStarts, keyEnds, rowOrdinals, groupStarts, encoder);
        }
    }

    private void spellKeys(int first, int groups, int[] groupStarts, byte[] slots, int[] keyStarts, int[] keyEnds) {
        sort.spell(first, groupStarts, groups, slots, sort.prefixLength(), slotBytes(), byteOfEach);
        for (int group = 0; group < groups; group++) {
            keyEnds[group] = keyStarts[group] + sort.prefixLength() + byteOfEach[group];
        }
    }

    /** A loop over a batch has a method of its own, so that it stays compiled when its caller meets a rare branch. */
    private static void encode(
            int groups,
            byte[] source,
            int[] keyStarts,
            int[] keyEnds,
            long[] rowOrdinals,
            int[] groupStarts,
            SortedEncoder encoder) {
        for (int group = 0; group < groups; group++) {
            encoder.key(source, keyStarts[group], keyEnds[group]);
            encoder.add(rowOrdinals, groupStarts[group], groupStarts[group + 1]);
        }
        encoder.releaseSource();
    }

    /** Returns how many keys a batch has. */
    private int findGroups(int first, long[] rowOrdinals, int[] groupStarts) {
        int count = Math.min(BATCH, keys - first);
        int firstRowOrdinal = ofRows.first();
        rowOrdinals[0] = (long) firstRowOrdinal + sort.index(first);
        int groups = 1;
        for (int i = 1; i < count; i++) {
            rowOrdinals[i] = (long) firstRowOrdinal + sort.index(first + i);
            groupStarts[groups] = i;
            groups += sort.startsGroup(first + i);
        }
        groupStarts[groups] = count;
        return groups;
    }

    /** Brings the keys into the cache, padding included, in loops with no branch, so that their misses overlap. */
    private void fetchKeys(int groups, long[] rowOrdinals, int[] groupStarts, int[] keyStarts, int[] keyEnds) {
        for (int group = 0; group < groups; group++) {
            int key = (int) rowOrdinals[groupStarts[group]] - ofRows.first();
            keyStarts[group] = keyOffsets[key];
            keyEnds[group] = keyOffsets[key + 1];
        }
        for (int group = 0; group < groups; group++) {
            byteOfEach[group] = (byte) (keyBytes[keyStarts[group]]
                    | keyBytes[(keyStarts[group] + keyEnds[group]) >>> 1]
                    | keyBytes[keyEnds[group] + PaddedBytes.PADDING - 1]);
        }
    }

    private byte[] slotsWithPrefix(int[] starts) {
        byte[] slots = new byte[starts.length * slotBytes() + PaddedBytes.PADDING];
        for (int slot = 0; slot < starts.length; slot++) {
            starts[slot] = slot * slotBytes();
            System.arraycopy(keyBytes, 0, slots, starts[slot], sort.prefixLength());
        }
        return slots;
    }

    private int slotBytes() {
        return sort.prefixLength() + KeySort.LONGEST_REST;
    }

    private void drainBlocks(SortedEncoder encoder) {
        int capacity = Math.min(keys, BATCH);
        int[] starts = new int[capacity];
        int[] ends = new int[capacity];
        if (joined.length == 0) {
            joined = new long[BATCH * SHORT_RUN];
        }
        for (int first = 0; first < keys; first += BATCH) {
            int count = Math.min(BATCH, keys - first);
            fetchOrdinals(first, count, starts, ends);
            encodeRuns(first, count, starts, ends, encoder);
        }
    }

    /** Brings each key's first ordinals into the cache, in loops with no branch, so that their misses overlap. */
    private void fetchOrdinals(int first, int count, int[] starts, int[] ends) {
        for (int i = 0; i < count; i++) {
            int key = sort.index(first + i);
            starts[i] = firstEntries[key];
            ends[i] = firstEntries[key + 1];
        }
        for (int i = 0; i < count; i++) {
            byteOfEach[i] = (byte) (ordinals[starts[i]] | ordinals[ends[i] - 1]);
        }
    }

    /** The ordinals of a key's inputs are joined first, since the encoder's loop is slow to start for a few. */
    private void encodeRuns(int first, int count, int[] starts, int[] ends, SortedEncoder encoder) {
        int joinedCount = 0;
        for (int i = 0; i < count; i++) {
            int length = ends[i] - starts[i];
            boolean newKey = sort.startsGroup(first + i) == 1;
            boolean direct = newKey || length > SHORT_RUN;
            if (direct && joinedCount > 0) {
                encoder.add(joined, 0, joinedCount);
                joinedCount = 0;
            }
            if (newKey) {
                int key = sort.index(first + i);
                encoder.key(keyBytes, keyOffsets[key], keyOffsets[key + 1]);
            }
            if (direct) {
                encoder.add(ordinals, starts[i], ends[i]);
            } else {
                System.arraycopy(ordinals, starts[i], joined, joinedCount, length);
                joinedCount += length;
            }
        }
        encoder.add(joined, 0, joinedCount);
    }
}
