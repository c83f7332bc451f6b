package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.TAGGED;
import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.command.Clean;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Fate;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.RarePath;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ways in which other systems' logs have lost or doubled a commit. See journal/decisions/faults-of-other-systems.md. */
class LogReportsTest {
    /** With no key, a second commit of a row would show. */
    private static final Schema APPENDING = Story.schema(List.of(), "id int", "tag string");

    @Test
    void report12ACommitArrivesAfterItsClientHasLookedForIt() {
        Story.tell(APPENDING, story -> {
            story.build(Layout.SORTED, "tag");
            Write write = story.request(story.upload(story.spec(), row(1, "a")));
            Hold request = story.hold(call -> call.subject().equals("Commit"));
            CompletableFuture<Boolean> firstTry =
                    story.meanwhile(writer -> Client.succeeds(() -> writer.commit(write)));
            story.reach(request);
            story.client.process().sleep(Duration.ofMinutes(1));
            assertThat(story.equalTo("tag", "a")).isEmpty();
            story.cleanAll();

            request.release(Fate.REPLY_LOST);
            assertThat(story.outcomeOf(firstTry)).isFalse();
            assertThat(story.equalTo("tag", "a")).containsExactly(1);
            long committedBy = story.state().instant();
            assertThat(story.client.commit(write)).isLessThanOrEqualTo(committedBy);
            assertThat(story.equalTo("tag", "a")).containsExactly(1);
        });
    }

    @ParameterizedTest
    @EnumSource
    void report12TheSequencersPutLandsAndItsReplyIsLost(Story.Log log) {
        Story.tell(log, APPENDING, story -> {
            story.build(Layout.SORTED, "tag");
            story.client.process().sleep(Duration.ofSeconds(2));
            Write write = story.request(story.upload(story.spec(), row(1, "a")));
            story.hold(Story.PUT_OF_A_SLOT).release(Fate.REPLY_LOST);

            long instant = story.client.commit(write);
            assertThat(story.cluster.world().reached()).contains(RarePath.REPLY_LOST);
            assertThat(story.client.commit(write)).isEqualTo(instant);
            assertThat(story.equalTo("tag", "a")).containsExactly(1);
        });
    }

    @ParameterizedTest
    @EnumSource
    void report13APausedSequencerWinsASlotThatCleanupHasDeleted(Story.Log log) {
        Story.tell(log, TAGGED, story -> {
            story.build(Layout.SORTED, "tag");
            story.client.process().sleep(Duration.ofSeconds(2));
            Machine old = story.cluster.sequencer();
            Machine successor =
                    story.cluster.servers().get(1 - story.cluster.servers().indexOf(old));
            Write write = story.request(story.upload(story.spec(), row(6, "late")));
            Hold copy = story.hold(Story.COPY_OF_A_SLOT);
            Hold put = story.hold(Story.PUT_OF_A_SLOT);
            CompletableFuture<Long> late =
                    story.meanwhile(writer -> writer.through(old).commit(write));
            String slot = put.awaitCaught(story.client.process()).subject();
            old.process().pause();

            story.client.through(successor);
            IntStream.rangeClosed(7, 9).forEach(id -> story.write(row(id, "a")));
            long cleaned = story.client.execute(new Clean(null, false));
            assertThat(story.cluster.stores(slot)).isFalse();
            copy.release();
            put.release();
            old.process().resume();

            // The old sequencer acknowledges nothing itself: it passes the request on to its successor.
            assertThat(story.outcomeOf(late)).isGreaterThan(cleaned);
            assertThat(story.cluster.world().reached())
                    .contains(
                            log == Story.Log.NUMBERED
                                    ? RarePath.TRIMMED_SLOT_WON_AGAIN
                                    : RarePath.WRITTEN_AFTER_A_BALLOT);
            for (Machine server : story.cluster.servers()) {
                story.client.through(server);
                assertThat(story.equalToAt(cleaned, "tag", "late")).isEmpty();
                assertThat(story.equalTo("tag", "late")).containsExactly(6);
                assertThat(story.equalTo("tag", "a")).containsExactly(7, 8, 9);
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void aCommitOfWhichOnlyTheCopyLandedIsKeptByTheSuccessor(Story.Log log) {
        Story.tell(log, TAGGED, story -> {
            story.build(Layout.SORTED, "tag");
            story.client.process().sleep(Duration.ofSeconds(2));
            Machine old = story.cluster.sequencer();
            Write write = story.request(story.upload(story.spec(), row(6, "late")));
            Hold put = story.hold(Story.PUT_OF_A_SLOT);
            story.meanwhile(writer -> Client.succeeds(() -> writer.through(old).commit(write)));
            String slot = put.awaitCaught(story.client.process()).subject();
            story.await(
                    "the copy",
                    () -> story.cluster.oracle().model().instantOf(write).isPresent());
            old.crash();

            story.client.through(
                    story.cluster.servers().get(1 - story.cluster.servers().indexOf(old)));
            story.write(row(7, "late"));

            assertThat(story.cluster.stores(log == Story.Log.NUMBERED ? slot : slot.replaceFirst("a$", "b")))
                    .isTrue();
            assertThat(story.equalTo("tag", "late")).containsExactly(6, 7);
        });
    }
}
