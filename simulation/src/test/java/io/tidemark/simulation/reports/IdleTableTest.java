package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.run.Layout;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleTableTest {
    private static final Duration WHILE = Duration.ofSeconds(100);

    @Test
    void indexesCostAnIdleTableNoWakeUps() {
        Story.tell(Story.schema(List.of(), "a int", "b int", "c int", "d int"), story -> {
            story.write(row(1, 2, 3, 4));
            long without = stepsOfAWhile(story);

            List.of("a", "b", "c", "d").forEach(column -> story.build(Layout.SORTED, column));

            assertThat(stepsOfAWhile(story) - without).isLessThan(WHILE.toSeconds());
        });
    }

    private static long stepsOfAWhile(Story story) {
        // Until workers look for servers at their usual pace, and the time-outs of earlier calls have passed.
        story.client.process().sleep(Duration.ofMinutes(1));
        long before = story.cluster.world().steps();
        story.client.process().sleep(WHILE);
        return story.cluster.world().steps() - before;
    }
}
