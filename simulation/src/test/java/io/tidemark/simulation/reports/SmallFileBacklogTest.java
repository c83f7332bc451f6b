package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Settle;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SmallFileBacklogTest {
    @Test
    void smallFilesTakeTheSlotsOfBuildsOnlyOnceTheyCanBeJoined() {
        Settings noSettling = Settings.DEFAULT.with(
                Map.of("settle_millis", "86400000", "upkeep_millis", "86400000", "clean_millis", "86400000"));
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, noSettling, story -> {
            var spec = story.spec();
            for (int first = 0; first < 2100; first += 700) {
                story.commit(IntStream.range(first, first + 700)
                        .mapToObj(id -> story.upload(spec, Story.row(id, "new")))
                        .toArray(Cargo[]::new));
            }
            story.client.process().sleep(Duration.ofSeconds(5));
            assertThat(isBehind(story)).isFalse();

            story.client.execute(new Settle(story.state().instant(), true));

            story.await("the backlog to be noticed", () -> isBehind(story));
        });
    }

    private static boolean isBehind(Story story) {
        return story.client
                .through(story.cluster.sequencer())
                .ask(
                        "behind",
                        (server, _) -> server.board().isBehind(story.state().id()));
    }
}
