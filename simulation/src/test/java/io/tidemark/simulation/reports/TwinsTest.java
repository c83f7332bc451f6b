package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.format.run.Layout;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Cargo;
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
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unsettledKeysGetTwoCopiesBeforeTheirFileExpires(boolean lostAlready) {
        withKeysOfAReplacedFile((story, keys) -> {
            if (lostAlready) {
                story.cluster.oracle().sabotage(keys);
            }

            story.client.execute(new Clean(0L, false));

            assertThat(story.state().files().addedBy(firstKeysIn(story))).isNull();
            String location = firstKeysIn(story).keys().slice().location();
            assertThat(List.of(location, Twins.of(location))).allMatch(story.cluster::stores);
        });
    }

    @Test
    void aFileStaysUntilItsUnsettledKeysHaveTheirTwin() {
        withKeysOfAReplacedFile((story, keys) -> {
            story.cluster
                    .faults()
                    .refuse(
                            call -> call.writes() && call.subject().equals(Twins.of(keys)),
                            _ -> ErrorCode.UNAVAILABLE.error("Away"),
                            Duration.ofHours(1));

            assertThat(Client.succeeds(() -> story.client.execute(new Clean(0L, false))))
                    .isFalse();

            assertThat(story.state().files().addedBy(firstKeysIn(story))).isNotNull();
            story.cluster.faults().heal();
            story.client.execute(new Clean(0L, false));
            assertThat(story.state().files().addedBy(firstKeysIn(story))).isNull();
        });
    }

    /** A file that cannot be read keeps the later commits in the tail. */
    private static void withKeysOfAReplacedFile(BiConsumer<Story, String> script) {
        Settings settings = Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000", "clean_millis", "86400000"));
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, settings, story -> {
            Cargo first = story.client.writeFile(Story.TAGGED, List.<Object[]>of(row(1, "old"), row(2, "b")));
            story.client.commit(story.client.newRequest(List.of(first), false));
            story.cluster
                    .oracle()
                    .sabotage(story.state()
                            .retainedFiles()
                            .findFirst()
                            .orElseThrow()
                            .source()
                            .location());
            story.write(row(1, "new"), row(3, "c"));
            story.write(row(3, "again"));
            assertThatThrownBy(story::compact).hasMessageContaining("--give-up");
            assertThat(story.state().files().addedBy(firstKeysIn(story)).removedAt())
                    .isLessThanOrEqualTo(story.state().instant());
            script.accept(story, firstKeysIn(story).keys().slice().location());
        });
    }

    private static PartKeys firstKeysIn(Story story) {
        return TailCommit.partsOf(story.state().tail().commits().values()).getFirst();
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
