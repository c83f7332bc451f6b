package io.tidemark.timeline.change;

import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.TableState;
import java.util.Collections;
import java.util.List;
import org.pcollections.TreePMap;

/** Swaps runs of deletes for one that has all those which are still needed. */
public record DeletesMerged(long pin, List<Long> inputs, boolean reviewed, List<DeleteLogShard> shards)
        implements Change {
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
        DeleteLog log = draft.tail.log();
        List<DeleteLogRun> runs = inputs.stream().map(log.runs()::get).toList();
        DeleteLogRun merged = new DeleteLogRun(
                runs.stream().mapToLong(DeleteLogRun::through).max().orElseThrow(),
                runs.stream().mapToLong(DeleteLogRun::sinceMillis).min().orElseThrow(),
                reviewed,
                shards,
                runs.stream().allMatch(DeleteLogRun::certain),
                runs.stream().anyMatch(DeleteLogRun::byPart));
        TreePMap<Long, DeleteLogRun> others = log.runs().minusAll(inputs);
        draft.tail =
                draft.tail.with(log.with(shards.isEmpty() ? others : others.plus(Collections.max(inputs), merged)));
    }
}
