package io.tidemark.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Tells when other programs leave a worker so little CPU that its tasks cannot afford a low priority. */
final class Starvation {
    /** Since a thread began. It waits only while it could run. */
    record Times(long ranNanos, long waitedNanos) {}

    private static final Times NEW_THREAD = new Times(0, 0);
    private static final long BETWEEN_LOOKS_NANOS = Duration.ofSeconds(2).toNanos();
    /** A worker at normal priority may well get enough, which does not show that the machine has calmed down. */
    private static final long RELIEF_NANOS = Duration.ofSeconds(30).toNanos();

    private static final double LEAST_CORES = 0.25;
    private static final double MOST_THREADS_WAITING = 0.75;

    private final LongSupplier clock;
    private final Supplier<Map<Integer, Times>> byThread;
    private final Lock looking = new ReentrantLock();
    private Map<Integer, Times> seen;
    private volatile long seenNanos;
    private volatile long reliefUntilNanos;

    Starvation(LongSupplier clock, Supplier<Map<Integer, Times>> byThread) {
        this.clock = clock;
        this.byThread = byThread;
        this.seen = byThread.get();
        this.seenNanos = clock.getAsLong();
        this.reliefUntilNanos = seenNanos;
    }

    static Map<Integer, Times> timesOfThisProcess() {
        Map<Integer, Times> times = new HashMap<>();
        LowPriority.ofEachThread("schedstat").forEach((thread, line) -> {
            String[] fields = line.split(" ", -1);
            times.put(thread, new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
        });
        return times;
    }

    /** It never waits, since the thread that is looking may be a starved one. */
    boolean needsRelief() {
        if (isLookDue() && looking.tryLock()) {
            try {
                if (isLookDue()) {
                    look();
                }
            } finally {
                looking.unlock();
            }
        }
        return reliefUntilNanos - clock.getAsLong() > 0;
    }

    private boolean isLookDue() {
        return clock.getAsLong() - seenNanos >= BETWEEN_LOOKS_NANOS;
    }

    private void look() {
        Map<Integer, Times> latest = byThread.get();
        long ran = 0;
        long waited = 0;
        for (Map.Entry<Integer, Times> thread : latest.entrySet()) {
            Times before = seen.getOrDefault(thread.getKey(), NEW_THREAD);
            ran += thread.getValue().ranNanos() - before.ranNanos();
            waited += thread.getValue().waitedNanos() - before.waitedNanos();
        }
        long now = clock.getAsLong();
        if (ran < LEAST_CORES * (now - seenNanos) && waited > MOST_THREADS_WAITING * (now - seenNanos)) {
            reliefUntilNanos = now + RELIEF_NANOS;
        }
        seen = latest;
        seenNanos = now;
    }
}
