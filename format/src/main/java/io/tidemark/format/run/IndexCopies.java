package io.tidemark.format.run;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.HashRange;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's copies of the stretches of hash shards that it probes again and again. A stretch is copied once its reads have
 * cost as much as the copy will, so a table with few writes copies nothing. Copies may outlive the process. Safe to share.
 */
public final class IndexCopies {
    private static final Logger LOG = LoggerFactory.getLogger(IndexCopies.class);

    /** A request costs about as much as moving this many bytes. */
    private static final long BYTES_PER_REQUEST = 4 << 20;

    private static final Duration LONGEST_IDLE = Duration.ofMinutes(10);

    /** A busier copy never gives way, or an index that does not fit would be copied anew in every round. */
    private static final Duration IDLE_ENOUGH_TO_GIVE_WAY = Duration.ofSeconds(30);

    private static final Duration IDLE_ENOUGH_TO_DOUBT = Duration.ofMinutes(1);
    private static final int PARALLEL_LOOKS = 16;

    record Copy(HashPages pages, Scratch.Kept bytes) {}

    /** A range that this worker has probed for settling, and so is likely to have copies of. */
    public record KeptRange(HashRange range, long idleMillis) {}

    private record Probed(String location, HashRange range) {}

    private static final class Use {
        long spentBytes;
        long usedNanos;
        boolean claimed;

        @Nullable
        Copy copy;

        /** From an earlier process, and not checked yet. */
        Scratch.@Nullable Kept inherited;
    }

    private final CopyShelf shelf;
    private final long budgetBytes;
    private final Scheduler scheduler;
    /** The least recently used first. */
    private final Map<Slice, Use> uses = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<Probed, Long> probedAtNanos = new LinkedHashMap<>();
    private final AtomicBoolean warned = new AtomicBoolean();
    private long usedBytes;

    public IndexCopies(Scratch scratch, long budgetBytes, Scheduler scheduler) {
        this(CopyShelf.of(scratch), budgetBytes, scheduler);
    }

    private IndexCopies(CopyShelf shelf, long budgetBytes, Scheduler scheduler) {
        this.shelf = shelf;
        this.budgetBytes = budgetBytes;
        this.scheduler = scheduler;
    }

    /** Takes over what lies there, as far as the budget allows. */
    public static IndexCopies on(CopyShelf shelf, long budgetBytes, Scheduler scheduler) {
        IndexCopies copies = new IndexCopies(shelf, budgetBytes, scheduler);
        shelf.inherit().forEach(copies::inherit);
        return copies;
    }

    private synchronized void inherit(Slice stretch, Scratch.Kept bytes) {
        Use use = use(stretch);
        use.claimed = true;
        use.inherited = bytes;
        usedBytes += stretch.length();
        evict(Duration.ZERO, budgetBytes);
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    /** Nobody tells a worker that a run was merged, or that its range has gone to another. */
    public synchronized void forgetUnused() {
        evict(LONGEST_IDLE, -1);
        probedAtNanos.values().removeIf(nanos -> scheduler.since(nanos).compareTo(LONGEST_IDLE) > 0);
    }

    /** Erases the copies, below a folder, of shards that the store no longer has. */
    public void eraseDeleted(ObjectStore store, String folder) {
        eraseUnlessStored(store, locations((stretch, use) -> stretch.location().startsWith(folder)));
    }

    /** The same for the shards that no task has named of late, or since the process began. So a purge that it missed still counts. */
    public void eraseDeletedIfUnused(ObjectStore store) {
        Set<String> unused = locations((stretch, use) -> true);
        unused.removeAll(locations((stretch, use) ->
                use.inherited == null && scheduler.since(use.usedNanos).compareTo(IDLE_ENOUGH_TO_DOUBT) < 0));
        eraseUnlessStored(store, unused);
    }

    private synchronized Set<String> locations(BiPredicate<Slice, Use> wanted) {
        return uses.entrySet().stream()
                .filter(entry -> entry.getValue().claimed && wanted.test(entry.getKey(), entry.getValue()))
                .map(entry -> entry.getKey().location())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void eraseUnlessStored(ObjectStore store, Set<String> locations) {
        scheduler.map(List.copyOf(locations), PARALLEL_LOOKS, location -> {
            if (store.stat(location).isEmpty()) {
                dropAllOf(location);
            }
            return location;
        });
    }

    private synchronized void dropAllOf(String location) {
        uses.keySet().stream()
                .filter(stretch -> stretch.location().equals(location))
                .toList()
                .forEach(this::drop);
    }

    /** Of the runs below a folder. */
    public synchronized List<KeptRange> keptRanges(String folder) {
        Map<HashRange, Long> idle = new LinkedHashMap<>();
        probedAtNanos.forEach((probed, nanos) -> {
            if (probed.location().startsWith(folder)) {
                idle.merge(probed.range(), scheduler.since(nanos).toMillis(), Math::min);
            }
        });
        return idle.entrySet().stream()
                .map(range -> new KeptRange(range.getKey(), range.getValue()))
                .toList();
    }

    synchronized void noteProbed(String location, HashRange range) {
        probedAtNanos.put(new Probed(location, range), scheduler.nanoTime());
    }

    synchronized @Nullable Copy find(Slice stretch) {
        return use(stretch).copy;
    }

    /** Gives it only once. Then {@link #adopt} must follow, or else the caller frees it and calls {@link #drop}. */
    synchronized Scratch.@Nullable Kept takeInherited(Slice stretch) {
        Use use = use(stretch);
        Scratch.Kept bytes = use.inherited;
        use.inherited = null;
        return bytes;
    }

    /** Counts the reads that a probe would take with no copy. If this returns true, {@link #keep} or {@link #drop} must follow. */
    synchronized boolean claim(Slice stretch, List<Slice> reads) {
        Use use = use(stretch);
        use.spentBytes += reads.stream()
                .mapToLong(read -> BYTES_PER_REQUEST + read.length())
                .sum();
        if (use.claimed || use.spentBytes < stretch.length()) {
            return false;
        }
        evict(IDLE_ENOUGH_TO_GIVE_WAY, budgetBytes - stretch.length());
        use.claimed = usedBytes + stretch.length() <= budgetBytes;
        usedBytes += use.claimed ? stretch.length() : 0;
        return use.claimed;
    }

    void keep(Slice stretch, HashPages pages, byte[] bytes) {
        try {
            adopt(stretch, new Copy(pages, shelf.keep(stretch, bytes)));
        } catch (IOException e) {
            drop(stretch);
            if (warned.compareAndSet(false, true)) {
                LOG.warn("Cannot keep a copy of the record-key index, so settling reads the store: {}", e.toString());
            }
        }
    }

    void adopt(Slice stretch, Copy copy) {
        synchronized (this) {
            Use use = use(stretch);
            if (use.claimed && use.copy == null) {
                use.copy = copy;
                return;
            }
        }
        copy.bytes().free();
    }

    synchronized void drop(Slice stretch) {
        Use use = uses.remove(stretch);
        if (use != null) {
            release(stretch, use);
        }
    }

    private Use use(Slice stretch) {
        Use use = uses.computeIfAbsent(stretch, unused -> new Use());
        use.usedNanos = scheduler.nanoTime();
        return use;
    }

    private void evict(Duration idle, long downToBytes) {
        for (var oldest = uses.entrySet().iterator(); usedBytes > downToBytes && oldest.hasNext(); ) {
            Map.Entry<Slice, Use> next = oldest.next();
            if (scheduler.since(next.getValue().usedNanos).compareTo(idle) < 0) {
                return;
            }
            release(next.getKey(), next.getValue());
            oldest.remove();
        }
    }

    private void release(Slice stretch, Use use) {
        usedBytes -= use.claimed ? stretch.length() : 0;
        if (use.copy != null) {
            use.copy.bytes().free();
        }
        if (use.inherited != null) {
            use.inherited.free();
        }
    }
}
