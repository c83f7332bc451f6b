package io.tidemark.engine.follow;

import io.tidemark.engine.job.Term;
import io.tidemark.format.run.Included;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.timeline.change.IndexDropped;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import java.time.Duration;
import java.util.List;

/** A replaced table may keep a column's id and make it nested. No entry can carry that, so its index is built without it. */
record NestedIncludes(Term term) {
    void leaveOut() {
        for (Index index : term.state().indexes().values()) {
            if (index.maintained()
                    && index.spec().included() instanceof Included included
                    && !namesNow(included.carried(), true).isEmpty()) {
                IndexPlanned again = new IndexPlanned(
                        index.plan().requestId(),
                        index.name(),
                        index.spec().terms().texts(),
                        index.spec().layout(),
                        index.maxRowsPerSecond(),
                        namesNow(included.askedColumns(), false));
                var dropped = term.sequencer().submit(new IndexDropped(index.id()), Duration.ZERO);
                term.record(again);
                term.scheduler().await(dropped);
            }
        }
    }

    private List<String> namesNow(List<Column> columns, boolean nested) {
        return columns.stream()
                .flatMap(old -> FieldPaths.withId(term.state().schema(), old.id()).stream()
                        .filter(now -> now.type().nested() == nested))
                .map(Column::name)
                .toList();
    }
}
