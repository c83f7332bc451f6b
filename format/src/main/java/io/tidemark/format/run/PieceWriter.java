package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;

/** Takes the keys of consecutive rows and writes a sorted shard whenever its buffer is full, so shards may overlap. */
final class PieceWriter {
    private final ShardWriter shards;
    private final EntrySorter sorter;
    private final BlockEncoder encoder;
    private final long sortBytes;
    private final int totalRows;
    private int rows;
    private long bufferedBytes;
    private int spills;

    PieceWriter(ShardWriter shards, EntrySorter sorter, long sortBytes, int totalRows) {
        this.encoder = shards.encoder();
        this.shards = shards;
        this.sorter = sorter;
        this.sortBytes = sortBytes;
        this.totalRows = totalRows;
    }

    void add(KeyBatch keys) {
        for (int next = 0; next < keys.count(); ) {
            int from = next;
            if (bufferedBytes == 0) {
                long likelyToFit = sortBytes * keys.count() / sorter.memoryFor(keys, 0, keys.count());
                sorter.reserve((int) Math.min(roundedUp(totalRows - rows), likelyToFit), keys);
            }
            next = Search.first(
                    from, keys.count(), row -> bufferedBytes + sorter.memoryFor(keys, from, row + 1) > sortBytes);
            if (next == from && bufferedBytes > 0) {
                spill();
                continue;
            }
            next = Math.max(next, from + 1);
            sorter.add(keys, from, next, rows);
            bufferedBytes += sorter.memoryFor(keys, from, next);
            rows += next - from;
        }
    }

    /** To one of four sizes for each doubling, so that the next piece seldom makes the sorter discard its arrays. */
    private static long roundedUp(int count) {
        long step = Math.max(1, Integer.highestOneBit(count) / 4);
        return (count + step - 1) / step * step;
    }

    int rows() {
        return rows;
    }

    /** Writes the rest, and returns whether all the shards are in entry order. */
    boolean finish() {
        spill();
        return spills == 1;
    }

    /** Leaves the first ordinals to another writer. Call it before any row is added. */
    void startAt(int ordinal) {
        rows = ordinal;
    }

    private void spill() {
        sorter.drainTo(encoder);
        encoder.finish();
        shards.endShard();
        bufferedBytes = 0;
        spills++;
    }
}
