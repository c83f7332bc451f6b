package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Snapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutrunFollowerTest {
    /** With four more commits before the expiry, it takes all that the follower had seen. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void anExpiryDuringARoundCostsOnlyTheSnapshotsThatItTook(int commitsBeforeExpiry) {
        Story.tell(1, Story.schema(List.of(), "id string", "leg long"), Retention.DEFAULT, Settings.DEFAULT, story -> {
            ModelSource source = story.cluster.source();
            SourceWriter writer =
                    new SourceWriter(source, story.cluster.world(), () -> List.<Object[]>of(row("p", 1L)));
            story.cluster.oracle().follow(source);
            writer.appendForNow();
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            Hold round = story.hold(
                    call -> call.from().startsWith("worker") && call.subject().startsWith("s3://lake/source/"));
            append(writer, 8);
            story.reach(round);
            append(writer, commitsBeforeExpiry);
            source.expireAllBut(4);
            append(writer, 3);
            round.release();
            story.client.execute(new FollowCommand.CatchUp());

            List<Long> history = source.history();
            assertThat(story.state().snapshots().values())
                    .extracting(Snapshot::id)
                    .containsSequence(history.subList(history.size() - 7, history.size()));
        });
    }

    private static void append(SourceWriter writer, int commits) {
        IntStream.range(0, commits).forEach(_ -> writer.appendForNow());
    }
}
