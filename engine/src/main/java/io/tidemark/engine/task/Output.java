package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.format.part.HashPrefix;
import io.tidemark.store.Twins;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Where a task writes: under its job's pin, or under the name of a commit's upload. */
public record Output(String prefix) {
    /** Vectors, shards of the delete log and key sets. */
    private static final Set<String> WITH_TWINS = Set.of("vectors", "deaths", "keys");

    public Supplier<String> names(NodeContext node, String extension) {
        return () -> node.store()
                .health()
                .choose(
                        () -> HashPrefix.tagged(prefix + node.scheduler().uniqueName() + "." + extension),
                        name -> WITH_TWINS.contains(extension) ? List.of(name, Twins.of(name)) : List.of(name));
    }
}
