package io.tidemark.engine.settling;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.build.Builds;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.change.IndexDropped;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Gives a large keyed table that takes writes a record-key index of its own, for as long as its owner has made none. */
public record KeyIndexing(Term term, Builds builds) {
    public static final String NAME = "tidemark_key";

    /** Heavy ingest needs the index on a smaller table, whose keys would be read again and again. */
    private static final int ROWS_PER_KEY = 12;

    /** Without the index, each append that may replace no row reads all the keys. */
    private static final int TIMES_SOONER_FOR_APPENDS = 25;

    /** Any commit with a late row or an update would read them all, and those come many times a second. */
    private static final int TIMES_SOONER_FOR_MERGES = 1000;

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofHours(1);

    /** Returns whether it planned the index.  */
    boolean begin() {
        TableState state = term.state();
        long rows = state.files().live().rows() + ROWS_PER_KEY * state.tail().keyCount();
        Optional<IndexPlanned> plan = planFor(state, rows, term.node());
        plan.map(List::of).ifPresent(builds::plan);
        return plan.isPresent();
    }

    /** The index that a table should get before an append looks for its keys there. */
    public static Optional<IndexPlanned> planForAppends(TableState state, NodeContext node) {
        return planFor(state, TIMES_SOONER_FOR_APPENDS * state.files().live().rows(), node)
                .filter(_ -> state.indexes().values().stream()
                        .noneMatch(index ->
                                index.maintained() && index.spec().terms().identifyRowsOf(state.schema())));
    }

    /** The same before a commit reads the rows of its keys. */
    public static Optional<IndexPlanned> planForMerges(TableState state, NodeContext node) {
        return planFor(state, TIMES_SOONER_FOR_MERGES * state.files().live().rows(), node)
                .filter(_ -> state.indexes().values().stream()
                        .noneMatch(index -> index.maintained() && index.spec().encodesKeyOf(state.schema())));
    }

    private static Optional<IndexPlanned> planFor(TableState state, long rows, NodeContext node) {
        if (state.following() != null
                || rows < node.settings().keyIndexRows()
                || state.findIndex(NAME).isPresent()
                || IndexShare.onKey(state).anyMatch(Index::maintained)) {
            return Optional.empty();
        }
        List<String> key =
                state.schema().keyColumns().stream().map(Column::name).toList();
        return Optional.of(new IndexPlanned(node.scheduler().uniqueName(), NAME, key, Layout.HASH, 0));
    }

    /** Drops it once the owner's is ready, or a while after it has failed, so that it is tried again. */
    public void dropIfUseless() {
        TableState state = term.state();
        boolean replaced = IndexShare.onKey(state)
                .anyMatch(index -> index.ready() && !index.name().equals(NAME));
        long longAgo = term.scheduler().nowMillis() - PAUSE_AFTER_FAILURE.toMillis();
        IndexShare.onKey(state)
                .filter(index -> index.name().equals(NAME))
                .filter(index ->
                        replaced || (!index.maintained() && index.plan().timeMillis() < longAgo))
                .forEach(index -> term.record(new IndexDropped(index.id())));
    }
}
