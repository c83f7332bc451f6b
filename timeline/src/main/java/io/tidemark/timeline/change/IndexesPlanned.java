package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Since;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/**
 * Plans several indexes, all or none. Each takes an instant as its id, and the last of those is the plan's.
 *
 * @param stepwise each takes the next free instant. Without it they count on from the first, and several can meet on the one behind
 *     a followed table's names.
 */
@Since(6)
public record IndexesPlanned(
        List<IndexPlanned> plans, @Since(STEPWISE_LEVEL) boolean stepwise) implements Change {
    private static final int STEPWISE_LEVEL = 7;

    /** A lone plan needs no feature level. */
    public static Change of(List<IndexPlanned> plans, TableHeader table) {
        return plans.size() == 1 ? plans.getFirst() : new IndexesPlanned(plans, table.level() >= STEPWISE_LEVEL);
    }

    /** Throws unless a table with this header and no index can have them all. */
    public static void check(List<IndexPlanned> plans, TableHeader table) {
        Set<String> names = new HashSet<>();
        for (IndexPlanned plan : plans) {
            plan.check(table);
            if (!names.add(plan.name())) {
                throw ErrorCode.INVALID.error("Invalid indexes: two have the name '" + plan.name() + "'");
            }
        }
        if (!plans.isEmpty()) {
            FeatureLevel.checkAllows(table.level(), of(plans, table));
        }
    }

    @Override
    public Verdict decide(TableState state) {
        check(plans, state.header());
        List<Verdict> verdicts = plans.stream().map(plan -> plan.decide(state)).toList();
        int missing = verdicts.indexOf(Verdict.RECORD);
        if (missing < 0) {
            return verdicts.getLast();
        }
        if (verdicts.stream().allMatch(Verdict.RECORD::equals)) {
            if (!stepwise && meetsNames(state)) {
                throw ErrorCode.REFUSED.error("Cannot plan these indexes together at this instant below feature level "
                        + STEPWISE_LEVEL + ". Create them one at a time, or upgrade every node first.");
            }
            return Verdict.RECORD;
        }
        throw ErrorCode.NOT_FOUND.error(
                "This request made index '" + plans.get(missing).name() + "', which has been dropped since");
    }

    private boolean meetsNames(TableState state) {
        long first = SnapshotInstants.firstFree(state.snapshots(), state.instant() + 1);
        return lastFrom(first, state.snapshots()) != first + plans.size() - 1;
    }

    private long lastFrom(long first, NavigableMap<Long, Snapshot> snapshots) {
        long last = first;
        for (int i = 1; i < plans.size(); i++) {
            last = SnapshotInstants.firstFree(snapshots, last + 1);
        }
        return last;
    }

    @Override
    public void apply(Draft draft) {
        long first = draft.instant;
        long last = stepwise ? lastFrom(first, draft.snapshots) : first + plans.size() - 1;
        for (int i = 0; i < plans.size(); i++) {
            draft.skipTo(stepwise && i > 0 ? draft.instant + 1 : first + i);
            plans.get(i).apply(draft, last);
        }
    }
}
