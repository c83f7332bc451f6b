package io.tidemark.engine.command;

import io.tidemark.core.FeatureLevel;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.IndexesPlanned;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Plans an index and starts its build. The reply is the index's id. */
public record CreateIndex(IndexPlanned plan) implements Alteration {
    /** All or none. A lone plan needs no feature level. */
    public static Alteration of(List<IndexPlanned> plans) {
        return plans.size() == 1 ? new CreateIndex(plans.getFirst()) : new CreateIndexes(plans, false);
    }

    /** For a table that the same request takes in. */
    public static List<Command> ofNewTable(List<IndexPlanned> plans, TableHeader table) {
        IndexesPlanned.check(plans, table);
        if (plans.isEmpty()) {
            return List.of();
        }
        return List.of(
                table.level() < FeatureLevel.declaredOn(CreateIndexes.class)
                        ? of(plans)
                        : new CreateIndexes(plans, true));
    }

    @Override
    public long run(Leadership leader) {
        return leader.follower().withCurrentColumns(() -> leader.builds().plan(List.of(plan)));
    }

    @Override
    public boolean overtaken(TableState before, TableState now) {
        boolean eventsExpired = now.horizon() > before.instant() + 1;
        return now.findIndex(plan.name()).isEmpty()
                && (eventsExpired
                        || now.history().tailMap(before.instant(), false).values().stream()
                                .anyMatch(event -> event.kind() == Event.Kind.DROP_INDEX
                                        && event.detail().equals(plan.name())));
    }
}
