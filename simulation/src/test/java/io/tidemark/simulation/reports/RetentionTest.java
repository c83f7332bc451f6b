package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
    private static final int SECONDS = 20;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowPutShortensNeitherTheRetentionNorTheTimeToCommit(boolean takeover) {
        Story.tell(1, Story.TAGGED, new Retention(SECONDS, SECONDS, 86_400), Settings.DEFAULT, story -> {
            story.write(row(1, "a"));
            story.client.process().sleep(Duration.ofSeconds(2));
            Machine sequencer = story.cluster.sequencer();
            Write slow = story.request(story.upload(story.spec(), row(1, "b")));
            Hold put = story.hold(Story.PUT_OF_A_SLOT);
            CompletableFuture<Long> replacing = story.meanwhile(writer -> writer.commit(slow));
            story.reach(put);
            story.client.process().sleep(Duration.ofSeconds(4));
            long latest = story.client.table().instant();
            Cargo part = story.upload(story.spec(), row(2, "c"));
            put.release();
            long replaced = story.outcomeOf(replacing);
            if (takeover) {
                sequencer.process().pause();
                story.client.through(
                        story.cluster.servers().get(1 - story.cluster.servers().indexOf(sequencer)));
            }

            story.client.process().sleep(Duration.ofSeconds(SECONDS - 2));
            story.client.execute(new Clean(null, false));
            assertThat(story.state().horizon()).isLessThanOrEqualTo(latest);
            assertThat(story.state().ledger().voidBefore()).isLessThanOrEqualTo(part.basis());

            story.await("the horizon", () -> story.state().horizon() >= replaced);
            story.await("voiding", () -> story.state().ledger().voidBefore() > part.basis());
        });
    }
}
