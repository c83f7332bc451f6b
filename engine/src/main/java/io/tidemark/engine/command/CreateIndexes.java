package io.tidemark.engine.command;

import io.tidemark.core.Since;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Plans several indexes, all or none, and starts their builds. The reply is the plan's instant. */
@Since(6)
public record CreateIndexes(List<IndexPlanned> plans) implements Alteration {
    @Override
    public long run(Leadership leader) {
        return leader.follower().withCurrentColumns(() -> leader.builds().plan(plans));
    }

    @Override
    public boolean overtaken(TableState before, TableState now) {
        return plans.stream().anyMatch(plan -> new CreateIndex(plan).overtaken(before, now));
    }
}
