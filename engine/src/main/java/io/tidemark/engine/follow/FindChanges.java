package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds what each snapshot changed from the one before. */
@JsonTypeName("CompareSnapshots")
public record FindChanges(String layout, List<SourceSnapshot> snapshots)
        implements SourceTask<FindChanges.Differences> {
    private static final int MOST_ENTRIES = 20_000;
    private static final int PARALLEL_STEPS = 16;

    /** One for each snapshot after the first, up to the one that would make this task too large. */
    public record Differences(List<Difference> list) {}

    @Override
    public Differences run(NodeContext node, SourceReader source) {
        List<Difference> differences = new ArrayList<>();
        int room = MOST_ENTRIES;
        for (List<Integer> steps :
                Groups.ofSize(IntStream.range(1, snapshots.size()).boxed().toList(), PARALLEL_STEPS)) {
            for (Optional<Difference> found : node.scheduler()
                    .map(
                            steps,
                            PARALLEL_STEPS,
                            i -> source.changes(snapshots.get(i - 1), snapshots.get(i), MOST_ENTRIES))) {
                if (found.isEmpty() || found.get().size() > room) {
                    return new Differences(differences);
                }
                differences.add(found.get());
                room -= found.get().size();
            }
        }
        return new Differences(differences);
    }

    @Override
    public Class<Differences> resultType() {
        return Differences.class;
    }
}
