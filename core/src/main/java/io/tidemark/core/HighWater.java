package io.tidemark.core;

import java.util.function.Supplier;

/** One use of an allowance whose need rises and falls, such as a buffer that is filled again. It takes only each new rise. */
public final class HighWater {
    private static final long STEP_BYTES = 64 << 10;

    private final Allowance allowance;
    private long mark;

    public HighWater(Allowance allowance) {
        this.allowance = allowance;
    }

    public void reach(long bytes) {
        if (isAbove(bytes)) {
            allowance.take(raiseTo(bytes));
        }
    }

    public <T> T reach(long bytes, Supplier<T> allocation) {
        return isAbove(bytes) ? allowance.spend(raiseTo(bytes), allocation) : allocation.get();
    }

    private boolean isAbove(long bytes) {
        return bytes > mark + STEP_BYTES;
    }

    private long raiseTo(long bytes) {
        long rise = bytes - mark;
        mark = bytes;
        return rise;
    }
}
