package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Hold;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.Retention;
import java.io.IOException;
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

/** Nothing is deleted until what replaces it is proved. */
class SuccessorsTest {
    private static final Duration FOR_GOOD = Duration.ofDays(1);
    private static final Settings SETTINGS =
            Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000", "settle_millis", "86400000", "file_rows", "1"));

    /** The step by which a delete leaves one object for the next. */
    enum Step {
        SETTLING(".deaths"),
        FOLDING(".vectors");

        final String output;

        Step(String output) {
            this.output = output;
        }

        void take(Story story) {
            story.client.execute(this == SETTLING ? new Settle(story.state().instant(), true) : new Compact(false));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRecordOfDeletesThatRotsInBothCopiesIsWrittenAgainBeforeItsForerunnerGoes(Step step) {
        before(step, (story, forerunner) -> {
            step.take(story);
            copiesOfOutputs(step, story).forEach(copy -> story.cluster.oracle().corrupt(copy, 0));

            story.client.execute(new Clean(0L, false));

            assertThat(story.cluster.stores(forerunner)).isFalse();
            restartAll(story);
            assertThat(story.equalTo("id", 1)).isEmpty();
        });
    }

    @ParameterizedTest
    @EnumSource
    void soItIsByTheNextSequencer(Step step) {
        before(step, (story, forerunner) -> {
            step.take(story);
            copiesOfOutputs(step, story).forEach(copy -> story.cluster.oracle().corrupt(copy, 0));
            restartAll(story);

            story.client.execute(new Clean(0L, false));

            assertThat(story.cluster.stores(forerunner)).isFalse();
            assertThat(spares(story)).isEmpty();
            restartAll(story);
            assertThat(story.equalTo("id", 1)).isEmpty();
        });
    }

    @ParameterizedTest
    @EnumSource
    void andByARepair(Step step) {
        before(step, (story, _) -> {
            step.take(story);
            copiesOfOutputs(step, story).forEach(copy -> story.cluster.oracle().corrupt(copy, 0));
            restartAll(story);

            story.client.execute(new Repair(List.of(), false, false));

            restartAll(story);
            assertThat(story.equalTo("id", 1)).isEmpty();
        });
    }

    @Test
    void alsoByOneThatWouldGiveItUp() {
        before(Step.SETTLING, (story, _) -> {
            Step.SETTLING.take(story);
            List<String> copies = copiesOfOutputs(Step.SETTLING, story).toList();
            copies.forEach(copy -> story.cluster.oracle().corrupt(copy, 0));

            story.client.execute(new Repair(copies.subList(0, 1), false, false));

            // Only now, since a new sequencer's cleanup could write it again before the repair.
            restartAll(story);
            assertThat(story.equalTo("id", 1)).isEmpty();
        });
    }

    /** What keeps a repair from using the one sound copy. */
    enum Trouble {
        SPARE_FAILS(".spare", StoreFault.Kind.FAILED),
        SPARE_IS_DENIED(".spare", StoreFault.Kind.DENIED),
        SPARE_IS_THROTTLED(".spare", StoreFault.Kind.THROTTLED),
        TWIN_IS_DENIED(".twin", StoreFault.Kind.DENIED),
        WRITES_FAIL("", StoreFault.Kind.FAILED);

        final String suffix;
        final StoreFault.Kind kind;

        Trouble(String suffix, StoreFault.Kind kind) {
            this.suffix = suffix;
            this.kind = kind;
        }

        void cause(Story story, List<String> copies, Duration duration) {
            copies.stream()
                    .limit(this == TWIN_IS_DENIED ? 1 : 2)
                    .forEach(copy -> story.cluster.oracle().corrupt(copy, 0));
            restartAll(story);
            story.cluster
                    .faults()
                    .refuse(
                            call -> this == WRITES_FAIL
                                    ? call.writes() && copies.contains(call.subject())
                                    : call.subject().endsWith(suffix),
                            call -> error(call.subject()),
                            duration);
        }

        private TidemarkException error(String location) {
            StoreFault fault = StoreFault.ofRead(kind, location, "not now");
            return kind == StoreFault.Kind.DENIED ? new DamagedObjectException(location, "it is denied", fault) : fault;
        }
    }

    @ParameterizedTest
    @EnumSource
    void troubleWithTheLastCopyExpiresNothing(Trouble trouble) {
        before(Step.FOLDING, (story, _) -> {
            Step.FOLDING.take(story);
            long horizon = story.state().horizon();
            List<String> copies = copiesOfOutputs(Step.FOLDING, story).toList();
            story.client.execute(new Compact(true));
            trouble.cause(story, copies, Duration.ofSeconds(25));

            attempt(story, new Repair(List.of(), false, false));

            assertThat(story.state().horizon()).isEqualTo(horizon);
        });
    }

    @ParameterizedTest
    @EnumSource
    void troubleWithTheLastCopyGivesUpNoDelete(Trouble trouble) {
        before(Step.SETTLING, (story, _) -> {
            Step.SETTLING.take(story);
            List<String> copies = copiesOfOutputs(Step.SETTLING, story).toList();
            trouble.cause(story, copies, Duration.ofSeconds(25));

            attempt(story, new Repair(copies.subList(0, 1), false, false));

            assertThat(story.equalTo("id", 1)).isEmpty();
        });
    }

    /** It may fail, but a plain repair after the trouble may not. */
    private static void attempt(Story story, Repair repair) {
        var _ = catchThrowableOfType(TidemarkException.class, () -> story.client.execute(repair));
        story.cluster.faults().heal();
        story.client.execute(new Repair(List.of(), false, false));
    }

    @ParameterizedTest
    @EnumSource
    void itsForerunnerStaysWhileNoCopyCanBeRead(Step step) {
        before(step, (story, forerunner) -> {
            step.take(story);
            copiesOfOutputs(step, story).forEach(copy -> story.cluster.faults().spoil(copy, 0, FOR_GOOD));
            restartAll(story);

            story.client.execute(new Clean(0L, false));
            story.client.process().sleep(Duration.ofMinutes(5));
            assertThat(story.cluster.stores(forerunner)).isTrue();

            story.cluster.faults().heal();
            story.client.execute(new Clean(0L, false));
            assertThat(story.cluster.stores(forerunner)).isFalse();
        });
    }

    @ParameterizedTest
    @EnumSource
    void oneThatIsRottenFromTheStartIsNeverRecorded(Step step) {
        before(step, (story, _) -> {
            Hold put = story.hold(Story.workerStores(step.output));
            CompletableFuture<?> taken = story.client.process().fork(() -> Client.succeeds(() -> step.take(story)));
            String rotten = put.awaitCaught(story.client.process()).subject();
            List.of(rotten, Twins.of(rotten))
                    .forEach(copy -> story.cluster.faults().spoil(copy, 0, FOR_GOOD));
            put.release();
            story.outcomeOf(taken);

            assertThat(NamedObjects.twinned(story.state())).doesNotContain(rotten);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAFullStoreIsSweptWithNoCheckpoint(boolean full) {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, Settings.DEFAULT, story -> {
            String input = story.fileOf(story.write(row(1, "a")));
            story.write(row(2, "b"));
            IOException cause = new IOException(full ? "No space left on device" : "Not a directory");
            story.cluster
                    .faults()
                    .refuse(
                            call -> call.writes() && call.subject().contains("/checkpoints/"),
                            _ -> ErrorCode.UNAVAILABLE.error("Cannot write", cause),
                            FOR_GOOD);
            if (full) {
                story.cluster.oracle().noteFullStore();
            }
            story.compact();

            assertThatThrownBy(story::cleanAll).isInstanceOf(TidemarkException.class);
            story.client.process().sleep(Duration.ofMinutes(3));

            assertThat(story.cluster.stores(input)).isEqualTo(!full);
        });
    }

    private static Stream<String> copiesOfOutputs(Step step, Story story) {
        return NamedObjects.twinned(story.state())
                .filter(location -> location.endsWith(step.output))
                .flatMap(location -> Stream.of(location, Twins.of(location)));
    }

    private static Stream<String> spares(Story story) {
        return story.client.store().list(story.state().paths().work(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> location.endsWith(".spare"));
    }

    private static void restartAll(Story story) {
        story.cluster.machines().forEach(Machine::crash);
        story.cluster.machines().forEach(Machine::restart);
        story.await("the table", () -> Client.succeeds(story.client::table));
    }

    /** The script gets an object that the step will replace. */
    private static void before(Step step, BiConsumer<Story, String> script) {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            story.write(IntStream.range(0, 100).mapToObj(id -> row(id, "tag")).toArray(Object[][]::new));
            story.build(Layout.SORTED, "id");
            story.delete(1);
            if (step == Step.FOLDING) {
                step.take(story);
                story.delete(2);
            }
            script.accept(story, NamedObjects.twinned(story.state()).findFirst().orElseThrow());
        });
    }
}
