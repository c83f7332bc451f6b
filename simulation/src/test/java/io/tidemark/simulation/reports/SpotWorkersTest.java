package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.cluster.Oddity;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Builds on 25 workers, in simulated time, with tasks of a few seconds. */
class SpotWorkersTest {
    private static final int WORKERS = 25;
    private static final int FILES = 400;
    private static final int ROWS_PER_FILE = 8;
    private static final Duration TASK = Duration.ofSeconds(6);
    private static final Duration UNTIL_REPLACED = Duration.ofSeconds(10);
    private static final Duration BETWEEN_LOSSES = Duration.ofSeconds(4);
    private static final Build CALM = build(1, _ -> {});

    private record Build(double seconds, int tasks, int lost) {}

    @Test
    void halfFallingSilentCostsOnlyTheirRunningTasks() {
        Build build = build(1, Market::silenceHalf);

        assertThat(build.lost()).isEqualTo(WORKERS / 2);
        assertThat(build.tasks()).isLessThan(CALM.tasks() + 3 * build.lost());
        assertThat(build.seconds()).isLessThan(1.25 * CALM.seconds());
    }

    @Test
    void steadyKillsHaveNoPieceSortedAgain() {
        Build build = build(1, market -> market.every(BETWEEN_LOSSES, Machine::crash));

        assertThat(build.lost()).isGreaterThan(WORKERS / 2);
        assertThat(build.tasks()).isLessThan(CALM.tasks() + 3 * build.lost());
    }

    @Test
    void workersThatAreStoppedEndTheirTasks() {
        Build build = build(1, market -> market.every(BETWEEN_LOSSES, Machine::shutDown));

        assertThat(build.tasks()).isLessThan(CALM.tasks() + build.lost());
        assertThat(build.seconds()).isLessThan(1.25 * CALM.seconds());
    }

    private static Build build(int seed, Consumer<Market> losses) {
        Settings settings = Settings.DEFAULT.with(
                Map.of("task_rows", "" + ROWS_PER_FILE, "upkeep_millis", "86400000", "clean_millis", "86400000"));
        Cluster cluster =
                new Cluster(new World(seed, null), Story.schema(List.of(), "n int"), Retention.DEFAULT, settings);
        cluster.makeNodesQuick();
        List<Build> result = new ArrayList<>();
        Story.tell(cluster, 1, story -> {
            story.commit(IntStream.range(0, FILES)
                    .mapToObj(file -> story.upload(
                            story.spec(),
                            IntStream.range(0, ROWS_PER_FILE)
                                    .mapToObj(row -> Story.row(row * FILES + file))
                                    .toArray(Object[][]::new)))
                    .toArray(Cargo[]::new));
            Market market = new Market(story);
            long start = story.client.process().nanoTime();
            story.client.process().start(() -> losses.accept(market));
            story.plan(Layout.SORTED, "n");
            while (!story.state().index("n").ready()) {
                assertThat(story.client.process().since(start)).isLessThan(Duration.ofMinutes(10));
                story.client.process().sleep(Duration.ofMillis(100));
            }
            market.open = false;
            result.add(new Build(story.client.process().since(start).toMillis() / 1000.0, market.tasks, market.lost));
            story.awaitIndexes();
            assertThat(story.equalTo("n", 77)).containsExactly(77);
        });
        return result.getFirst();
    }

    private static final class Market {
        private final Story story;
        private final List<Machine> up = new ArrayList<>();
        boolean open = true;
        int tasks;
        int lost;

        Market(Story story) {
            this.story = story;
            workers().forEach(Machine::crash);
            IntStream.range(0, WORKERS).forEach(_ -> add());
            story.client.process().sleep(UNTIL_REPLACED);
            story.hold(Story.workerStores(".run").and(call -> {
                tasks++;
                workers().stream()
                        .filter(worker -> worker.name().equals(call.from()))
                        .forEach(worker -> worker.process().sleep(TASK));
                return false;
            }));
        }

        void silenceHalf() {
            story.client.process().sleep(story.cluster.world().dice().millis(1, 60_000));
            IntStream.range(0, WORKERS / 2)
                    .forEach(_ -> lose(worker -> story.cluster.machines().forEach(other -> {
                        story.cluster.faults().cut(worker.name(), other.name(), Duration.ofMinutes(3));
                        story.cluster.faults().cut(other.name(), worker.name(), Duration.ofMinutes(3));
                    })));
        }

        void every(Duration pause, Consumer<Machine> loss) {
            for (story.client.process().sleep(pause);
                    open;
                    story.client.process().sleep(pause)) {
                lose(loss);
            }
        }

        private void lose(Consumer<Machine> loss) {
            Machine victim = story.cluster.world().dice().oneOf(up);
            up.remove(victim);
            loss.accept(victim);
            lost++;
            story.client.process().after(UNTIL_REPLACED, this::add);
        }

        private void add() {
            story.cluster.addWorker(Oddity.NONE, 1);
            up.add(workers().getLast());
        }

        private List<Machine> workers() {
            return story.cluster.machines().stream()
                    .filter(machine -> machine.name().startsWith("worker"))
                    .toList();
        }
    }
}
