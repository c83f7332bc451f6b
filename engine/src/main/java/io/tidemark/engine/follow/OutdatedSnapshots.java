package io.tidemark.engine.follow;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.NamesReused;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Following.Reuse;
import io.tidemark.timeline.state.TableState;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that give other values under the source's new types or rules. They can expire only once a later one is followed, so the
 * verdict is recorded first, where reads and the next sequencer find it.
 */
final class OutdatedSnapshots {
    static final class Outdated extends ExpiryProof {
        private Outdated(long last, TableState state) {
            super(Objects.requireNonNullElse(state.snapshots().higherKey(last), last), state);
        }
    }

    private final Term term;

    OutdatedSnapshots(Term term) {
        this.term = term;
    }

    /** Before the record that changes their values. */
    void addAllFollowed() {
        set(new Reuse(0, Following.PENDING, term.state().snapshots().lastKey()));
    }

    boolean any() {
        return verdict() != null;
    }

    /** For a table that has followed a snapshot with the new values, or has none to follow. */
    void expire() {
        if (verdict() instanceof Reuse verdict) {
            new Outdated(verdict.lastSnapshot(), term.state()).expire(term);
            set(null);
        }
    }

    private @Nullable Reuse verdict() {
        return notes().get(Following.OTHER_VALUES);
    }

    private void set(@Nullable Reuse verdict) {

        Map<String, Reuse> notes = new TreeMap<>(notes());
        notes.compute(Following.OTHER_VALUES, (_, _) -> verdict);
        term.record(new NamesReused(notes));
    }

    private Map<String, Reuse> notes() {
        return Objects.requireNonNull(term.state().following()).reuses();
    }
}
