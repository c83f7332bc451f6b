package io.tidemark.timeline.change;

import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives a run all its shards anew, with the damaged ones replaced. The new ones lack the entries of expired files, so the
 * run gets a new id, under which nothing is cached.
 */
public record RunRepaired(long pin, long index, long run, List<Shard> shards) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.recordIf(state.index(index).coverage().runs().containsKey(run), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(index, coverage -> {
            StoredRun old = Objects.requireNonNull(coverage.runs().get(run));
            Set<String> kept =
                    shards.stream().map(shard -> shard.slice().location()).collect(Collectors.toSet());
            return coverage.minusRuns(List.of(run))
                    .plus(
                            new Run(old.run().fileIds(), old.run().fileRows(), shards),
                            old.timeMillis(),
                            old.damaged().stream().filter(kept::contains).toList());
        });
    }
}
