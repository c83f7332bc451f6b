package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.command.Clean;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Fate;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.log.LossCheck;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** As on MinIO, the put of a numbered slot stalls on its way, and holds up all other puts of that slot. */
class NumberedStallsTest {
    private static final Predicate<Call> PUT_OF_A_SLOT =
            call -> call.verb() == Call.Verb.PUT_IF_ABSENT && call.subject().contains("/slots/");

    @Test
    void theSequencerGoesOnWithinASecond() {
        tell(story -> {
            Stall stall = new Stall(story);

            assertThat(endsWithin(story, stall.commit, 1)).isTrue();
            assertThat(endsWithin(story, commit(story, stall.sequencer, 3), 1)).isTrue();
            stall.end();
        });
    }

    @Test
    void severalStallsInARowHoldNoCommitAndHideNoneFromAReader() {
        tell(story -> {
            Timeline reader = new Timeline(
                    new TableLog(story.client.store(), story.state().id()), story.client.process());
            reader.fresh();
            // The stalls take about a second, and a reader that has seen no end for that long must ask the witness.
            story.client.process().stopClocksFor(LossCheck.GAP.dividedBy(10), Duration.ZERO);
            // The witness would tell the reader how far to go, but reads do without it.
            story.cluster
                    .faults()
                    .refuse(
                            call -> call.from().equals(story.client.process().name())
                                    && call.verb() == Call.Verb.LIST
                                    && call.subject().startsWith("witness/"),
                            _ -> ErrorCode.UNAVAILABLE.error("Away"),
                            Duration.ofMinutes(1));
            List<Stall> stalls = new ArrayList<>();

            for (int i = 0; i < 3; i++) {
                stalls.add(new Stall(story));
                assertThat(endsWithin(story, stalls.getLast().commit, 1)).isTrue();
            }

            assertThat(stalls).noneMatch(stall -> story.cluster.stores(stall.slot));
            assertThat(reader.fresh().state().instant())
                    .isGreaterThanOrEqualTo(story.outcomeOf(stalls.getLast().commit));
            stalls.forEach(Stall::end);
        });
    }

    @Test
    void aSuccessorGoesOnPastTwoStalls() {
        tell(story -> {
            Stall first = new Stall(story);
            story.outcomeOf(first.commit);
            Stall second = new Stall(story);
            second.sequencer.process().pause();

            assertThat(endsWithin(story, commit(story, second.other, 3), 3)).isTrue();
            second.sequencer.process().resume();
            first.end();
            second.end();
        });
    }

    @Test
    void aSuccessorFinishesTheBatchOfALostSequencer() {
        tell(story -> {
            Stall stall = new Stall(story);
            stall.sequencer.process().pause();

            CompletableFuture<Long> later = commit(story, stall.other, 3);

            assertThat(endsWithin(story, later, 3)).isTrue();
            stall.sequencer.process().resume();
            stall.end();
            assertThat(story.outcomeOf(stall.commit)).isLessThan(story.outcomeOf(later));
        });
    }

    @Test
    void aHoleIsFilledOnceItsLockHasGone() {
        tell(story -> {
            Stall stall = new Stall(story);
            stall.sequencer.process().pause();
            story.outcomeOf(commit(story, stall.other, 3));

            stall.puts.stream().skip(1).forEach(Hold::release);
            story.client.process().sleep(Duration.ofSeconds(3));

            assertThat(story.cluster.stores(stall.slot)).isTrue();
            stall.sequencer.process().resume();
            stall.end();
        });
    }

    @Test
    void aClaimedSlotIsNotPassed() {
        tell(story -> {
            Machine first = story.cluster.sequencer();
            Hold draft = story.hold(call -> call.writes() && call.subject().contains("/drafts/"));
            draft.release(Fate.REJECTED);
            Stall stall = new Stall(story);
            first.process().pause();
            story.reach(stall.puts.get(1));
            stall.other.process().pause();

            first.process().resume();

            assertThat(endsWithin(story, stall.commit, 3)).isFalse();
            stall.other.process().resume();
            stall.end();
        });
    }

    @Test
    void aTrimWaitsUntilThePutCanNoLongerLand() {
        tell(story -> {
            Stall stall = new Stall(story);
            assertThat(endsWithin(story, stall.commit, 1)).isTrue();

            CompletableFuture<?> purge = story.meanwhile(client -> client.execute(new Clean(0L, true)));

            assertThat(endsWithin(story, purge, 8)).isFalse();
            stall.end();
            story.outcomeOf(purge);
            assertThat(story.cluster.stores(stall.slot)).isFalse();
        });
    }

    private static final class Stall {
        final Machine sequencer;
        final Machine other;
        final CompletableFuture<Long> commit;
        final String slot;
        final List<Hold> puts = new ArrayList<>();
        private final Story story;

        Stall(Story story) {
            this.story = story;
            sequencer = story.cluster.sequencer();
            other = story.cluster.servers().get(1 - story.cluster.servers().indexOf(sequencer));
            puts.add(story.hold(PUT_OF_A_SLOT));
            commit = commit(story, sequencer, 2);
            slot = puts.getFirst().awaitCaught(story.client.process()).subject();
            for (int i = 0; i < 30; i++) {
                puts.add(story.hold(PUT_OF_A_SLOT.and(call -> call.subject().equals(slot))));
            }
        }

        void end() {
            puts.forEach(Hold::release);
            story.outcomeOf(commit);
        }
    }

    private static CompletableFuture<Long> commit(Story story, Machine server, int id) {
        Write write =
                story.request(story.upload(story.client.through(server).table().spec(), row(id, "a")));
        return story.meanwhile(client -> client.through(server).commit(write));
    }

    private static boolean endsWithin(Story story, CompletableFuture<?> work, int seconds) {
        return story.client.process().awaitDone(work, Duration.ofSeconds(seconds));
    }

    private static void tell(Consumer<Story> script) {
        Cluster cluster = Story.Log.NUMBERED.in(Story.ofQuickNodes(1, Story.schema(List.of(), "id int", "tag string")));
        cluster.faults().letStoreLockNames();
        Story.tell(cluster, 2, story -> {
            story.write(row(1, "a"));
            story.cluster
                    .servers()
                    .forEach(server -> story.client.through(server).table());
            script.accept(story);
        });
    }
}
