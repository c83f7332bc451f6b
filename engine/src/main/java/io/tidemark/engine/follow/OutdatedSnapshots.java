package io.tidemark.engine.follow;

import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.change.NamesReused;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Following.Reuse;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.Map;
import java.util.NavigableMap;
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
    private @Nullable Schema comparedWith;
    private long comparedBefore;

    OutdatedSnapshots(Term term) {
        this.term = term;
    }

    /** Before the record that changes their values. */
    void addAllFollowed() {
        set(new Reuse(0, Following.PENDING, term.state().snapshots().lastKey()));
    }

    /**
     * For a table that has reached the head. A rollback makes a snapshot of other columns the latest, which is right only until the
     * next one comes. Earlier releases also took the loss of a default for no change.
     */
    void addThoseOfOtherColumns(SourceHead head) {
        NavigableMap<Long, Snapshot> snapshots = term.state().snapshots();
        if (!any()) {
            long from = head.schema().equals(comparedWith) ? comparedBefore : 0;
            snapshots.headMap(snapshots.lastKey(), false).descendingMap().values().stream()
                    .takeWhile(snapshot -> snapshot.instant() >= from)
                    .filter(snapshot -> head.schemaOfFollowed(snapshot.id())
                            .filter(then -> Retyping.between(then, head))
                            .isPresent())
                    .findFirst()
                    .ifPresent(last -> set(new Reuse(0, Following.PENDING, last.instant())));
            comparedWith = head.schema();
            comparedBefore = snapshots.lastKey();
        }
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
