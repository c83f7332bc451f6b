package io.tidemark.engine.follow;

import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.follow.TakeCensus.DeadRows;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Task;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says which rows of some files the table takes for dead at an instant, in the terms of a census. */
@Since(4)
public record CountDeadRows(List<DataFile> files, @Nullable KnownDeletes logged, long instant)
        implements Task<CountDeadRows.Counts> {
    public record Counts(List<DeadRows> byFile) {}

    @Override
    public Counts run(NodeContext node) {
        return new Counts(KnownDeletes.vectors(logged, Readers.of(node).afresh(), files).stream()
                .map(vector -> DeadRows.of(vector.deadAt(instant)))
                .toList());
    }

    @Override
    public Class<Counts> resultType() {
        return Counts.class;
    }
}
