package io.tidemark.core;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one count of what a process's work holds of each {@link HeapAccount}. Caches shrink as that grows. Work that does not
 * fit waits in the {@link HeapQueue}, or makes do with less. Small work claims nothing, and so shares no lock.
 */
public final class Heap {
    public static final Heap OF_PROCESS = ofProcess(Runtime.getRuntime().maxMemory());

    /**
     * A process holds about 100 MiB that grows with no input, and the collector needs unbroken room for a sort's arrays. From 2.5 GiB
     * on, what lasting work leaves covers both.
     */
    private static final long MARGIN_BYTES = 320 << 20;

    /** Caches are resized only when the free heap has changed by one such part. */
    private static final int STEPS = 32;

    private static final long A_LITTLE_BYTES = 32 << 20;

    private final long bytes;
    private final long marginBytes;
    private final long[] held = new long[HeapAccount.values().length];

    /** With their budgets. It is its own lock, so that claims go on while a cache evicts. */
    private final Map<Cache<?, ?>, Long> caches = new WeakHashMap<>();

    private final HeapQueue queue = new HeapQueue(this);
    private volatile int freeStepsOfCaches = STEPS;
    private long setAside;

    public Heap(long bytes) {
        this(bytes, 0);
    }

    private Heap(long bytes, long marginBytes) {
        this.bytes = bytes;
        this.marginBytes = marginBytes;
    }

    static Heap ofProcess(long bytes) {
        return new Heap(bytes, Math.min(MARGIN_BYTES, bytes / 8 * 5));
    }

    public long sizeOf(HeapAccount account) {
        return account.shareOf(bytes);
    }

    public synchronized long heldOf(HeapAccount account) {
        return held[account.ordinal()];
    }

    /** The least that it or any account above it has free. */
    public synchronized long freeOf(@Nullable HeapAccount account) {
        return account == null
                ? Long.MAX_VALUE
                : Math.min(sizeOf(account) - held[account.ordinal()], freeOf(account.parent));
    }

    /** What is free for work that can do with less, which leaves the margin alone. */
    private long spareOf(HeapAccount account) {
        return Math.min(freeOf(account), freeOf(HeapAccount.ALL) - marginBytes);
    }

    /** How many claims are waiting for room. */
    public synchronized int waiting() {
        return queue.length();
    }

    /** It holds nothing at first. */
    public Claim claim(HeapAccount account) {
        return new Claim(account);
    }

    /**
     * For estimates that overlap with the accounts, such as that of tables' lists of files. Only caches give way to them. A
     * negative number gives back.
     */
    public void keepFromCaches(long moreBytes) {
        synchronized (this) {
            setAside += moreBytes;
        }
        fitCaches();
    }

    void addCache(Cache<?, ?> cache, long budget) {
        synchronized (caches) {
            caches.put(cache, budget);
            resize(cache, budget, STEPS, freeStepsOfCaches);
        }
    }

    /** Every change of the count or the queue passes here. Caches have shrunk before anyone hears of a grant. */
    void change(Runnable change) {
        List<CompletableFuture<Boolean>> admitted;
        synchronized (this) {
            change.run();
            admitted = queue.admit();
        }
        fitCaches();
        admitted.forEach(granted -> granted.complete(true));
    }

    private void fitCaches() {
        if (freeSteps() != freeStepsOfCaches) {
            synchronized (caches) {
                for (int now = freeSteps(); now != freeStepsOfCaches; now = freeSteps()) {
                    for (Map.Entry<Cache<?, ?>, Long> cache : caches.entrySet()) {
                        resize(cache.getKey(), cache.getValue(), freeStepsOfCaches, now);
                    }
                    freeStepsOfCaches = now;
                }
            }
        }
    }

    /** Pages count a second time for the replies that are made of them, though that alone never empties a cache. */
    private synchronized int freeSteps() {
        long free = Math.max(0, freeOf(HeapAccount.ALL) - setAside);
        return (int) Math.round((double) STEPS * Math.max(free / 2, free - heldOf(HeapAccount.PAGES)) / bytes);
    }

    private void resize(Cache<?, ?> cache, long budget, int freeStepsBefore, int freeSteps) {
        long allowed = allowed(budget, freeSteps);
        if (allowed != allowed(budget, freeStepsBefore)) {
            cache.policy().eviction().orElseThrow().setMaximum(allowed);
        }
    }

    /** Half of what is free, since the collector needs room too, unless the cache was given more than half the heap. */
    private long allowed(long budget, int freeSteps) {
        return Math.min(budget, (long) ((double) Math.max(budget, bytes / 2) * freeSteps / STEPS));
    }

    /** What one piece of work holds of one account. Not safe to share. */
    public final class Claim implements AutoCloseable {
        final HeapAccount account;

        /** Its age in the queue. */
        long arrival;

        private volatile long claimed;

        private Claim(HeapAccount account) {
            this.account = account;
        }

        public long bytes() {
            return claimed;
        }

        /** All or nothing. That much must stay free in its account and in those above. */
        public boolean raiseTo(long wanted, long leaving) {
            return wanted <= claimed
                    || change(() -> wanted - claimed + leaving <= freeOf(account) ? wanted : claimed) == wanted;
        }

        /** All or nothing, for what only saves time. */
        public boolean raiseIfSpare(long wanted) {
            return wanted <= claimed || change(() -> wanted - claimed <= spareOf(account) ? wanted : claimed) == wanted;
        }

        /** For work that can do with less, but must be done: it gets a little even of a full account. Returns what it has now. */
        public long raiseTowards(long wanted) {
            long least = Math.min(A_LITTLE_BYTES, bytes / 32);
            return wanted <= claimed
                    ? claimed
                    : change(() -> Math.min(wanted, Math.max(least, claimed + Math.max(0, spareOf(account)))));
        }

        /** For what is in memory already, and so cannot be refused, and for giving back. */
        public void set(long bytesNow) {
            if (bytesNow != claimed) {
                change(() -> bytesNow);
            }
        }

        /** Leaves the other with nothing. */
        public Claim takeOver(Claim other) {
            Heap.this.change(() -> {
                add(other.claimed);
                other.add(-other.claimed);
            });
            return this;
        }

        /** It is raised as soon as the rule allows, which may be at once. */
        public HeapQueue.Place queueFor(long wanted, HeapQueue.Rule rule) {
            return queue.join(this, wanted, rule);
        }

        boolean hasRivals() {
            return heldOf(account) > claimed;
        }

        @Override
        public void close() {
            set(0);
        }

        private long change(LongSupplier decision) {
            Heap.this.change(() -> add(decision.getAsLong() - claimed));
            return claimed;
        }

        void add(long more) {
            claimed = bytes() + more;
            for (HeapAccount above = account; above != null; above = above.parent) {
                held[above.ordinal()] += more;
            }
            queue.noteChange(this);
        }
    }
}
