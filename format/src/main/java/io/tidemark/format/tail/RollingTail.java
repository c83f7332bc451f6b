package io.tidemark.format.tail;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A server's tail of one table. It reads each commit once, merges segments so that a probe visits about as many as
 * the logarithm of the commits, and lets go of what has been settled.
 */
public final class RollingTail {
    /** Settled writes stay this long, for readers that took their table state just before the settling. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private static final Duration USUAL_LOAD = Duration.ofMillis(200);
    private static final Duration IDLE_AFTER = Duration.ofSeconds(5);

    private static final int MAX_KEYS_TO_MERGE_INLINE = 1 << 15;

    /** The keys of the commits in {@code (after, through]}, in write order. */
    public interface Commits {
        List<PartKeys> between(long after, long through);
    }

    private record Held(TailIndex tail, long after, long through) {}

    private record Floor(long instant, long seenAtNanos) {}

    private record Extension(CompletableFuture<?> done, boolean cold) {}

    private final TailLoader loader;

    private final Scheduler scheduler;
    private final TailBudget budget;
    private final long mostKeysOfAll;
    private final AtomicReference<Held> held = new AtomicReference<>(new Held(TailIndex.EMPTY, -1, -1));
    private final AtomicReference<@Nullable Extension> extending = new AtomicReference<>();
    private final AtomicBoolean merging = new AtomicBoolean();
    private volatile Floor floor = new Floor(-1, 0);
    private volatile long usedNanos;
    private RollingTail successor = this;
    private long lastMove;

    /** With no limit. */
    public RollingTail(TailLoader loader, Scheduler scheduler) {
        this(loader, scheduler, new TailBudget(), Long.MAX_VALUE);
    }

    /** @param mostKeysOfAll of the tails that share the budget */
    public RollingTail(TailLoader loader, Scheduler scheduler, TailBudget budget, long mostKeysOfAll) {
        this.budget = budget;
        this.mostKeysOfAll = mostKeysOfAll;
        this.loader = loader;
        this.scheduler = scheduler;
    }

    /**
     * A tail with at least the commits in {@code (settled, through]}. Null if some of them have been settled and let go,
     * so that the reader needs a newer state. Loading them again for each such reader would overwhelm the server.
     * Throws {@link NoRoomException} if other tables' tails leave it no room.
     */
    public @Nullable TailIndex covering(long settled, long through, Commits commits) {
        release(settled);
        if (through <= settled) {
            return TailIndex.EMPTY;
        }
        usedNanos = scheduler.nanoTime();
        while (true) {
            Held now = held();
            if (now.after() > settled) {
                return null;
            }
            if (now.through() >= through) {
                return now.tail();
            }
            Extension mine = new Extension(new CompletableFuture<>(), now.through() <= settled);
            Extension theirs = extending.compareAndExchange(null, mine);
            if (theirs != null) {
                await(theirs);
                continue;
            }
            StoreFault fault = null;
            try {
                extend(settled, through, commits);
            } catch (StoreFault e) {
                fault = e;
                throw e;
            } finally {
                usedNanos = scheduler.nanoTime();
                budget.set(this, current().keys());
                extending.set(null);
                // Otherwise those who wait would each try a long load in turn.
                if (fault != null && mine.cold()) {
                    mine.done().completeExceptionally(fault);
                }
                mine.done().complete(null);
            }
            merge();
        }
    }

    /**
     * A tail remembers where each commit's keys are stored, so states in which some have moved need another. A reader with an
     * older state gets one to itself.
     */
    public synchronized RollingTail afterMove(long movedAt) {
        if (movedAt > lastMove) {
            successor.tryForget();
            budget.shrink(successor);
            successor = new RollingTail(loader, scheduler, budget, mostKeysOfAll);
            lastMove = movedAt;
        }
        return movedAt == lastMove ? successor : new RollingTail(loader, scheduler, budget, mostKeysOfAll);
    }

    private void await(Extension extension) {
        if (extension.cold() && !scheduler.awaitDone(extension.done(), USUAL_LOAD)) {
            scheduler.idle(() -> scheduler.awaitWhileWanted(extension.done()));
        }
        scheduler.awaitWhileWanted(extension.done());
    }

    public TailIndex current() {
        return held().tail();
    }

    private Held held() {
        return Objects.requireNonNull(held.get());
    }

    public boolean merging() {
        return merging.get();
    }

    private void extend(long settled, long through, Commits commits) {
        Held before = held();
        long had = before.through();
        if (had >= through) {
            return;
        }
        List<PartKeys> parts = commits.between(Math.max(had, settled), through);
        long kept = had < settled ? 0 : before.tail().keys();
        if (!budget.grow(
                this,
                kept + parts.stream().mapToLong(part -> part.keys().count()).sum(),
                mostKeysOfAll)) {
            forget();
            throw new NoRoomException(
                    ErrorCode.UNAVAILABLE,
                    "The written keys of several tables wait to be settled, and this server has no room for this table's."
                            + " Check that there are workers, and repeat the request.");
        }
        // A load that ended with each caller's patience might never be whole.
        List<TailSegment> added = scheduler.forAll(() -> loader.load(parts)).segments();
        held.updateAndGet(now -> {
            List<TailSegment> segments =
                    new ArrayList<>(had < settled ? List.of() : now.tail().segments());
            segments.addAll(added);
            return new Held(
                    new TailIndex(segments, null),
                    had < settled ? Math.max(settled, now.after()) : now.after(),
                    through);
        });
    }

    boolean growing() {
        return extending.get() != null;
    }

    boolean idle() {
        return scheduler.since(usedNanos).compareTo(IDLE_AFTER) >= 0;
    }

    /** Lets go of all its keys, unless more are being loaded: those would then pass for the whole tail. */
    boolean tryForget() {
        Extension pause = new Extension(new CompletableFuture<>(), false);
        if (!extending.compareAndSet(null, pause)) {
            return false;
        }
        forget();
        extending.set(null);
        pause.done().complete(null);
        return true;
    }

    private void forget() {
        held.updateAndGet(now -> new Held(TailIndex.EMPTY, now.after(), Math.min(now.after(), now.through())));
    }

    private void release(long settled) {
        Floor seen = floor;
        if (seen.instant() > held().after()) {
            if (scheduler.since(seen.seenAtNanos()).compareTo(GRACE) >= 0) {
                held.updateAndGet(now -> withoutSettled(now, seen.instant()));
                budget.shrink(this);
            }
        } else if (settled > seen.instant()) {
            floor = new Floor(settled, scheduler.nanoTime());
        }
    }

    private static Held withoutSettled(Held now, long settled) {
        List<TailSegment> kept = now.tail().segments().stream()
                .filter(segment -> segment.last().instant() > settled)
                .toList();
        return new Held(new TailIndex(kept, null), Math.max(now.after(), settled), now.through());
    }

    private void merge() {
        if (merging.compareAndSet(false, true)) {
            mergeAll(false);
        }
    }

    private void mergeAll(boolean inBackground) {
        boolean handedOver = false;
        try {
            for (List<TailSegment> next = nextPair(); !next.isEmpty(); next = nextPair()) {
                if (!inBackground && next.stream().mapToInt(TailSegment::size).sum() > MAX_KEYS_TO_MERGE_INLINE) {
                    scheduler.start(() -> mergeAll(true));
                    handedOver = true;
                    return;
                }
                replace(next, next.get(0).merge(next.get(1)));
            }
        } finally {
            if (!handedOver) {
                merging.set(false);
            }
        }
    }

    /**
     * The smallest neighbours of which the earlier is less than twice as large, or nothing. Taking the latest would feed
     * a backlog into one growing segment, a commit at a time.
     */
    private List<TailSegment> nextPair() {
        List<TailSegment> segments = current().segments();
        List<TailSegment> best = List.of();
        int bestKeys = TailSegment.MAX_KEYS + 1;
        for (int i = 0; i + 1 < segments.size(); i++) {
            int earlier = segments.get(i).size();
            int later = segments.get(i + 1).size();
            if (earlier < 2 * later && earlier + later < bestKeys) {
                best = segments.subList(i, i + 2);
                bestKeys = earlier + later;
            }
        }
        return best;
    }

    private void replace(List<TailSegment> old, TailSegment replacement) {
        held.updateAndGet(now -> {
            List<TailSegment> segments = new ArrayList<>(now.tail().segments());
            int at = Collections.indexOfSubList(segments, old);
            if (at < 0) {
                return now;
            }
            segments.subList(at, at + old.size()).clear();
            segments.add(at, replacement);
            return new Held(new TailIndex(segments, null), now.after(), now.through());
        });
    }
}
