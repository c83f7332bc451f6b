package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.run.Layout;
import io.tidemark.simulation.world.Hold;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergeBacklogTest {
    @Test
    void commitsThatOutrunTheWorkersMakeLargerMergesAndNotMore() {
        Story.tellOfQuickNodes(1, 1, story -> {
            story.write(row(0, "first"));
            story.build(Layout.SORTED, "tag");
            List<Hold> stuck = Stream.generate(() -> story.hold(Story.workerStores(".run")))
                    .limit(100)
                    .toList();

            for (int id = 1; id <= 80; id++) {
                story.write(row(id, "later"));
                story.client.process().sleep(Duration.ofMillis(200));
            }

            assertThat(story.state().pins().size())
                    .as("merges under way, and settling")
                    .isBetween(2, 3);
            stuck.forEach(Hold::release);
            story.await(
                    "the backlog to be merged",
                    () -> story.state().index("tag").coverage().runs().size() < 8);
            assertThat(story.equalTo("tag", "later")).hasSize(80);
        });
    }
}
