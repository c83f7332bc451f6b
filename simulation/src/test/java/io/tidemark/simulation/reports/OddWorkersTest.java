package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.cluster.Oddity;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OddWorkersTest {
    private static final Settings SMALL_TASKS =
            Settings.DEFAULT.with(Map.of("task_rows", "4", "upkeep_millis", "86400000"));

    @ParameterizedTest
    @EnumSource(
            names = {"NONE", "NEAR_STORE", "COPIED_STORE"},
            mode = EnumSource.Mode.EXCLUDE)
    void aBuildWaitsForAWorkerThatCanDoItAndTheOddOneIsSetAside(Oddity oddity) {
        besideAnOddWorker(oddity, story -> {
            goodWorkers(story).forEach(Machine::crash);
            story.plan(Layout.SORTED, "tag");
            story.client.process().sleep(Duration.ofSeconds(30));
            assertThat(story.state().index("tag").building()).isTrue();

            goodWorkers(story).forEach(Machine::restart);
            story.awaitIndexes();
            story.build(Layout.HASH, "id");

            assertThat(story.equalTo("tag", "tag 7")).containsExactly(7);
            assertThat(story.client
                            .through(story.cluster.sequencer())
                            .<Set<String>>ask(
                                    "workers",
                                    (server, _) -> server.board().setAside().keySet()))
                    .singleElement()
                    .asString()
                    .startsWith("worker-2");
        });
    }

    @Test
    void aWorkerOnACopyOfTheStoreGetsNoTaskEvenIfThereIsNoOther() {
        besideAnOddWorker(Oddity.COPIED_STORE, story -> {
            goodWorkers(story).forEach(Machine::crash);
            story.plan(Layout.SORTED, "tag");
            story.client.process().sleep(Duration.ofSeconds(30));
            assertThat(story.state().index("tag").rowsDone()).isZero();

            goodWorkers(story).forEach(Machine::restart);
            story.awaitIndexes();
            assertThat(story.equalTo("tag", "tag 7")).containsExactly(7);
        });
    }

    @Test
    void faultsWithProgressBetweenThemDoNotAddUp() {
        besideAnOddWorker(Oddity.SMALL_HEAP, story -> {
            for (int fault = 0; fault < 4; fault++) {
                goodWorkers(story).forEach(Machine::crash);
                if (fault == 0) {
                    story.client.plan("tag", List.of("tag"), Layout.SORTED, 2);
                }
                story.client.process().sleep(Duration.ofSeconds(35));
                long rowsDone = story.state().index("tag").rowsDone();
                assertThat(story.state().index("tag").building()).isTrue();

                goodWorkers(story).forEach(Machine::restart);
                story.await("progress", () -> story.state().index("tag").rowsDone() > rowsDone);
            }

            story.awaitIndexes();
        });
    }

    @Test
    void aTaskThatNoWorkerCanDoFailsTheBuildInTheEndWithTheReason() {
        besideAnOddWorker(Oddity.SMALL_HEAP, story -> {
            goodWorkers(story).forEach(Machine::crash);
            story.cluster.oracle().allowToFail(story.client.plan("tag", List.of("tag"), Layout.SORTED, 0));

            story.await("the failure", () -> !story.state().index("tag").building());

            assertThat(story.state().index("tag").reason()).contains("OutOfMemoryError");
        });
    }

    private static void besideAnOddWorker(Oddity oddity, Consumer<Story> script) {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, SMALL_TASKS, story -> {
            story.cluster.addWorker(oddity, 2);
            story.commit(IntStream.range(0, 20)
                    .mapToObj(id ->
                            story.client.writeFile(Story.TAGGED, List.of(row(id, "tag " + id), row(100 + id, "other"))))
                    .toArray(Cargo[]::new));
            script.accept(story);
        });
    }

    private static List<Machine> goodWorkers(Story story) {
        return story.cluster.machines().stream()
                .filter(machine -> machine.name().matches("worker-[01]"))
                .toList();
    }
}
