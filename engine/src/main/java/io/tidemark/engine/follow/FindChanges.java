package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.engine.Storage;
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
    private static final int PARALLEL_SMALL_STEPS = 64;

    /** One for each snapshot after the first, up to the one that would make this task too large. */
    public record Differences(List<Difference> list) {}

    @Override
    public Differences run(Storage node, SourceReader source) {
        List<Difference> differences = new ArrayList<>();
        int room = MOST_ENTRIES;
        while (differences.size() + 1 < snapshots.size()) {
            // Large changes would not fit the heap side by side, so the first few show how large they are.
            int atOnce = !differences.isEmpty() && room > MOST_ENTRIES / 2 ? PARALLEL_SMALL_STEPS : PARALLEL_STEPS;
            List<Integer> steps = IntStream.range(differences.size() + 1, snapshots.size())
                    .limit(atOnce)
                    .boxed()
                    .toList();
            for (Optional<Difference> found : node.scheduler()
                    .map(steps, atOnce, i -> source.changes(snapshots.get(i - 1), snapshots.get(i), MOST_ENTRIES))) {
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
