package io.tidemark.engine.cleanup;

import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Task;
import io.tidemark.format.part.TablePaths;
import org.jspecify.annotations.Nullable;

/**
 * Has a worker erase its copies of a table's deleted runs, and what its disk cache has of deleted objects. One that misses this does so by itself later.
 *
 * @param released what the locations of the table's released files begin with, if it has any
 */
@Since(6)
public record EraseCopies(
        TablePaths table, @Since(7) @Nullable String released) implements Task<Boolean> {
    @Override
    public Boolean run(NodeContext node) {
        node.indexCopies().eraseDeleted(node.store(), table.root());
        node.store().eraseCached(released);
        return true;
    }

    @Override
    public Class<Boolean> resultType() {
        return Boolean.class;
    }
}
