package io.tidemark.bench.model;

import java.util.Optional;

/** The number that a count returned. */
public record Counted(Question question, long instant, long rows) implements Claim {
    @Override
    public Optional<String> fault(TableModel model) {
        long[] live = {0};
        question.forEachLive(model, _ -> live[0]++);
        return Optional.of(question.condition(model.workload()) + " at instant " + instant + " counted " + rows + " of "
                        + live[0] + " rows")
                .filter(_ -> rows != live[0]);
    }
}
