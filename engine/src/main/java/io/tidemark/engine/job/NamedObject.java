package io.tidemark.engine.job;

import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Shard;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.MarkerRun;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.util.Objects;
import java.util.stream.Stream;

/** The kinds of object that a table's state can name. Cleanup, purges, repairs and backups all go by these. Several may share one object. */
public sealed interface NamedObject {
    String location();

    /** Whether the table cannot do without it, and cannot make it again. A twin may stand in for it. */
    boolean isIrreplaceableIn(TableState state);

    /** Its own, and its twin's if it may have one. */
    default Stream<String> locations() {
        return Stream.of(location());
    }

    /** Such an object of an earlier release may have no twin yet. */
    sealed interface Twinned extends NamedObject {
        @Override
        default Stream<String> locations() {
            return Stream.of(location(), Twins.of(location()));
        }

        @Override
        default boolean isIrreplaceableIn(TableState state) {
            return true;
        }
    }

    sealed interface Replaceable extends NamedObject {
        @Override
        default boolean isIrreplaceableIn(TableState state) {
            return false;
        }
    }

    record Rows(DataFile file) implements NamedObject {
        @Override
        public String location() {
            return file.source().location();
        }

        @Override
        public boolean isIrreplaceableIn(TableState state) {
            return state.retains(file.id());
        }
    }

    record Sums(@Override String location) implements Replaceable {}

    record Vectors(@Override String location) implements Twinned {}

    record Keys(PartKeys part) implements Twinned {
        @Override
        public String location() {
            return part.keys().slice().location();
        }

        /** Those of rows can be read from their file. Keys that have been moved may outlast that at any time. */
        @Override
        public boolean isIrreplaceableIn(TableState state) {
            return part.keys().count() > 0
                    && (state.files().addedBy(part) == null
                            || location().startsWith(state.paths().work()));
        }
    }

    record Deletes(DeleteLogShard shard) implements Twinned {
        @Override
        public String location() {
            return shard.slice().location();
        }
    }

    record Entries(Layout layout, Shard shard) implements Replaceable {
        @Override
        public String location() {
            return shard.slice().location();
        }
    }

    record Receipts(ReceiptRun run) implements Twinned {
        @Override
        public String location() {
            return run.location();
        }
    }

    /** @param ofPeaks those only spare a new sequencer some lookups */
    record Markers(MarkerRun run, boolean ofPeaks) implements Twinned {
        @Override
        public String location() {
            return Objects.requireNonNull(run.location());
        }

        @Override
        public boolean isIrreplaceableIn(TableState state) {
            return !ofPeaks;
        }
    }

    /** The rows that a running deletion has found in one file. */
    record FoundRows(Slice vector) implements Replaceable {
        @Override
        public String location() {
            return vector.location();
        }
    }
}
