package io.tidemark.migrate;

import io.tidemark.engine.cluster.server.SourceDoubts;
import io.tidemark.timeline.state.TableState;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Checks a read for one fault of an earlier release, and then passes it to the checks for the others. */
abstract class ChainedDoubts implements SourceDoubts {
    private final SourceDoubts others;

    ChainedDoubts(SourceDoubts others) {
        this.others = others;
    }

    /** Throws if this fault may have made the instant wrong. */
    abstract void requireNone(TableState table, long instant);

    @Override
    public boolean areRight(TableState state, long instant) {
        return others.areRight(state, instant);
    }

    @Override
    public long awaitLatest(TableState known, long reached, Supplier<TableState> fresh) {
        return others.awaitLatest(known, reached, fresh);
    }

    @Override
    public void requireNoDifference(TableState state, long instant) {
        requireNone(state, instant);
        others.requireNoDifference(state, instant);
    }

    @Override
    public LongConsumer checkOfFiles(TableState state, long instant) {
        requireNone(state, instant);
        return others.checkOfFiles(state, instant);
    }
}
