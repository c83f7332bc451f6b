package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Hold;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DyingWorkersTest {
    @Test
    void aBuildOutlivesAnyNumberOfWorkersAndEveryServerSaysWhyItWaits() {
        Story.tellOfQuickNodes(1, 2, story -> {
            String file = story.fileOf(story.write(row(1, "a")));
            List<Machine> workers = story.cluster.machines().stream()
                    .filter(machine -> !story.cluster.servers().contains(machine))
                    .toList();
            story.client.process().sleep(Duration.ofSeconds(10));
            Hold reading = story.hold(Story.workerReads(file));
            story.plan(Layout.SORTED, "tag");

            for (int deaths = 0; deaths < 12; deaths++) {
                story.reach(reading);
                workers.forEach(Machine::crash);
                reading = story.hold(Story.workerReads(file));
                workers.forEach(Machine::restart);
            }
            story.reach(reading);

            assertThat(story.cluster.servers())
                    .allSatisfy(server ->
                            assertThat(delayAt(server, story).orElseThrow()).contains("died 12 times"));
            reading.release();
            story.awaitIndexes();
            assertThat(story.equalTo("tag", "a")).containsExactly(1);
            assertThat(delayAt(story.cluster.sequencer(), story)).isEmpty();
        });
    }

    private static Optional<String> delayAt(Machine machine, Story story) {
        return story.client
                .through(machine)
                .ask("the delay", (server, _) -> Optional.ofNullable(server.delayOfBuilds(Cluster.TABLE)));
    }
}
