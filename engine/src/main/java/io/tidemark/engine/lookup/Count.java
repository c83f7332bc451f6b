package io.tidemark.engine.lookup;

import java.util.List;

/** How many live rows match at an instant. */
public record Count(long instant, long count, ReadStats stats, List<String> explain) {
    /** Drains the answer, and closes it. */
    static Count of(Answer answer) {
        try (answer) {
            long count = 0;
            for (; answer.hasNext(); answer.next()) {
                count++;
            }
            return new Count(answer.instant(), count, answer.stats(), answer.explain());
        }
    }
}
