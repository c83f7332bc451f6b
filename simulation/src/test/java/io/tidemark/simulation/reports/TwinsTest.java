package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.format.run.Layout;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Hold;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One copy of what records a plain delete is lost or rots. No read fails, and the row stays dead. */
class TwinsTest {
    private static final int ROWS = 100;
    private static final Duration CLEANING = Duration.ofSeconds(120);
    private static final Settings SETTINGS =
            Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000", "settle_millis", "86400000", "file_rows", "1"));

    enum Place {
        KEYS(".part"),
        LOG(".deaths"),
        VECTOR(".vectors");

        private final String extension;

        Place(String extension) {
            this.extension = extension;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLostCopyIsReadFromItsTwinAndMendedByARepair(Place place) {
        afterADelete(place, (story, record) -> {
            for (String copy : List.of(record.location(), Twins.of(record.location()))) {
                story.cluster.oracle().sabotage(copy);
                assertDeletedAfterARestart(story);

                story.client.execute(new Repair(List.of(), false, false));

                assertThat(story.cluster.stores(copy)).isTrue();
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void soIsARottenOneWhereverItsBadByteIs(Place place) {
        afterADelete(place, (story, record) -> {
            for (long offset : new long[] {0, record.length() / 2, record.length() - 1}) {
                for (String copy : List.of(record.location(), Twins.of(record.location()))) {
                    // Had the repair left the other copy rotten, nothing could be read now.
                    story.cluster.oracle().corrupt(copy, (int) (record.offset() + offset));
                    assertDeletedAfterARestart(story);
                    story.client.execute(new Repair(List.of(), false, false));
                }
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void upkeepGoesOnFromTheTwinAndCleanupTakesBoth(Place place) {
        afterADelete(place, (story, record) -> {
            story.cluster.oracle().sabotage(record.location());
            assertDeletedAfterARestart(story);

            story.compact();
            story.cleanAll();

            assertThat(story.equalTo("id", 1)).isEmpty();
            assertThat(story.cluster.stores(Twins.of(record.location()))).isFalse();
        });
    }

    @ParameterizedTest
    @EnumSource
    void aRepairDoesNotMissWhatCleanupTakesBetweenItsLooksAtTheTwoCopies(Place place) {
        afterADelete(place, (story, record) -> {
            Hold look = story.hold(call -> call.subject().equals(Twins.of(record.location())));
            CompletableFuture<Long> repair =
                    story.meanwhile(other -> other.execute(new Repair(List.of(), false, false)));
            story.reach(look);
            story.compact();
            story.cleanAll();
            assertThat(story.cluster.stores(record.location())).isFalse();
            look.release();
            assertThat(story.outcomeOf(repair)).isPositive();
        });
    }

    @Test
    void aBadSectorIsPassedOver() {
        afterADelete(Place.VECTOR, (story, record) -> {
            story.cluster
                    .faults()
                    .refuse(
                            call -> !call.writes() && call.subject().equals(record.location()),
                            call -> ErrorCode.UNAVAILABLE.error(
                                    "Cannot read " + call.subject() + ": Input/output error"),
                            Duration.ofHours(1));

            assertDeletedAfterARestart(story);
        });
    }

    /** That is also how a vector of an earlier release gets its twin. */
    @Test
    void aMissingTwinIsWrittenUnasked() {
        afterADelete(Place.VECTOR, (story, record) -> {
            story.cluster.oracle().sabotage(Twins.of(record.location()));
            story.cluster.servers().forEach(Machine::crash);
            story.cluster.servers().forEach(Machine::restart);
            story.write(row(ROWS, "later"));

            story.client.process().sleep(CLEANING);

            assertThat(story.cluster.stores(Twins.of(record.location()))).isTrue();
        });
    }

    private static void assertDeletedAfterARestart(Story story) {
        story.cluster.machines().forEach(Machine::crash);
        story.cluster.machines().forEach(Machine::restart);
        assertThat(story.equalTo("id", 1)).isEmpty();
        assertThat(story.equalTo("id", 2)).containsExactly(2);
    }

    private static void afterADelete(Place place, BiConsumer<Story, Slice> script) {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            story.write(IntStream.range(0, ROWS).mapToObj(id -> row(id, "tag")).toArray(Object[][]::new));
            story.build(Layout.SORTED, "id");
            long deleted = story.delete(1);
            if (place == Place.LOG) {
                story.client.execute(new Settle(deleted, false));
            } else if (place == Place.VECTOR) {
                story.client.execute(new Compact(false));
            }
            script.accept(
                    story,
                    Stream.concat(
                                    story.state()
                                            .files()
                                            .all()
                                            .flatMap(file -> Stream.ofNullable(file.vector()))
                                            .map(VectorRef::slice),
                                    Stream.concat(
                                            TailCommit.partsOf(story.state()
                                                            .tail()
                                                            .commits()
                                                            .values())
                                                    .stream()
                                                    .map(part -> part.keys().slice()),
                                            story.state().tail().log().shards().stream()
                                                    .map(DeleteLogShard::slice)))
                            .filter(slice -> NamedObjects.twinned(story.state()).anyMatch(slice.location()::equals))
                            .filter(slice -> slice.location().endsWith(place.extension))
                            .findFirst()
                            .orElseThrow());
        });
    }
}
