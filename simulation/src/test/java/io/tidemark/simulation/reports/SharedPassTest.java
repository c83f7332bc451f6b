package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.AbortIndex;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds of one table share their reads, and nothing else. */
class SharedPassTest {
    private static final Schema SCHEMA = Story.schema(List.of(), "id int", "tag string");
    private static final int FILES = 24;
    private static final int ROWS = 10;

    private final AtomicInteger reads = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(longs = {0, 20})
    void aSecondBuildAMomentLaterAddsFewReads(long rowsPerSecond) {
        onATable(story -> {
            List<Hold> firstTasks =
                    List.of(story.hold(Story.workerStores(".run")), story.hold(Story.workerStores(".run")));
            story.client.plan("sorted-id", List.of("id"), Layout.SORTED, rowsPerSecond);
            firstTasks.forEach(story::reach);
            story.client.plan("tag", List.of("tag"), Layout.SORTED, rowsPerSecond);
            firstTasks.forEach(Hold::release);
            story.awaitIndexes();
            // A footer and the columns. Two passes would take three reads or four.
            assertThat(reads.get()).isBetween(2 * FILES, FILES * 5 / 2);
        });
    }

    @Test
    void aSlowerBuildKeepsItsLimitAndHoldsNoOtherBack() {
        onATable(story -> {
            story.client.plan("tag", List.of("tag"), Layout.SORTED, 4);
            story.plan(Layout.HASH, "id");
            story.await("the quick one", () -> story.state().index("id").ready());
            assertThat(story.state().index("tag").backfill().rowsSorted()).isLessThan(FILES * ROWS / 4);
            story.awaitIndexes();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "tag"})
    void anAbortInASharedTaskLeavesTheOtherBuildExact(String aborted) {
        onATable(story -> {
            story.client.plan("id", List.of("id"), Layout.HASH, 40);
            long second = story.client.plan("tag", List.of("tag"), Layout.SORTED, 40);
            Hold shared = story.hold(Story.workerStores(".run").and(call -> isOf(story, second, call.subject())));
            story.reach(shared);
            story.client.execute(new AbortIndex(story.state().index(aborted).id()));
            shared.release();
            story.await(
                    "the end of both",
                    () -> story.state().indexes().values().stream().noneMatch(Index::building));
            assertThat(story.state().indexes().values())
                    .filteredOn(Index::ready)
                    .extracting(Index::name)
                    .singleElement()
                    .isNotEqualTo(aborted);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "tag"})
    void aBuildThatCannotWriteDoesNotStopTheOther(String stuck) {
        onATable(story -> {
            story.client.plan("id", List.of("id"), Layout.HASH, 40);
            story.client.plan("tag", List.of("tag"), Layout.SORTED, 40);
            long id = story.state().index(stuck).id();
            story.cluster
                    .faults()
                    .refuse(
                            Story.workerStores(".run").and(call -> isOf(story, id, call.subject())),
                            _ -> ErrorCode.UNAVAILABLE.error("No room"),
                            Duration.ofDays(1));
            story.await(
                    "the other build",
                    () -> story.state().indexes().values().stream().anyMatch(Index::ready));
            assertThat(story.state().index(stuck).building()).isTrue();
            story.cluster.faults().heal();
            story.awaitIndexes();
        });
    }

    @Test
    void aTaskWhoseWorkerHasDiedRunsAgainWithNoRider() {
        onATable(story -> {
            story.client.plan("id", List.of("id"), Layout.HASH, 40);
            long rider = story.client.plan("tag", List.of("tag"), Layout.SORTED, 40);
            Predicate<Call> ofRider = Story.workerStores(".run").and(call -> isOf(story, rider, call.subject()));
            story.reach(story.hold(ofRider));
            List<Machine> workers = story.cluster.machines().stream()
                    .filter(machine -> !story.cluster.servers().contains(machine))
                    .toList();
            workers.forEach(Machine::crash);
            story.client.execute(new AbortIndex(rider));
            AtomicInteger writesOfRider = new AtomicInteger();
            story.hold(call -> ofRider.test(call) && writesOfRider.incrementAndGet() < 0);
            story.client.process().sleep(Duration.ofSeconds(10));
            workers.forEach(Machine::restart);

            story.await("the other build", () -> story.state().index("id").ready());
            assertThat(writesOfRider).hasValue(0);
        });
    }

    private static boolean isOf(Story story, long index, String location) {
        return story.state().paths().pinOf(location).equals(OptionalLong.of(index));
    }

    private void onATable(Consumer<Story> script) {
        Settings settings = Settings.DEFAULT.with(
                Map.of("task_rows", "16", "upkeep_millis", "86400000", "clean_millis", "86400000"));
        Story.tell(1, SCHEMA, Retention.DEFAULT, settings, story -> {
            for (int file = 0; file < FILES; file++) {
                story.write(IntStream.range(file * ROWS, (file + 1) * ROWS)
                        .mapToObj(id -> row(id, "tag" + id % 7))
                        .toArray(Object[][]::new));
            }
            story.hold(call -> {
                reads.addAndGet(
                        call.from().startsWith("worker") && call.subject().endsWith(".parquet") ? 1 : 0);
                return false;
            });
            script.accept(story);
        });
    }
}
