package io.tidemark.core;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What this process has spent on each kind of background job. The threads that a job starts count with it. */
public final class JobCosts {
    private static final Map<String, Account> ACCOUNTS = new ConcurrentHashMap<>();
    private static final ThreadLocal<@Nullable Meter> METERS = new ThreadLocal<>();

    /** The CPU time leaves out the collector and the compiler. */
    public record Cost(double cpuSeconds, long requests, long bytes) {
        public Cost plus(Cost other, double times) {
            return new Cost(
                    cpuSeconds + times * other.cpuSeconds,
                    requests + Math.round(times * other.requests),
                    bytes + Math.round(times * other.bytes));
        }
    }

    private record Account(LongAdder cpuNanos, LongAdder requests, LongAdder bytes) {}

    private static final class Meter {
        private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

        final Account account;
        private long readNanos;

        Meter(Account account) {
            this.account = account;
        }

        void resume() {
            readNanos = THREADS.getCurrentThreadCpuTime();
        }

        void pause() {
            long before = readNanos;
            resume();
            account.cpuNanos().add(readNanos - before);
        }
    }

    private JobCosts() {}

    /** A job inside another is taken out of the outer one's cost. */
    public static <T> T of(String job, Supplier<T> work) {
        return charging(
                ACCOUNTS.computeIfAbsent(job, name -> new Account(new LongAdder(), new LongAdder(), new LongAdder())),
                work);
    }

    public static void countRequest(long bytes) {
        Meter meter = METERS.get();
        if (meter != null) {
            meter.account.requests().increment();
            meter.account.bytes().add(bytes);
        }
    }

    public static Map<String, Cost> totals() {
        Map<String, Cost> totals = new TreeMap<>();
        ACCOUNTS.forEach((job, account) -> totals.put(
                job,
                new Cost(
                        account.cpuNanos().sum() / 1e9,
                        account.requests().sum(),
                        account.bytes().sum())));
        return totals;
    }

    /** For work that another thread does for this one's job. */
    static <T> Supplier<T> handOn(Supplier<T> work) {
        Meter meter = METERS.get();
        return meter == null ? work : () -> charging(meter.account, work);
    }

    private static <T> T charging(Account account, Supplier<T> work) {
        Meter outer = METERS.get();
        Meter meter = new Meter(account);
        if (outer != null) {
            outer.pause();
        }
        METERS.set(meter);
        meter.resume();
        try {
            return work.get();
        } finally {
            meter.pause();
            METERS.set(outer);
            if (outer != null) {
                outer.resume();
            }
        }
    }
}
