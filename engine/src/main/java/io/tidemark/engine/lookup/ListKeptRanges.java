package io.tidemark.engine.lookup;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Task;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.IndexCopies;
import java.util.List;

/** Asks a worker which ranges of a table's record-key index it settles. */
public record ListKeptRanges(TablePaths table) implements Task<ListKeptRanges.Ranges> {
    record Ranges(List<IndexCopies.KeptRange> ranges) {}

    @Override
    public Ranges run(NodeContext node) {
        return new Ranges(node.indexCopies().keptRanges(table.root()));
    }

    @Override
    public Class<Ranges> resultType() {
        return Ranges.class;
    }
}
