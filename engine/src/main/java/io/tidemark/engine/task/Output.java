package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import java.util.function.Supplier;

/** Where a task writes: under its job's pin. */
public record Output(String prefix) {
    public Supplier<String> names(NodeContext node, String extension) {
        return () -> prefix + node.scheduler().uniqueName() + "." + extension;
    }
}
