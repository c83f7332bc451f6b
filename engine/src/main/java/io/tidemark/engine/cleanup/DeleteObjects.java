package io.tidemark.engine.cleanup;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Task;
import java.util.List;

/** Deletes objects that no state can name again. Only sequencers of 0.3.0 and earlier send it. */
public record DeleteObjects(List<String> locations) implements Task<Integer> {
    @Override
    public Integer run(NodeContext node) {
        node.store().delete(locations);
        return locations.size();
    }

    @Override
    public Class<Integer> resultType() {
        return Integer.class;
    }
}
