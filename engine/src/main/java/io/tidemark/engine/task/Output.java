package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.format.part.HashPrefix;
import java.util.List;
import java.util.function.Supplier;

/** Where a task writes: under its job's pin, or under the name of a commit's upload. */
public record Output(String prefix) {
    public Supplier<String> names(NodeContext node, String extension) {
        return () -> node.store()
                .health()
                .choose(() -> HashPrefix.tagged(prefix + node.scheduler().uniqueName() + "." + extension), List::of);
    }
}
