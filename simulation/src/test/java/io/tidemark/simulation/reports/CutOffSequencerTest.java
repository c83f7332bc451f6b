package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutOffSequencerTest {
    private static final int TURNS = 14;

    @Test
    void noTurnOfTwoServersThatCannotReachEachOtherLastsOverEightSeconds() {
        Story.tell(1, Story.schema(List.of(), "id long"), Retention.DEFAULT, Settings.DEFAULT, story -> {
            story.write(Story.row(1L));
            List<Machine> servers = story.cluster.servers();
            Runnable askBoth =
                    () -> servers.forEach(server -> story.client.through(server).table());
            askBoth.run();
            Duration cut = Duration.ofSeconds(8 * TURNS);
            story.cluster.faults().cut(servers.get(0).name(), servers.get(1).name(), cut);
            story.cluster.faults().cut(servers.get(1).name(), servers.get(0).name(), cut);

            for (int turn = 0; turn < TURNS; turn++) {
                long epoch = story.state().leader().epoch();
                long began = story.cluster.world().nanos();
                while (story.state().leader().epoch() == epoch) {
                    askBoth.run();
                    assertThat(Duration.ofNanos(story.cluster.world().nanos() - began))
                            .as("turn %d", turn)
                            .isLessThanOrEqualTo(Duration.ofSeconds(8));
                }
            }
            story.cluster.faults().heal();
        });
    }
}
