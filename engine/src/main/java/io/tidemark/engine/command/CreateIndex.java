package io.tidemark.engine.command;

import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Plans an index and starts its build. The reply is the index's id. */
public record CreateIndex(IndexPlanned plan) implements Alteration {
    /** All or none. A lone plan needs no feature level. */
    public static Alteration of(List<IndexPlanned> plans) {
        return plans.size() == 1 ? new CreateIndex(plans.getFirst()) : new CreateIndexes(plans);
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
