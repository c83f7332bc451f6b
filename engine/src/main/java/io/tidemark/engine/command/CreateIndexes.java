package io.tidemark.engine.command;

import io.tidemark.core.Since;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/**
 * Plans indexes, all or none, and starts their builds. The reply is the plan's instant.
 *
 * @param ofNewTable this request has just taken the table in, so its columns are the source's
 */
@Since(6)
public record CreateIndexes(List<IndexPlanned> plans, boolean ofNewTable) implements Alteration {
    @Override
    public long run(Leadership leader) {
        return ofNewTable
                ? leader.builds().plan(plans)
                : leader.follower().withCurrentColumns(() -> leader.builds().plan(plans));
    }

    @Override
    public boolean overtaken(TableState before, TableState now) {
        return plans.stream().anyMatch(plan -> new CreateIndex(plan).overtaken(before, now));
    }
}
