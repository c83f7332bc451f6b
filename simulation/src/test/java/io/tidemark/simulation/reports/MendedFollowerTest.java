package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MendedFollowerTest {
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(16);

    @Test
    void aDifferenceThatNobodyAsksAboutIsMendedAndAnIdleTableIsLeftAlone() {
        Story.tell(1, Story.schema(List.of(), "id string", "leg long"), Retention.DEFAULT, Settings.DEFAULT, story -> {
            ModelSource source = story.cluster.source();
            SourceWriter writer =
                    new SourceWriter(source, story.cluster.world(), () -> List.<Object[]>of(row("a", 1L)));
            story.cluster.oracle().follow(source);
            writer.appendForNow();
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            writer.amend();
            long wrong = story.state().instant();

            story.client.process().sleep(LONGEST_PAUSE);
            assertThat(story.state().horizon()).isGreaterThan(wrong);

            story.client.process().sleep(LONGEST_PAUSE);
            long compared = story.state().following().comparedAt();
            assertThat(compared).isGreaterThan(wrong);

            story.client.process().sleep(LONGEST_PAUSE);
            assertThat(story.state().following().comparedAt()).isEqualTo(compared);
        });
    }
}
