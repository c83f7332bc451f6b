package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Since;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Plans several indexes, all or none. Each takes an instant as its id, and the last of those is the plan's. */
@Since(6)
public record IndexesPlanned(List<IndexPlanned> plans) implements Change {
    /** A lone plan needs no feature level. */
    public static Change of(List<IndexPlanned> plans) {
        return plans.size() == 1 ? plans.getFirst() : new IndexesPlanned(plans);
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
            FeatureLevel.checkAllows(table.level(), of(plans));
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
            return Verdict.RECORD;
        }
        throw ErrorCode.NOT_FOUND.error(
                "This request made index '" + plans.get(missing).name() + "', which has been dropped since");
    }

    @Override
    public void apply(Draft draft) {
        long first = draft.instant;
        for (int i = 0; i < plans.size(); i++) {
            draft.skipTo(first + i);
            plans.get(i).apply(draft, first + plans.size() - 1);
        }
    }
}
