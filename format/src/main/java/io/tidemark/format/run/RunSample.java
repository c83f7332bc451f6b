package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells from some rows of a few files how large a run of a whole table would be. The sample is encoded twice, whole and
 * with each key once, which gives the cost of a key and that of a repeat. How often files share keys gives their number.
 */
public final class RunSample {
    /** Packing takes about this much more than the logarithm of a mean gap. */
    private static final double BITS_OF_PACKING = 1.5;

    /** In the map of hashes, and in both runs. */
    private static final int BYTES_BESIDE_A_KEY = 128;

    private static final int BYTES_BESIDE_AN_ENTRY = 24;

    private record Seen(int lastFile, int files) {}

    private final Layout layout;
    private final RunBuilder all;
    private final RunBuilder distinct;
    private final Map<Long, Seen> byHash = new HashMap<>();
    private long rows;
    private long entries;
    private long keyBytes;
    private long distinctInFiles;

    public RunSample(IndexSpec index) {
        RunLimits limits = RunLimits.DEFAULT.with(EntryShape.of(index));
        this.layout = index.layout();
        this.all = new RunBuilder(layout, limits);
        this.distinct = new RunBuilder(layout, limits);
    }

    /** All batches of one file come together. */
    public void add(int file, KeyBatch keys) {
        all.add(keys);
        rows += keys.rows();
        entries += keys.count();
        for (int key = 0; key < keys.count(); key++) {
            int start = keys.offsets()[key];
            int end = keys.offsets()[key + 1];
            keyBytes += end - start;
            long hash = KeyHash.of(keys.bytes(), start, end);
            Seen before = byHash.get(hash);
            if (before == null) {
                distinct.add(new KeyBatch(keys.bytes(), new int[] {start, end}, 1));
            }
            if (before == null || before.lastFile != file) {
                distinctInFiles++;
                byHash.put(hash, new Seen(file, before == null ? 1 : before.files + 1));
            }
        }
    }

    /** What it takes of the heap. Its runs' buffers grow by doubling. */
    public long memoryBytes() {
        return (long) BYTES_BESIDE_A_KEY * byHash.size() + BYTES_BESIDE_AN_ENTRY * entries + 3 * keyBytes;
    }

    public long entries() {
        return entries;
    }

    public long keyBytes() {
        return keyBytes;
    }

    public long rows() {
        return rows;
    }

    /** Ends the sample's use. */
    public long bytesFor(long tableRows) {
        double sampleBytes = all.finish().bytes().length;
        double distinctBytes = distinct.finish().bytes().length;
        if (entries == 0 || tableRows <= rows) {
            return entries == 0 ? 0 : (long) sampleBytes;
        }
        double growth = (double) tableRows / rows;
        double tableEntries = entries * growth;
        double keys = byHash.size();
        double tableKeys = Math.min(distinctInFiles * growth, keysByOverlap());
        if (layout == Layout.HASH) {
            // Ordinals grow longer, and the gaps between hashes shorter.
            return (long) (tableEntries * (sampleBytes / entries + bytesOf(growth) - bytesOf(tableKeys / keys)));
        }
        double ofKey = Math.max(0, distinctBytes / keys - bytesOf(keys));
        double ofDenserKey = Math.max(ofKey / 2, ofKey - bytesOf(tableKeys / keys));
        double ofRepeat = entries >= 2 * keys
                ? Math.max(0, sampleBytes - distinctBytes) / (entries - keys)
                : bytesOf(tableKeys) + BITS_OF_PACKING / Byte.SIZE;
        return (long) (tableKeys * (ofDenserKey + bytesOf(tableRows)) + (tableEntries - tableKeys) * ofRepeat);
    }

    /** Chao's estimate, from the keys that one file has and those that two have. */
    private double keysByOverlap() {
        double once = byHash.values().stream().filter(seen -> seen.files == 1).count();
        double twice = byHash.values().stream().filter(seen -> seen.files == 2).count();
        return byHash.size() + once * Math.max(0, once - 1) / (2 * (twice + 1));
    }

    /** What it takes to tell so many things apart. */
    private static double bytesOf(double things) {
        return Math.log(Math.max(1, things)) / Math.log(1 << Byte.SIZE);
    }
}
