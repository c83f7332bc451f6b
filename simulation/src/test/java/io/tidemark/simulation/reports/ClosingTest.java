package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers register files with no pause, so the debt is never zero by luck. */
@Tag("slow")
class ClosingTest {
    private static final int WRITERS = 4;
    private static final Schema SCHEMA = Story.schema(List.of(), "id int", "tag string");
    private static final Settings EVERY_COMMIT_IS_LARGE =
            Settings.DEFAULT.with(Map.of("small_run_rows", "1", "upkeep_millis", "86400000"));

    /** In simulated time: what a commit's own requests take at most. */
    private static final Duration NO_WAIT = Duration.ofMillis(500);

    private final List<Duration> commitTimes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 4, 6})
    void theBuildEndsAndNoCommitWaits(long seed) {
        Story.tell(seed, SCHEMA, Retention.DEFAULT, EVERY_COMMIT_IS_LARGE, story -> {
            story.write(row(0, "first"));
            assertEndsAtACut(story, startWriters(story, (writer, _) -> register(writer, 1)));
        });
    }

    /** Each commit is larger than the last, so the debt comes faster than it is paid, whatever the seed's latency. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theBuildEndsThoughEachPaymentLeavesMoreDebt(long seed) {
        Story.tell(seed, SCHEMA, Retention.DEFAULT, EVERY_COMMIT_IS_LARGE, story -> {
            story.write(row(0, "first"));
            delayEntries(story, Duration.ofSeconds(1));
            assertEndsAtACut(story, startWriters(story, (writer, commit) -> {
                register(writer, 1 + commit / 2);
                writer.process().sleep(Duration.ofMillis(400));
            }));
        });
    }

    private void assertEndsAtACut(Story story, List<Client> writers) {
        story.await("some commits", () -> commitTimes.size() > WRITERS);

        story.plan(Layout.SORTED, "tag");
        long startNanos = story.client.process().nanoTime();
        story.await(
                "the index",
                () -> isReady(story) || story.client.process().since(startNanos).toSeconds() > 10);
        writers.forEach(writer -> writer.process().kill());

        assertThat(isReady(story)).isTrue();
        assertThat(Collections.max(commitTimes)).isLessThan(NO_WAIT);
        assertThat(story.cluster.world().reached()).contains(RarePath.READY_AT_A_CUT);
    }

    @Test
    void commitsGoOnWhenTheWorkersAreLostDuringTheClosing() {
        Story.tell(1, SCHEMA, Retention.DEFAULT, EVERY_COMMIT_IS_LARGE, story -> {
            story.write(row(0, "first"));
            List<Client> writers = startWriters(story, (writer, _) -> register(writer, 1));
            story.plan(Layout.SORTED, "tag");
            story.await(
                    "the backfill", () -> story.state().index("tag").backfill().finished());
            story.reach(story.hold(Story.workerStores(".run")));
            assertThat(isReady(story)).isFalse();

            story.cluster.machines().stream()
                    .filter(machine -> machine.name().startsWith("worker"))
                    .forEach(Machine::crash);
            int before = commitTimes.size();
            story.await("more commits", () -> commitTimes.size() > before + 5 * WRITERS);
            writers.forEach(writer -> writer.process().kill());

            assertThat(Collections.max(commitTimes)).isLessThan(NO_WAIT);
            story.cluster.machines().forEach(Machine::restart);
            story.awaitIndexes();
        });
    }

    @Test
    void aBuildEndsBesideCommitsThatAreSlowToIndexAndHoldsNone() {
        Story.tell(1, SCHEMA, Retention.DEFAULT, EVERY_COMMIT_IS_LARGE, story -> {
            buildBesideSlowIndexing(story);

            assertThat(isReady(story)).isTrue();
            assertThat(Collections.max(commitTimes)).isLessThan(NO_WAIT);
            story.awaitIndexes();
        });
    }

    /** Indexing a commit takes longer than the gap to the next, so there is always debt. */
    private void buildBesideSlowIndexing(Story story) {
        story.write(row(0, "first"));
        delayEntries(story, Duration.ofSeconds(2));
        story.plan(Layout.SORTED, "tag");
        for (int commit = 0; commit < 100 && !isReady(story); commit++) {
            register(story.client, 1);
            story.client.process().sleep(Duration.ofMillis(400));
        }
    }

    private static void delayEntries(Story story, Duration delay) {
        Hold entries = story.hold(Story.workerStores(".run"));
        story.client.process().launch(() -> {
            story.reach(entries);
            delayEntries(story, delay);
            story.client.process().sleep(delay);
            entries.release();
        });
    }

    private static boolean isReady(Story story) {
        return story.state().index("tag").ready();
    }

    private List<Client> startWriters(Story story, ObjIntConsumer<Client> step) {
        List<Client> writers = IntStream.range(0, WRITERS)
                .mapToObj(i -> story.cluster.client("writer-" + i))
                .toList();
        writers.forEach(writer -> writer.process().launch(() -> {
            for (int commit = 0; writer.process().alive(); commit++) {
                step.accept(writer, commit);
            }
        }));
        return writers;
    }

    private void register(Client writer, int files) {
        List<Cargo> cargo = Stream.generate(
                        () -> writer.writeFile(SCHEMA, List.of(row(1, "a"), row(2, "b"), row(3, "c"))))
                .limit(files)
                .toList();
        long startNanos = writer.process().nanoTime();
        writer.commit(writer.newRequest(cargo, false));
        commitTimes.add(writer.process().since(startNanos));
    }
}
