package io.tidemark.timeline.log.terms;

import io.tidemark.timeline.log.terms.Segment.Kind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One listing of a log's newest names. It shows what was there throughout, and any part of what came, went or was written
 * again meanwhile.
 *
 * @param newest null before the first term
 * @param last the newest segment that is no ballot, which says where the log ends
 * @param end its last slot, or the one before its first, or else zero
 * @param showsEnd false if the listing was too short for that
 */
record Top(
        List<String> names,
        @Nullable Segment newest,
        @Nullable Segment last,
        long end,
        boolean showsEnd) {
    static Top of(List<String> names, boolean whole) {
        Segment newest = null;
        Segment last = null;
        for (String text : names) {
            if (!(Segment.parse(text).orElse(null) instanceof Segment.Name name)) {
                continue;
            }
            newest = Objects.requireNonNullElse(newest, name.segment());
            if (last != null && !last.equals(name.segment())) {
                return new Top(names, newest, last, last.firstSlot() - 1, true);
            }
            if (name.segment().kind() != Kind.BALLOT) {
                last = name.segment();
            }
            if (name.slot() > 0) {
                return new Top(names, newest, last, name.slot(), true);
            }
            if (name.isMark()) {
                return new Top(names, newest, last, name.segment().firstSlot() - 1, true);
            }
        }
        return new Top(names, newest, last, last == null ? 0 : last.firstSlot() - 1, whole);
    }

    /** Nobody writes the origin again, so it shows that the listing is of the right bucket. */
    boolean hasOrigin() {
        return names.contains(Pair.ORIGIN.first()) || names.contains(Pair.ORIGIN.second());
    }

    boolean shows(Pair pair) {
        return names.containsAll(pair.both());
    }

    /** How many of the last slot's copies it shows. */
    long copiesOfEnd() {
        return last == null || !endsWithASlot() ? 0 : copiesOf(last, end).size();
    }

    List<String> copiesOf(Segment segment, long slot) {
        return segment.copiesAmong(names, slot);
    }

    boolean hasTermAfter(Term term) {
        return newest != null && newest.term().isLaterThan(term);
    }

    boolean endsWithASlot() {
        return last != null && end >= last.firstSlot();
    }

    /** A slot can follow only in a later term, whose ballot is never deleted or written again. */
    boolean isClosed() {
        return last != null && last.kind() == Kind.SEAL && confirms(this);
    }

    /** Whether a successor is on its way to its first slot, or was lost on it. */
    boolean isChangingHands() {
        return newest != null && (newest.kind() == Kind.BALLOT || (newest.kind() == Kind.OPENING && !endsWithASlot()));
    }

    /** Whether this later listing shows that no term can have begun without seeing the end of an earlier listing. */
    boolean confirms(Top earlier) {
        return earlier.last == null || !hasTermAfter(earlier.last.term());
    }
}
