package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.LimitIndex;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeptProgressTest {
    private static final Retention SHORT = new Retention(1, 120, 86400);
    private static final int FILES = 40;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostPieceCountsUntilItHasBeenSortedAgain(boolean withAnExpiredFile) {
        Story.tell(1, Story.TAGGED, SHORT, settings(false), story -> {
            if (withAnExpiredFile) {
                writeSmallFiles(story);
            } else {
                story.write(rows(0, 2 * FILES));
            }
            beginASlowBuild(story, Layout.SORTED);
            if (withAnExpiredFile) {
                expireTheFirstFile(story);
            }
            List<Long> progress = watchProgress(story);

            loseTheFirstPiece(story);
            story.awaitIndexes();

            assertThat(progress).isSorted().contains(2L * FILES);
            assertEveryRowIsFound(story);
        });
    }

    @ParameterizedTest
    @CsvSource({
        "SORTED, false, false",
        "SORTED, true, false",
        "HASH, false, false",
        "HASH, true, false",
        "SORTED, false, true"
    })
    void aPurgeTakesOnlyTheExpiredEntriesOutOfAPiece(Layout layout, boolean large, boolean lost) {
        Story.tell(1, Story.TAGGED, SHORT, settings(large), story -> {
            String neighbour = story.fileOf(writeSmallFiles(story).get(1));
            beginASlowBuild(story, layout);
            assertThat(firstPiece(story).run().fileIds()).startsWith(0, 1);
            expireTheFirstFile(story);
            List<Long> progress = watchProgress(story);
            int[] readsOfNeighbour = {0};
            story.hold(Story.workerReads(neighbour).and(_ -> ++readsOfNeighbour[0] < 0));
            if (lost) {
                loseTheFirstPiece(story);
            }

            story.cleanAll();
            story.awaitIndexes();

            assertThat(progress).isSorted().contains(2L * FILES);
            assertThat(readsOfNeighbour[0] > 0).isEqualTo(lost);
            assertThat(RunUpkeep.hasExpiredEntries(story.state(), story.state().index("tag")))
                    .isFalse();
            assertEveryRowIsFound(story);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostPieceIsSortedAgainWithinTheRateLimit(boolean ofSmallFiles) {
        Story.tell(1, Story.TAGGED, SHORT, settings(false), story -> {
            IntStream.range(0, ofSmallFiles ? FILES : 1)
                    .forEach(file -> story.write(ofSmallFiles ? rows(20 * file, 20 * file + 20) : rows(0, 20 * FILES)));
            long index = story.client.plan("tag", List.of("tag"), Layout.SORTED, 200);
            story.await("most pieces", () -> story.state().index("tag").rowsDone() >= 15 * FILES);
            story.client.execute(new LimitIndex(index, 1));
            loseTheFirstPiece(story);
            story.client.process().sleep(Duration.ofSeconds(1));
            while (segments(story).anyMatch(segment -> segment.cuts() == null)) {
                story.client.process().sleep(Duration.ofSeconds(1));
            }
            Segment.Piece lost = firstPiece(story);

            story.client.process().sleep(Duration.ofSeconds(lost.run().rows() - 2));
            assertThat(segments(story)
                            .map(segment -> segment.pieces().firstEntry().getValue()))
                    .containsExactly(lost);

            story.client.execute(new LimitIndex(index, 0));
            story.awaitIndexes();
            assertEveryRowIsFound(story);
        });
    }

    /** At one row a second, a piece of 100 rows is filtered in 5 s, and one of 400 takes longer than erasure waits. */
    @ParameterizedTest
    @CsvSource({"100, 4, 0", "400, 10, 9"})
    void aPurgeKeepsToTheRateLimitOrHasTheBuildMakeUpForIt(int pieceRows, int secondsOfPurge, int secondsOfRest) {
        Story.tell(1, Story.TAGGED, SHORT, settings(false).with(Map.of("task_rows", "65536")), story -> {
            story.write(rows(0, 2));
            story.write(rows(2, pieceRows));
            IntStream.range(1, 8).forEach(piece -> story.write(rows(piece * pieceRows, (piece + 1) * pieceRows)));
            long index = story.client.plan("tag", List.of("tag"), Layout.SORTED, 5L * pieceRows / 2);
            story.await("a piece", () -> story.state().index("tag").rowsDone() > 0);
            story.client.execute(new LimitIndex(index, 1));
            expireTheFirstFile(story);
            long startNanos = story.client.process().nanoTime();

            story.cleanAll();

            assertThat(story.client.process().since(startNanos).toSeconds())
                    .isBetween((long) secondsOfPurge, secondsOfPurge + 3L);
            assertThat(RunUpkeep.hasExpiredEntries(story.state(), story.state().index("tag")))
                    .isFalse();
            long done = story.state().index("tag").rowsDone();
            long purgedNanos = story.client.process().nanoTime();
            story.await("more rows", () -> story.state().index("tag").rowsDone() > done);
            assertThat(story.client.process().since(purgedNanos).toSeconds())
                    .isGreaterThanOrEqualTo(story.state().index("tag").rowsDone() - done + secondsOfRest);
            story.client.execute(new LimitIndex(index, 0));
            story.awaitIndexes();
            assertEveryRowIsFound(story);
        });
    }

    /** A purge filters one piece of 400 rows in 20 s, and a task waits 400 s, so the limit has room for both. */
    @Test
    void regularPurgesOnlySlowALimitedBuildDown() {
        int pieceRows = 400;
        int purges = 12;
        Story.tell(1, Story.TAGGED, SHORT, settings(false).with(Map.of("task_rows", "65536")), story -> {
            IntStream.range(0, purges).forEach(file -> story.write(rows(2 * file, 2 * file + 2)));
            story.write(rows(2 * purges, pieceRows));
            IntStream.range(1, 8).forEach(piece -> story.write(rows(piece * pieceRows, (piece + 1) * pieceRows)));
            long index = story.client.plan("tag", List.of("tag"), Layout.SORTED, 5L * pieceRows / 2);
            story.await("a piece", () -> story.state().index("tag").rowsDone() > 0);
            story.client.execute(new LimitIndex(index, 1));
            story.client.process().sleep(Duration.ofSeconds(2));
            long before = story.state().index("tag").rowsDone();

            for (int file = 0; file < purges; file++) {
                story.delete(2 * file, 2 * file + 1);
                story.compact();
                story.cleanAll();
                story.client.process().sleep(Duration.ofSeconds(60));
            }

            assertThat(story.state().index("tag").rowsDone() - before).isEqualTo(pieceRows);
        });
    }

    private static Settings settings(boolean large) {
        return Settings.DEFAULT
                .with(Map.of("task_rows", "512", "upkeep_millis", "86400000", "file_rows", "1"))
                .with(large ? Map.of("segment_rows", "1024") : Map.of());
    }

    private static void beginASlowBuild(Story story, Layout layout) {
        long index = story.client.plan("tag", List.of("tag"), layout, 12);
        story.await("a piece", () -> story.state().index("tag").rowsDone() > 0);
        story.client.execute(new LimitIndex(index, 1));
    }

    private static List<Long> writeSmallFiles(Story story) {
        return IntStream.range(0, FILES)
                .mapToObj(file -> story.write(rows(2 * file, 2 * file + 2)))
                .toList();
    }

    private static Object[][] rows(int from, int to) {
        return IntStream.range(from, to).mapToObj(id -> row(id, "tag " + id)).toArray(Object[][]::new);
    }

    private static void expireTheFirstFile(Story story) {
        story.delete(0, 1);
        story.compact();
        story.client.process().sleep(Duration.ofSeconds(2));
        story.client.execute(new Clean(0L, false));
        assertThat(story.state().retains(0)).isFalse();
        assertThat(story.state().retains(1)).isTrue();
        assertThat(story.state().index("tag").building()).isTrue();
    }

    /** A reading comes with every request to the store, and so between any two batches of the log. */
    private static List<Long> watchProgress(Story story) {
        List<Long> readings = new ArrayList<>();
        story.hold(_ -> !readings.add(story.state().index("tag").rowsDone()));
        return readings;
    }

    private static void assertEveryRowIsFound(Story story) {
        IntStream.range(2, 2 * FILES)
                .forEach(id -> assertThat(story.equalTo("tag", "tag " + id)).containsExactly(id));
    }

    /** Also from the worker that has kept it. */
    private static void loseTheFirstPiece(Story story) {
        story.cluster
                .oracle()
                .sabotage(firstPiece(story).run().shards().getFirst().slice().location());
        List<Machine> workers = story.cluster.machines().stream()
                .filter(machine -> machine.name().startsWith("worker"))
                .toList();
        workers.forEach(Machine::crash);
        workers.forEach(Machine::restart);
    }

    private static Segment.Piece firstPiece(Story story) {
        return segments(story).findFirst().orElseThrow().pieces().firstEntry().getValue();
    }

    private static Stream<Segment> segments(Story story) {
        return story.state().indexes().values().stream()
                .flatMap(index -> index.backfill().segments().values().stream());
    }
}
