package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.TAGGED;
import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.LimitIndex;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Background work keeps its pace when requests are slow and sequencers change. All times are simulated. */
class ProgressTest {
    private static final Schema APPENDING = Story.schema(List.of(), "id int", "tag string");
    private static final Settings NO_UPKEEP = Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000"));
    private static final Settings SHORT_TAIL = NO_UPKEEP.with(Map.of("tail_heap_keys", "4"));
    private static final Predicate<Call> WORKER_READS =
            call -> call.from().startsWith("worker") && call.subject().endsWith(".part");

    private boolean delaying = true;

    @Test
    void aReadThatFindsTheTailTooLongWaitsForASlowRound() {
        Story.tell(1, TAGGED, Retention.DEFAULT, SHORT_TAIL, story -> {
            delayEach(story, WORKER_READS, Duration.ofSeconds(2));
            story.write(rows(0, 10));

            assertThat(story.client
                            .read(null, ReadOptions.LATEST, Duration.ZERO)
                            .rows())
                    .hasSize(10);
            delaying = false;
        });
    }

    /** Rounds that are too slow to wait for leave the read to search the store. */
    @ParameterizedTest
    @CsvSource({"10, 2000, 5", "1, 800, 12"})
    void afterEveryNodeWasKilledAReadWaitsForTheWorkersAndForAllRoundsOfTheBacklog(
            int newKeys, int delayMillis, int leastSeconds) {
        Story.tell(1, TAGGED, Retention.DEFAULT, SHORT_TAIL.with(Map.of("settle_keys", "4")), story -> {
            story.cluster.machines().stream()
                    .filter(machine -> !story.cluster.servers().contains(machine))
                    .forEach(Machine::crash);
            IntStream.range(0, 6).forEach(commit -> story.write(rows(newKeys * commit, 10)));
            story.cluster.servers().forEach(Machine::crash);
            story.cluster.servers().forEach(Machine::restart);
            story.cluster
                    .world()
                    .after(Duration.ofSeconds(5), () -> story.cluster.machines().forEach(Machine::restart));
            delayEach(
                    story, call -> call.writes() && call.subject().contains(".deaths"), Duration.ofMillis(delayMillis));
            long startNanos = story.client.process().nanoTime();

            assertThat(story.client
                            .read(null, ReadOptions.LATEST, Duration.ZERO)
                            .rows())
                    .hasSize(10 + 5 * newKeys);
            assertThat(story.client.process().since(startNanos)).isGreaterThan(Duration.ofSeconds(leastSeconds));
            delaying = false;
        });
    }

    @Test
    void noneOfManyReadsIsRefusedWhileABacklogDrains() {
        Story.tell(1, TAGGED, Retention.DEFAULT, SHORT_TAIL, story -> {
            Hold round = story.hold(WORKER_READS);
            story.write(rows(0, 10));
            Machine server = story.cluster.sequencer();

            var reads = IntStream.range(0, 100)
                    .mapToObj(_ -> story.meanwhile(reader -> Client.succeeds(
                            () -> reader.through(server).read(null, ReadOptions.LATEST, Duration.ZERO))))
                    .toList();
            story.client.process().sleep(Duration.ofSeconds(3));

            round.release();
            assertThat(reads).allMatch(story::outcomeOf);
        });
    }

    @Test
    void lookupsAreExactThoughNoTermSettlesAnything() {
        Story.tell(1, TAGGED, Retention.DEFAULT, SHORT_TAIL, story -> {
            story.write(row(-2, "old"), row(-1, "old"));
            story.build(Layout.HASH, "id");
            story.build(Layout.SORTED, "tag");
            List<Machine> workers = story.cluster.machines().stream()
                    .filter(machine -> !story.cluster.servers().contains(machine))
                    .toList();
            workers.forEach(Machine::crash);
            for (int term = 0; term < 4; term++) {
                Machine sequencer = story.cluster.sequencer();
                sequencer.crash();
                sequencer.restart();
                story.await("a commit of the next term", () -> Client.succeeds(() -> story.write(rows(0, 10))));
            }
            long replaced = story.write(row(-1, "new"));
            story.delete(-2);

            assertThat(story.equalTo("id", 7)).containsExactly(7);
            assertThat(story.equalTo("id", -2)).isEmpty();
            assertThat(story.equalTo("tag", "old")).isEmpty();
            assertThat(story.equalTo("tag", "new")).containsExactly(-1);
            assertThat(story.equalToAt(replaced, "tag", "old")).containsExactly(-2);
            assertThat(story.state().tail().keyCount()).isGreaterThan(40);
            workers.forEach(Machine::restart);
        });
    }

    @Test
    void termsThatFinishNoRoundMakeTheNextSmallerEvenIfAReaderAsksForIt() {
        Settings settings = NO_UPKEEP.with(Map.of("tail_heap_keys", "20"));
        Story.tell(1, TAGGED, Retention.DEFAULT, settings, story -> {
            story.write(row(-1, "first"));
            List<Machine> workers = story.cluster.machines().stream()
                    .filter(machine -> machine.name().startsWith("worker"))
                    .toList();
            workers.forEach(Machine::crash);
            List<Long> commits = IntStream.range(0, 8)
                    .mapToObj(i -> story.write(rows(10 * i, 10)))
                    .toList();
            for (int term = 0; term < 4; term++) {
                Machine sequencer = story.cluster.sequencer();
                sequencer.crash();
                sequencer.restart();
                story.await("a commit of the next term", () -> Client.succeeds(() -> story.write(row(-1, "again"))));
            }
            long before = story.state().instant();
            workers.forEach(Machine::restart);
            story.await("a round", () -> !story.state().tail().unsettledBy(commits.getFirst()));
            story.client.execute(new Settle(before, true));

            assertThat(story.cluster
                            .oracle()
                            .anyStateSince(
                                    before,
                                    state -> !state.tail().unsettledBy(commits.getFirst())
                                            && state.tail().unsettledBy(commits.get(2))))
                    .as("a first round of a small part of the tail")
                    .isTrue();
            assertThat(story.state().tail().unsettledBy(before)).isFalse();
        });
    }

    @Test
    void aCopyThatHangsDoesNotStretchALockedStep() {
        Story.tell(1, APPENDING, Retention.DEFAULT, NO_UPKEEP, story -> {
            story.write(row(1, "a"));
            story.hold(Story.COPY_OF_A_SLOT);
            story.build(Layout.SORTED, "tag");

            assertThat(story.state().index("tag").lockTimes().planMillis()).isBetween(250.0, 999.0);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"PUT", "LIST"})
    void oneRequestThatHangsDoesNotStretchALockedStep(Call.Verb verb) {
        Story.tell(1, APPENDING, Retention.DEFAULT, NO_UPKEEP, story -> {
            story.write(row(1, "a"));
            String sequencer = story.cluster.sequencer().name();
            Hold put = story.hold(Story.PUT_OF_A_SLOT);
            CompletableFuture<Long> plan = story.meanwhile(operator -> operator.plan("tag", List.of("tag"), null, 0));
            story.reach(put);
            Hold slow = verb == Call.Verb.PUT
                    ? put
                    : story.hold(call ->
                            call.from().startsWith(sequencer) && call.subject().endsWith("/terms/"));
            if (!slow.equals(put)) {
                put.release();
            }
            story.reach(slow);
            story.client.process().sleep(Duration.ofSeconds(2));
            slow.release();
            story.outcomeOf(plan);
            story.awaitIndexes();

            assertThat(story.state().index("tag").lockTimes().planMillis()).isBetween(300.0, 999.0);
        });
    }

    @Test
    void aLimitSlowsABuildWhoseTasksAreAllQueued() {
        Story.tell(1, APPENDING, Retention.DEFAULT, NO_UPKEEP.with(Map.of("task_rows", "8")), story -> {
            IntStream.range(0, 30).forEach(i -> story.write(rows(10 * i, 10)));
            delayEach(story, Story.workerStores(".run"), Duration.ofMillis(500));
            story.plan(Layout.SORTED, "tag");
            story.await("a piece", () -> story.state().index("tag").backfill().rowsSorted() > 0);

            story.client.execute(new LimitIndex(story.state().index("tag").id(), 1));
            long before = story.state().index("tag").backfill().rowsSorted();
            story.client.process().sleep(Duration.ofSeconds(30));

            assertThat(story.state().index("tag").backfill().rowsSorted() - before)
                    .isBetween(10L, 30L + 2 * 12);
            delaying = false;
            story.awaitIndexes();
        });
    }

    @ParameterizedTest
    @CsvSource({"50000000, 49000000", "0, 1"})
    void aBuildGoesOnWhileItsLimitFallsMoreOftenThanATaskEnds(long high, long low) {
        Story.tell(1, APPENDING, Retention.DEFAULT, NO_UPKEEP.with(Map.of("task_rows", "8")), story -> {
            IntStream.range(0, 30).forEach(i -> story.write(rows(10 * i, 10)));
            delayEach(story, Story.workerStores(".run"), Duration.ofSeconds(1));
            story.plan(Layout.SORTED, "tag");
            long id = story.state().index("tag").id();

            for (int i = 0; i < 200; i++) {
                story.client.execute(new LimitIndex(id, i % 2 == 0 ? low : high));
                story.client.process().sleep(Duration.ofMillis(100));
            }

            assertThat(story.state().index("tag").backfill().rowsSorted()).isGreaterThanOrEqualTo(60);
            delaying = false;
            story.awaitIndexes();
        });
    }

    @Test
    void aPlanJustBeforeTheRecordOfACompactionBringsNoDebt() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, "a"));
            story.write(row(2, "a"));
            Hold compactor = story.hold(Story.workerStores(".parquet"));
            CompletableFuture<Long> compaction = story.meanwhile(operator -> operator.execute(new Compact(false)));
            story.reach(compactor);
            // The plan is decided but not yet published when the compaction takes its last look.
            Hold put = story.hold(Story.PUT_OF_A_SLOT);
            CompletableFuture<Long> plan = story.meanwhile(operator -> operator.plan("tag", List.of("tag"), null, 0));
            story.reach(put);
            compactor.release();
            story.client.process().sleep(Duration.ofMillis(280));
            put.release();
            long planned = story.outcomeOf(plan);
            story.outcomeOf(compaction);
            story.awaitIndexes();

            assertThat(story.state().files().live().files()).isOne();
            assertThat(story.cluster
                            .oracle()
                            .anyStateSince(
                                    planned,
                                    state -> state.indexes().values().stream()
                                            .anyMatch(index ->
                                                    !index.coverage().debt().isEmpty())))
                    .as("debt at some instant")
                    .isFalse();
        });
    }

    private static Object[][] rows(int from, int count) {
        return IntStream.range(from, from + count).mapToObj(id -> row(id, "a")).toArray(Object[][]::new);
    }

    private void delayEach(Story story, Predicate<Call> calls, Duration delay) {
        Hold next = story.hold(calls.and(_ -> delaying));
        story.client.process().launch(() -> {
            story.reach(next);
            delayEach(story, calls, delay);
            story.client.process().sleep(delay);
            next.release();
        });
    }
}
