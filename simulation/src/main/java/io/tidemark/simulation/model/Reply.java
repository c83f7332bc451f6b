package io.tidemark.simulation.model;

import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.ReadStats;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A whole answer, or one page of it. */
public record Reply(long instant, List<List<@Nullable Object>> rows, ReadStats stats, Optional<String> nextPage) {
    /** {@code beforeEachRow} lets a reader dawdle. */
    public static Reply drain(Answer answer, Runnable beforeEachRow) {
        try (answer) {
            List<List<@Nullable Object>> rows = new ArrayList<>();
            for (beforeEachRow.run(); answer.hasNext(); beforeEachRow.run()) {
                rows.add(Cells.row(answer.next()));
            }
            return new Reply(answer.instant(), rows, answer.stats(), answer.nextPage());
        }
    }
}
