package io.tidemark.timeline.log;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One server's view of a table's log. It follows the log, and gives reads that see every acknowledged commit. */
public final class Timeline {
    private static final int MAX_READ_AHEAD = 32;
    private static final int SLOTS_PER_BOUNDARY_CHECK = 512;

    private final TableLog log;
    private final Scheduler scheduler;
    private volatile Head head = Head.START;
    private @Nullable CompletableFuture<Head> nextConfirmation;
    private boolean confirming;
    private final AtomicLong promisedInstant = new AtomicLong();

    public Timeline(TableLog log, Scheduler scheduler) {
        this.log = log;
        this.scheduler = scheduler;
    }

    public TableLog log() {
        return log;
    }

    /** The newest head seen so far: true, but perhaps not the latest. */
    public Head known() {
        Head seen = head;
        return seen.slot() == 0 ? fresh() : seen;
    }

    /** A head at least as new as the log was when this call began. Concurrent calls share one confirmation. */
    public Head fresh() {
        CompletableFuture<Head> confirmation;
        boolean first;
        synchronized (this) {
            // Never the confirmation in flight: it may have looked before this call began.
            if (nextConfirmation == null) {
                nextConfirmation = new CompletableFuture<>();
            }
            confirmation = nextConfirmation;
            first = !confirming;
            confirming = true;
        }
        if (first) {
            confirm();
        }
        return scheduler.await(confirmation);
    }

    /** Catches up with an instant that a sequencer has published. From now on, a log that ends before it is damaged. */
    public void reach(long instant) {
        promisedInstant.accumulateAndGet(instant, Math::max);
        if (head.state().instant() < instant) {
            fresh();
        }
    }

    /** As {@link #fresh}, but also makes sure that the end found is not a hole left by a lost slot. */
    public Head freshAndWhole() {
        Head end = fresh();
        if (log.exists(end.slot() + 2) && fresh().slot() == end.slot()) {
            throw log.missingSlot(end.slot() + 1);
        }
        return head;
    }

    /** Frees the memory of a table that is known to be dropped, and returns what remains. */
    public synchronized Head forgetDroppedContents() {
        head = new Head(head.slot(), head.token(), head.state().emptied());
        return head;
    }

    synchronized Head advance(Head durable) {
        if (durable.slot() > head.slot()) {
            head = durable;
        }
        return head;
    }

    private void confirm() {
        CompletableFuture<Head> confirmation;
        synchronized (this) {
            confirmation = Objects.requireNonNull(nextConfirmation);
            nextConfirmation = null;
        }
        try {
            long promised = promisedInstant.get();
            Head end = head.slot() == 0 ? load() : advance(readToEnd(head));
            if (end.state().instant() < promised) {
                throw log.missingSlot(end.slot() + 1);
            }
            confirmation.complete(end);
        } catch (RuntimeException | Error e) {
            confirmation.completeExceptionally(e);
        }
        synchronized (this) {
            confirming = nextConfirmation != null;
            if (!confirming) {
                return;
            }
        }
        scheduler.start(this::confirm);
    }

    private Head load() {
        long mustReach = Math.max(1, log.highestListedSlot());
        Head end = readToEnd(checkpointAfter(Head.START).orElse(Head.START));
        if (end.slot() < mustReach) {
            throw log.missingSlot(end.slot() + 1);
        }
        return advance(end);
    }

    private Head readToEnd(Head from) {
        Head reached = from;
        while (true) {
            List<byte[]> batches = readAfter(reached.slot());
            if (!log.trusts(reached.slot() + 1)) {
                reached = checkpointAfter(reached).orElseThrow(log::missingCheckpoint);
                continue;
            }
            for (byte[] batch : batches) {
                // This server's own sequencer may have applied the slot already.
                Head shared = head;
                reached = shared.slot() == reached.slot() + 1 ? shared : log.replay(reached, batch);
            }
            if (batches.size() < SLOTS_PER_BOUNDARY_CHECK) {
                return reached;
            }
        }
    }

    /** Reads up to the first absent slot, further ahead the longer the log turns out to be. */
    private List<byte[]> readAfter(long slot) {
        List<byte[]> batches = new ArrayList<>();
        while (batches.size() < SLOTS_PER_BOUNDARY_CHECK) {
            long next = slot + 1 + batches.size();
            int ahead = Math.clamp(batches.size(), 1, MAX_READ_AHEAD);
            for (Optional<byte[]> batch :
                    scheduler.map(LongStream.range(next, next + ahead).boxed().toList(), ahead, log::read)) {
                if (batch.isEmpty()) {
                    return batches;
                }
                batches.add(batch.get());
            }
        }
        return batches;
    }

    private Optional<Head> checkpointAfter(Head reached) {
        long slot = log.latestCheckpointSlot();
        while (slot > reached.slot()) {
            try {
                return Optional.of(log.readCheckpoint(slot));
            } catch (MissingObjectException trimmed) {
                long newer = log.latestCheckpointSlot();
                if (newer == slot) {
                    throw trimmed;
                }
                slot = newer;
            }
        }
        return Optional.empty();
    }
}
