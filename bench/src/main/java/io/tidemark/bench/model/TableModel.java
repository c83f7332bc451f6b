package io.tidemark.bench.model;

import com.carrotsearch.hppc.LongLongHashMap;
import io.tidemark.bench.workload.Workload;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * The right contents of a benchmark table as commits are applied in order. It holds only the keys that were overwritten
 * or deleted; all else follows from the seed.
 */
public final class TableModel {
    private final Workload workload;
    private final BitSet committedBatches = new BitSet();
    private final LongLongHashMap lastWriteByKey = new LongLongHashMap();
    private long liveRows;

    public TableModel(Workload workload) {
        this.workload = workload;
        this.liveRows = workload.shape().rows();
    }

    public Workload workload() {
        return workload;
    }

    public void apply(int batch) {
        LongStream.concat(workload.upserts(batch), workload.deletes(batch)).forEachOrdered(serial -> {
            long key = workload.keyOf(serial);
            // Event times rise with the serials.
            if (workload.traffic().latestBy() && serial < lastWriteByKey.getOrDefault(key, -1)) {
                return;
            }
            liveRows += (workload.isDelete(serial) ? 0 : 1) - (liveSerial(key).isPresent() ? 1 : 0);
            if (key == serial) {
                // An update can overtake the commit that first brings its key.
                lastWriteByKey.remove(key);
            } else {
                lastWriteByKey.put(key, serial);
            }
        });
        committedBatches.set(batch);
    }

    /** The row that a key has now. */
    public OptionalLong liveSerial(long key) {
        long overwrite = lastWriteByKey.getOrDefault(key, -1);
        if (overwrite >= 0) {
            return workload.isDelete(overwrite) ? OptionalLong.empty() : OptionalLong.of(overwrite);
        }
        boolean written = key < workload.shape().rows()
                || (key < endSerial() && committedBatches.get(workload.batchOf(key)) && workload.keyOf(key) == key);
        return written ? OptionalLong.of(key) : OptionalLong.empty();
    }

    public boolean isLive(long serial) {
        return liveSerial(workload.keyOf(serial)).orElse(-1) == serial;
    }

    public long liveRows() {
        return liveRows;
    }

    /** No serial from here on has been committed. */
    public long endSerial() {
        return workload.firstSerial(committedBatches.length());
    }
}
