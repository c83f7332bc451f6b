package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.follow.Follower;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutrunFollowerTest {
    private static final int KEPT_IN_A_RACE = 60;

    /** With four more commits before the expiry, it takes all that the follower had seen. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void anExpiryDuringARoundCostsOnlyTheSnapshotsThatItTook(int commitsBeforeExpiry) {
        tell((story, writer) -> {
            Hold round = holdAReadOfTheSource(story);
            append(writer, 8);
            story.reach(round);
            append(writer, commitsBeforeExpiry);
            story.cluster.source().expireAllBut(4);
            append(writer, 3);
            round.release();
            assertFollowsTheLast(7, story);
        });
    }

    @Test
    void aReadOfTheLatestThatHasGivenARowIsUnavailableIfTheSourceTakesItsFiles() {
        tell((story, writer) -> {
            Runnable rollBack = writer.appendForNow();
            story.client.execute(new FollowCommand.CatchUp());
            rollBack.run();
            story.cluster.source().expireAllBut(1);

            Supplier<Reply> scan = () -> story.client.ask(
                    "scan",
                    (server, _) -> Reply.drain(server.reader(Cluster.TABLE).scan(ReadOptions.LATEST), () -> {}));
            assertThatThrownBy(scan::get).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
            assertThat(scan.get().rows()).hasSize(1);
        });
    }

    @Test
    void aRequestThatWasLostInAnOutageHoldsUpNoRead() {
        tell((story, writer) -> {
            Hold lost = holdAReadOfTheSource(story);
            append(writer, 3);
            story.reach(lost);

            assertFollowsTheLast(4, story);
            lost.release();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aFileThatExpiresJustAfterAWorkersFalseReportFailsNoBuild(int beforeServersRead) {
        tell((story, writer) -> {
            Runnable rollBack = writer.appendForNow();
            story.client.execute(new FollowCommand.CatchUp());
            String file = story.state()
                    .files()
                    .newestFirst()
                    .findFirst()
                    .orElseThrow()
                    .source()
                    .location();
            rollBack.run();
            story.client.execute(new FollowCommand.CatchUp());
            story.cluster
                    .faults()
                    .refuse(
                            Story.workerReads(file),
                            _ -> new DamagedObjectException(file, "it has changed"),
                            Duration.ofHours(1));
            AtomicInteger reads = new AtomicInteger();
            Hold serversOwnRead = story.hold(call -> call.from().startsWith("server")
                    && call.subject().equals(file)
                    && reads.incrementAndGet() == beforeServersRead);
            story.plan(Layout.SORTED, "leg");
            story.reach(serversOwnRead);

            story.cluster.source().expireAllBut(1);
            serversOwnRead.release();

            story.awaitIndexes();
            assertThat(story.state().indexes().values()).allMatch(Index::ready);
        });
    }

    @Test
    void aLateDoubtOfAnExpiredInstantStopsNoLaterMending() {
        tell(
                (story, writer) -> {
                    writer.appendForNow();
                    story.client.execute(new FollowCommand.CatchUp());
                    long wrong = story.state().snapshots().lastKey();
                    writer.amend();
                    story.client.execute(new FollowCommand.DoubtInstant(wrong));
                    story.await("the expiry", () -> Following.hasLost(story.state(), wrong));
                    story.client.process().sleep(Duration.ofSeconds(10));
                    long doubtedAt = story.state().instant();

                    story.client.execute(new FollowCommand.DoubtInstant(wrong));

                    story.await(
                            "a whole comparison",
                            () -> story.state().following().comparedAt() >= doubtedAt);
                },
                Settings.DEFAULT.with(Map.of("task_rows", "1")));
    }

    @Test
    void aReadWaitsForAsLongAsTheFollowerMakesProgress() {
        tell((story, writer) -> {
            slowTheSource(story, Duration.ofMillis(250));
            append(writer, 400);
            long startNanos = story.client.process().nanoTime();

            assertThat(endOfARead(story)).isCompleted();

            assertThat(story.client.process().since(startNanos)).isGreaterThan(Follower.PATIENCE);
            assertThat(story.state().following().position().id())
                    .isEqualTo(story.cluster.source().history().getLast());
        });
    }

    @Test
    void aReadIsRefusedOnceTheFollowerMakesNoProgress() {
        tell((story, writer) -> {
            slowTheSource(story, Duration.ofMinutes(1));
            append(writer, 1);
            long startNanos = story.client.process().nanoTime();

            assertThat(endOfARead(story).exceptionNow()).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
            assertThat(story.client.process().since(startNanos)).isLessThan(Duration.ofSeconds(13));
        });
    }

    @Test
    void aSlowFollowerGetsAheadOfACleanupThatTakesEachOldestSnapshot() {
        tell((story, writer) -> {
            assertThat(readDuringARace(story, writer, 300)).isCompleted();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 30, 40, 50, 60})
    void gettingAheadCostsNoSnapshotIfTheCleanupStops(int commits) {
        tell((story, writer) -> {
            var unused = readDuringARace(story, writer, commits);
            assertThat(endOfARead(story)).isCompleted();
            assertFollowsTheLast(KEPT_IN_A_RACE, story);
        });
    }

    private static CompletableFuture<?> readDuringARace(Story story, SourceWriter writer, int mostCommits) {
        slowTheSource(story, Duration.ofMillis(500));
        append(writer, KEPT_IN_A_RACE + 5);
        story.cluster.source().expireAllBut(KEPT_IN_A_RACE);
        CompletableFuture<?> read = beginRead(story);
        for (int commit = 0; commit < mostCommits && !read.isDone(); commit++) {
            append(writer, 1);
            story.cluster.source().expireAllBut(KEPT_IN_A_RACE);
            story.client.process().sleep(Duration.ofMillis(200));
        }
        return read;
    }

    private static CompletableFuture<?> beginRead(Story story) {
        return story.client.ask(
                "catch up", (server, _) -> server.source(Cluster.TABLE).beginCatchUp());
    }

    private static CompletableFuture<?> endOfARead(Story story) {
        CompletableFuture<?> read = beginRead(story);
        story.await("the read", read::isDone);
        return read;
    }

    private static void slowTheSource(Story story, Duration delay) {
        AtomicReference<Hold> hold = new AtomicReference<>();
        hold.set(story.hold(call -> {
            if (isOfTheSource(call) && hold.getAndSet(null) instanceof Hold reached) {
                story.cluster.world().after(Duration.ZERO, () -> slowTheSource(story, delay));
                story.cluster.world().after(delay, reached::release);
            }
            return isOfTheSource(call);
        }));
    }

    private static void tell(BiConsumer<Story, SourceWriter> plot) {
        tell(plot, Settings.DEFAULT);
    }

    private static void tell(BiConsumer<Story, SourceWriter> plot, Settings settings) {
        Story.tell(1, Story.schema(List.of(), "id string", "leg long"), Retention.DEFAULT, settings, story -> {
            ModelSource source = story.cluster.source();
            SourceWriter writer =
                    new SourceWriter(source, story.cluster.world(), () -> List.<Object[]>of(row("p", 1L)));
            story.cluster.oracle().follow(source);
            writer.appendForNow();
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            plot.accept(story, writer);
        });
    }

    private static Hold holdAReadOfTheSource(Story story) {
        return story.hold(OutrunFollowerTest::isOfTheSource);
    }

    private static boolean isOfTheSource(Call call) {
        return call.subject().startsWith("s3://lake/source/");
    }

    private static void assertFollowsTheLast(int snapshots, Story story) {
        story.client.execute(new FollowCommand.CatchUp());
        List<Long> history = story.cluster.source().history();
        assertThat(story.state().snapshots().values())
                .extracting(Snapshot::id)
                .containsSequence(history.subList(history.size() - snapshots, history.size()));
    }

    private static void append(SourceWriter writer, int commits) {
        IntStream.range(0, commits).forEach(_ -> writer.appendForNow());
    }
}
