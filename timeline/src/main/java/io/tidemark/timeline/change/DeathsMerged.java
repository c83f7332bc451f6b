package io.tidemark.timeline.change;

import io.tidemark.format.vector.DeathShard;
import io.tidemark.timeline.state.DeathLog;
import io.tidemark.timeline.state.DeathRun;
import io.tidemark.timeline.state.TableState;
import java.util.Collections;
import java.util.List;
import org.pcollections.TreePMap;

/** Swaps runs of deaths for one that has all those which are still needed. */
public record DeathsMerged(long pin, List<Long> inputs, boolean reviewed, List<DeathShard> shards) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        Checks.require(
                state.tail().log().runs().keySet().containsAll(inputs),
                "An input of the merge is no longer in the log");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        DeathLog log = draft.tail.log();
        List<DeathRun> runs = inputs.stream().map(log.runs()::get).toList();
        DeathRun merged = new DeathRun(
                runs.stream().mapToLong(DeathRun::through).max().orElseThrow(),
                runs.stream().mapToLong(DeathRun::sinceMillis).min().orElseThrow(),
                reviewed,
                shards);
        TreePMap<Long, DeathRun> others = log.runs().minusAll(inputs);
        draft.tail =
                draft.tail.with(log.with(shards.isEmpty() ? others : others.plus(Collections.max(inputs), merged)));
    }
}
