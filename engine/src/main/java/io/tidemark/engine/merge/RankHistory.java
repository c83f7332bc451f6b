package io.tidemark.engine.merge;

import io.tidemark.engine.Settings;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.TableState;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What one term's commits have done to the ranks of a table's keys. Each is appended under the lock as a link of a chain, and
 * enters the {@link RecentRanks} once it is durable. A commit on its way holds the last link that it has taken into account.
 */
public final class RankHistory {
    /** So that a large commit keeps no other waiting. */
    static final int KEYS_PER_STEP = 4096;

    /** An entry takes 32 bytes to a tail's 9, so with the default setting they have a twelfth of the heap. */
    private static final int SHARE_OF_TAIL_KEYS = 12;

    sealed interface Effect {}

    /** @param rows by key, the rank of its live row, if it is among the {@code written} */
    @SuppressWarnings("ArrayRecordComponent")
    record Writes(CommitWrites writes, BitSet written, long[] rows) implements Effect {}

    /** Rows were deleted by condition, or given up. */
    record Removal() implements Effect {}

    /** Deleted rows may have come back. */
    record Revival(long greatest) implements Effect {}

    /** An effect lies on the way to its link, so it goes once nobody holds an earlier one. */
    record Step(Effect effect, Link to) {}

    static final class Link {
        final long instant;
        volatile @Nullable Step next;

        private Link(long instant) {
            this.instant = instant;
        }
    }

    private final Term term;
    private final RecentRanks recent;
    private final AtomicBoolean absorbing = new AtomicBoolean();
    private volatile Link absorbed;
    private final AtomicLong absorbedKeys = new AtomicLong();

    // Only the sequencer's thread uses these.
    private Link last;
    private long revivals;

    /** Before the term takes its first commit. */
    public RankHistory(Term term) {
        TableState state = term.state();
        this.term = term;
        this.recent = new RecentRanks(
                term.scheduler().heap(),
                state.schema().ranked() ? mostKeys(term.settings()) : 0,
                state.tail().ranks().greatest());
        this.last = new Link(state.instant());
        this.absorbed = last;
        var unused = term.sequencer().ended().whenComplete((_, _) -> recent.close());
    }

    static long mostKeys(Settings settings) {
        return settings.tailHeapKeys() / SHARE_OF_TAIL_KEYS;
    }

    long absorbedKeys() {
        return absorbedKeys.get();
    }

    RecentRanks recent() {
        return recent;
    }

    /** It is durable, and {@link #recent} has it and all before it. */
    Link absorbed() {
        return absorbed;
    }

    /** Under the lock, before each commit. Any write that left no link has changed rows by other means than their keys. */
    void noteOtherWrites(TableState state) {
        long lastWrite = state.snapshots().isEmpty()
                ? 0
                : state.snapshots().lastEntry().getValue().lastWrite();
        if (lastWrite > last.instant) {
            long now = term.lostFiles().revivals();
            append(lastWrite, now > revivals ? new Revival(state.tail().ranks().greatest()) : new Removal());
            revivals = now;
        }
    }

    void append(long instant, Effect effect) {
        Link link = new Link(instant);
        last.next = new Step(effect, link);
        last = link;
    }

    /** Takes in the links that are durable, unless another thread is doing that. */
    public void absorb() {
        while (nextDurable() != null && absorbing.compareAndSet(false, true)) {
            try {
                if (nextDurable() instanceof Step step) {
                    absorb(step.effect());
                    absorbed = step.to();
                }
            } finally {
                absorbing.set(false);
            }
        }
    }

    private @Nullable Step nextDurable() {
        return absorbed.next instanceof Step next
                        && next.to().instant <= term.state().instant()
                ? next
                : null;
    }

    private void absorb(Effect effect) {
        switch (effect) {
            case Writes(CommitWrites writes, BitSet written, long[] rows) -> {
                absorbedKeys.addAndGet(rows.length);
                for (int from = 0; from < rows.length; from += KEYS_PER_STEP) {
                    recent.note(writes.keys(), from, Math.min(rows.length, from + KEYS_PER_STEP), written, rows);
                }
            }
            case Removal _ -> recent.doubt();
            case Revival(long greatest) -> recent.forget(greatest);
        }
    }
}
