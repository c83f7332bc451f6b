package io.tidemark.timeline.change;

import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Notes shards of a large run for repair. The run stays, so only the reads that need their damaged bytes fail. */
public record ShardsDamaged(long index, long run, List<String> locations) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(
                state.index(index).coverage().runs().get(run) instanceof StoredRun stored
                        && !stored.damaged().containsAll(locations),
                state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(index, coverage -> {
            StoredRun stored = Objects.requireNonNull(coverage.runs().get(run));
            List<String> all = Stream.concat(stored.damaged().stream(), locations.stream())
                    .distinct()
                    .toList();
            return coverage.with(new StoredRun(run, stored.run(), stored.timeMillis(), all));
        });
    }
}
