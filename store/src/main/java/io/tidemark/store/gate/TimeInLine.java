package io.tidemark.store.gate;

import java.util.function.Supplier;

/** How long one request has stood at a gate, which is this process's doing and no slowness of the store. */
public final class TimeInLine {
    private static final ThreadLocal<TimeInLine> OF_THE_THREAD = ThreadLocal.withInitial(TimeInLine::new);

    private long nanos;
    private long sinceNanos;
    private boolean standing;

    static TimeInLine ofThisThread() {
        return OF_THE_THREAD.get();
    }

    public <T> T of(Supplier<T> request) {
        TimeInLine outer = OF_THE_THREAD.get();
        OF_THE_THREAD.set(this);
        try {
            return request.get();
        } finally {
            OF_THE_THREAD.set(outer);
        }
    }

    public synchronized long nanos(long nowNanos) {
        return nanos + (standing ? nowNanos - sinceNanos : 0);
    }

    synchronized void setStanding(boolean stands, long nowNanos) {
        nanos = nanos(nowNanos);
        sinceNanos = nowNanos;
        standing = stands;
    }
}
