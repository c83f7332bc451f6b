package io.tidemark.format.run;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One sorter's share of the memory that all the sorters of a process have. A sort must be done, so it neither waits nor is
 * refused: with a smaller share it spills more often. Not safe to share.
 */
final class SortShare implements AutoCloseable {
    /** @param leastBytes what a sorter gets however many others there are */
    record Budget(long bytes, long leastBytes, AtomicLong held) {
        static final Budget OF_PROCESS = new Budget(Runtime.getRuntime().maxMemory() / 2, 32 << 20, new AtomicLong());
    }

    private final Budget budget;
    private long bytes;

    SortShare(Budget budget) {
        this.budget = budget;
    }

    /** Returns what it has now, which may be less than is wanted, or more. */
    long raiseTo(long wanted) {
        if (wanted > bytes) {
            long othersBefore = budget.held().getAndUpdate(all -> all - bytes + granted(wanted, all - bytes)) - bytes;
            bytes = granted(wanted, othersBefore);
        }
        return bytes;
    }

    private long granted(long wanted, long ofOthers) {
        return Math.max(bytes, Math.min(wanted, Math.max(budget.leastBytes(), budget.bytes() - ofOthers)));
    }

    @Override
    public void close() {
        budget.held().addAndGet(-bytes);
        bytes = 0;
    }
}
