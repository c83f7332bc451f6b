package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.command.FollowCommand;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.timeline.state.DataFile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsentLakeTest {
    @Test
    void aLakeThatIsAwayForAMomentExpiresNoSnapshot() {
        Story.tell(Story.schema(List.of(), "id string", "leg long"), story -> {
            ModelSource source = story.cluster.source();
            SourceWriter writer =
                    new SourceWriter(source, story.cluster.world(), () -> List.<Object[]>of(row("a", 1L)));
            story.cluster.oracle().follow(source);
            writer.appendForNow();
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            Runnable rollBack = writer.appendForNow();
            long appended = story.client.execute(new FollowCommand.CatchUp());
            rollBack.run();
            story.client.execute(new FollowCommand.CatchUp());
            DataFile removed = story.state()
                    .retainedFiles()
                    .filter(DataFile::removed)
                    .findFirst()
                    .orElseThrow();

            story.state()
                    .retainedFiles()
                    .forEach(file -> story.cluster.faults().hide(file.source().location(), Duration.ofMinutes(1)));
            assertThatThrownBy(() -> story.client.execute(
                            new FollowCommand.ExplainLostFile(removed.source().location())))
                    .hasMessageContaining("Cannot tell");

            assertThat(story.state().horizon()).isLessThanOrEqualTo(appended);
        });
    }
}
