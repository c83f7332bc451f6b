package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.commit.Commit;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Write;
import io.tidemark.timeline.change.PinEnded;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StagedCommitTest {

    @Test
    void aCommitThatLosesItsPinIsNotRefused() {
        Settings settings = Settings.DEFAULT.with(Map.of("page_files", "1"));
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, settings, story -> {
            story.write(row(0, "a"));
            Write write =
                    story.request(story.upload(story.spec(), row(1, "a")), story.upload(story.spec(), row(2, "a")));
            Commit commit = new Commit(
                    write.requestId(), write.cargo().stream().map(Cargo::name).toList(), List.of(), false);
            AtomicBoolean ended = new AtomicBoolean();

            long instant = story.client.through(story.cluster.sequencer()).execute(leader -> {
                // A hand-over ends every pin, and records may follow it.
                leader.term()
                        .changes()
                        .watch(() -> leader.term().state().pins().values().stream()
                                .filter(pin -> pin.kind() == Pin.Kind.CLEAN && !ended.getAndSet(true))
                                .forEach(pin ->
                                        leader.term().sequencer().submit(new PinEnded(pin.id()), Duration.ZERO)));
                return commit.run(leader);
            });

            assertThat(ended).isTrue();
            story.cluster.oracle().judgeCommitted(write, instant);
        });
    }
}
