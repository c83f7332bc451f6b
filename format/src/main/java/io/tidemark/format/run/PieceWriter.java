package io.tidemark.format.run;

import io.tidemark.core.Heap;
import io.tidemark.format.key.KeyBatch;

/** Takes the keys of consecutive rows and writes a sorted shard whenever its buffer is full, so shards may overlap. */
final class PieceWriter {
    private static final long LEAST_GROWTH_BYTES = 1 << 20;

    private final ShardWriter shards;
    private final EntrySorter sorter;
    private final BlockEncoder encoder;
    private final Heap.Claim share;
    private final long mostBytes;
    private final int totalRows;
    private long sortBytes;
    private boolean reservedForAll;
    private int rows;
    private long bufferedBytes;
    private long bufferedKeyBytes;
    private int spills;

    PieceWriter(ShardWriter shards, EntrySorter sorter, Heap.Claim share, long mostBytes, int totalRows) {
        this.encoder = shards.encoder();
        this.shards = shards;
        this.sorter = sorter;
        this.share = share;
        this.mostBytes = mostBytes;
        this.totalRows = totalRows;
    }

    void add(KeyBatch keys) {
        for (int next = 0; next < keys.count(); ) {
            int from = next;
            if (bufferedBytes == 0) {
                long batchBytes = sorter.memoryFor(keys, 0, keys.count());
                long likelyKeys = Math.min(
                        Integer.MAX_VALUE,
                        Math.max(
                                1,
                                roundedUp(totalRows - rows - keys.rowOf(from))
                                        * keys.count()
                                        / Math.max(1, keys.rows())));
                long likelyBytes = (batchBytes / keys.count() + 1) * likelyKeys;
                askFor(likelyBytes);
                reservedForAll = sortBytes >= likelyBytes;
                long likelyToFit = sortBytes * keys.count() / batchBytes;
                sorter.reserve((int) Math.min(likelyKeys, likelyToFit), keys);
            }
            next = Search.first(
                    from, keys.count(), row -> bufferedBytes + sorter.memoryFor(keys, from, row + 1) > sortBytes);
            if (next == from && bufferedBytes > 0) {
                long had = sortBytes;
                // Later keys may be longer than the first. But a sorter must not get more rows than it has reserved
                // for.
                if (reservedForAll && had < mostBytes) {
                    grow();
                }
                if (sortBytes == had) {
                    spill();
                }
                continue;
            }
            next = Math.max(next, from + 1);
            sorter.add(keys, from, next, rows);
            bufferedBytes += sorter.memoryFor(keys, from, next);
            bufferedKeyBytes += sorter instanceof KeySorter ? keys.offsets()[next] - keys.offsets()[from] : 0;
        }
        rows += keys.rows();
    }

    private void askFor(long bytes) {
        long wanted = Math.min(mostBytes, Math.max(1, bytes));
        sortBytes = Math.min(wanted, share.raiseTowards(wanted));
    }

    /** A sorter that outgrows what it has reserved holds its keys twice while it copies them. */
    private void grow() {
        long wanted = Math.min(mostBytes, sortBytes + Math.max(sortBytes / 4, LEAST_GROWTH_BYTES));
        sortBytes =
                Math.max(sortBytes, Math.min(wanted, share.raiseTowards(wanted + bufferedKeyBytes) - bufferedKeyBytes));
    }

    /** To one of four sizes for each doubling, so that the next piece seldom makes the sorter discard its arrays. */
    private static long roundedUp(int count) {
        long step = Math.max(1, Integer.highestOneBit(count) / 4);
        return (count + step - 1) / step * step;
    }

    int rows() {
        return rows;
    }

    /** Empties the sorter into a shard that the caller ends, and returns whether all the shards are in entry order. */
    boolean finish() {
        drain();
        return spills == 0;
    }

    /** Leaves the first ordinals to another writer. Call it before any row is added. */
    void startAt(int ordinal) {
        rows = ordinal;
    }

    private void drain() {
        sorter.drainTo(encoder);
        encoder.finish();
    }

    private void spill() {
        drain();
        shards.endShard();
        bufferedBytes = 0;
        bufferedKeyBytes = 0;
        spills++;
    }
}
