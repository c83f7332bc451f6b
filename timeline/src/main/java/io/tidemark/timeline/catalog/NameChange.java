package io.tidemark.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A record of the catalog. Both methods are pure, and a second copy of a change is never recorded. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "change")
@JsonSubTypes({
    @JsonSubTypes.Type(value = NameChange.Claimed.class, name = "claimed"),
    @JsonSubTypes.Type(value = NameChange.Freed.class, name = "freed"),
    @JsonSubTypes.Type(value = NameChange.DropMissed.class, name = "drop-missed"),
    @JsonSubTypes.Type(value = NameChange.RowsKept.class, name = "rows-kept"),
    @JsonSubTypes.Type(value = NameChange.RowsReleased.class, name = "rows-released"),
    @JsonSubTypes.Type(value = NameChange.BareRequestSeen.class, name = "bare-request-seen"),
    @JsonSubTypes.Type(value = NameChange.IndexDropMeant.class, name = "index-drop-meant"),
    @JsonSubTypes.Type(value = NameChange.Adopted.class, name = "adopted")
})
public sealed interface NameChange {
    String name();

    /** Whether to record it. */
    boolean decide(NameState state);

    NameState apply(NameState state);

    /** @param generation the one that its request found free. Only one table can fill it, so a late request fills none. */
    record Claimed(String name, int generation, String tableId) implements NameChange {
        @Override
        public boolean decide(NameState state) {
            return state.generation() == generation;
        }

        @Override
        public NameState apply(NameState state) {
            return state.givenTo(generation, tableId);
        }
    }

    /** The table's own log has its drop, and its request ids are saved. */
    record Freed(String name, String tableId, long lastInstant) implements NameChange {
        @Override
        public boolean decide(NameState state) {
            return state.isOf(tableId) && state.status() != NameState.Status.FREE;
        }

        @Override
        public NameState apply(NameState state) {
            return state.freedAfter(lastInstant);
        }
    }

    /** Another copy of a drop that finds nothing may come when there is a table. */
    record DropMissed(String name) implements NameChange {
        @Override
        public boolean decide(NameState state) {
            return !state.missed();
        }

        @Override
        public NameState apply(NameState state) {
            return state.noting(true, state.kept(), state.bare(), state.droppedIndexes());
        }
    }

    /** It comes before the drop. */
    record RowsKept(String name, String tableId, long untilMillis) implements NameChange {
        @Override
        public boolean decide(NameState state) {
            return !state.kept().containsKey(tableId);
        }

        @Override
        public NameState apply(NameState state) {
            return state.noting(
                    state.missed(), state.kept().plus(tableId, untilMillis), state.bare(), state.droppedIndexes());
        }
    }

    record RowsReleased(String name, String tableId) implements NameChange {
        @Override
        public boolean decide(NameState state) {
            return state.kept().containsKey(tableId);
        }

        @Override
        public NameState apply(NameState state) {
            return state.noting(state.missed(), state.kept().minus(tableId), state.bare(), state.droppedIndexes());
        }
    }

    /** The first copy decides for all. */
    record BareRequestSeen(String name, String digest, String subject) implements NameChange {
        @Override
        public boolean decide(NameState state) {
            return !state.bare().containsKey(digest);
        }

        @Override
        public NameState apply(NameState state) {
            return state.noting(
                    state.missed(), state.kept(), state.bare().plus(digest, subject), state.droppedIndexes());
        }
    }

    /** It comes before the drop. A table's events would forget that with its retention, which may be zero. */
    record IndexDropMeant(String name, String tableId, String index) implements NameChange {
        @Override
        public boolean decide(NameState state) {
            return state.isOf(tableId)
                    && state.isLive()
                    && !state.droppedIndexes().containsKey(index);
        }

        @Override
        public NameState apply(NameState state) {
            return state.noting(
                    state.missed(),
                    state.kept(),
                    state.bare(),
                    state.droppedIndexes().plus(index, true));
        }
    }

    /** What an earlier release kept of the name. */
    record Adopted(String name, NameState found) implements NameChange {
        @Override
        public boolean decide(NameState state) {
            return state.equals(NameState.UNUSED);
        }

        @Override
        public NameState apply(NameState state) {
            return found;
        }
    }
}
