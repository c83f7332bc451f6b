package io.tidemark.engine.cluster.server;

import io.tidemark.engine.follow.Findings;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.Sources;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Holds up the reads of one table that an earlier release may have followed wrongly, until its source has shown otherwise. */
public interface SourceDoubts {
    SourceDoubts NONE = new SourceDoubts() {};

    /** What the server does to settle a doubt. */
    interface Means {
        /** Compares an instant with the source, or at least these files, and has it mended. Empty if it cannot tell. */
        Optional<Findings> compare(long instant, Predicate<DataFile> suspects);

        SourceHead look();

        Sources sources();

        void wakeTable();
    }

    /** It does not wait, but begins the comparison that is missing. */
    default boolean areRight(TableState state, long instant) {
        return true;
    }

    /** Returns an instant that shows no difference: the one that was reached, or the latest once the table has been mended. */
    default long awaitLatest(TableState known, long reached, Supplier<TableState> fresh) {
        return reached;
    }

    /** Throws {@code unavailable} unless the instant proves right as far as it can be compared. */
    default void requireNoDifference(TableState state, long instant) {}

    /** For one read. It gets the ids of the files whose rows are given, and throws {@code unavailable} for one that stays unproven. */
    default LongConsumer checkOfFiles(TableState state, long instant) {
        return _ -> {};
    }
}
