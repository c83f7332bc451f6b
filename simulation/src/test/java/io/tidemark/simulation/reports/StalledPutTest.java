package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Envelope;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.World;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A put of a log by terms stalls on its way, and lands much later. */
class StalledPutTest {
    private static final Schema SCHEMA = Story.schema(List.of(), "id int", "tag string");

    @Test
    void aSlotAndItsTwinHoldNoCommitForASecond() {
        tell(story -> {
            List<Hold> puts = List.of(story.hold(Story.PUT_OF_A_SLOT), story.hold(Story.COPY_OF_A_SLOT));

            assertThat(endsWithin(story, commit(story, story.cluster.sequencer(), 2), 1))
                    .isTrue();
            assertThat(puts).allMatch(Hold::isCaught);
        });
    }

    @Test
    void aFenceWhoseNameStaysLockedHoldsNoCommitForASecond() {
        tell(story -> {
            Hold first = story.hold(putOf("sequel.*fence.a"));
            CompletableFuture<?> purge = story.meanwhile(client -> client.execute(new Clean(0L, true)));
            lock(story, first);

            assertThat(endsWithin(story, commit(story, story.cluster.sequencer(), 2), 1))
                    .isTrue();
            assertThat(endsWithin(story, purge, 5)).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"ballot.*a", "opening.*fence.a", "opening.*slot-.*a"})
    void aSuccessorThatIsLostInAPutHoldsNoCommitForThreeSeconds(String step) {
        tell(story -> {
            Machine first = story.cluster.sequencer();
            Hold put = story.hold(putOf(step));
            first.crash();
            Machine second = story.cluster.machine(
                    put.awaitCaught(story.client.process()).from());
            story.client.process().sleep(Duration.ofMillis(20));
            second.process().pause();
            lock(story, put);
            Machine third = story.cluster.servers().stream()
                    .filter(server -> !server.equals(first) && !server.equals(second))
                    .findFirst()
                    .orElseThrow();

            assertThat(endsWithin(story, commit(story, third, 2), 3)).isTrue();
            second.process().resume();
            put.release();
            story.outcomeOf(commit(story, second, 3));
        });
    }

    @Test
    void aServerThatIsFrozenAsItWakesATableHoldsNoCommitForThreeSeconds() {
        Settings resting =
                Settings.DEFAULT.with(Map.of("open_tables", "1", "idle_millis", "1000", "upkeep_millis", "12000"));
        Cluster cluster = new Cluster(new World(1, null), SCHEMA, Retention.DEFAULT, resting);
        cluster.makeNodesQuick();
        Story.tell(cluster, 2, story -> {
            story.write(row(1, "a"));
            story.await("a rest", () -> story.state().leader().asleep());
            story.client.process().sleep(Duration.ofSeconds(2));
            Hold put = story.hold(call -> call.writes() && call.subject().contains("@agenda/0000000000000-"));
            commit(story, story.cluster.servers().getFirst(), 2);
            Machine frozen = story.cluster.machine(
                    put.awaitCaught(story.client.process()).from());
            frozen.process().pause();
            lock(story, put);
            Machine other = story.cluster.servers().stream()
                    .filter(server -> !server.equals(frozen))
                    .findFirst()
                    .orElseThrow();

            assertThat(endsWithin(story, commit(story, other, 3), 3)).isTrue();
            frozen.process().resume();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlotThatLandsAfterAPurgeHasNoKey(boolean sequencerIsLost) {
        tell(story -> {
            Machine first = story.cluster.sequencer();
            Machine purging = sequencerIsLost ? PanelTest.followerIn(story) : first;
            Hold put = story.hold(Story.PUT_OF_A_SLOT);
            CompletableFuture<Long> commit = commit(story, first, 2);
            String late = put.awaitCaught(story.client.process()).subject();
            if (sequencerIsLost) {
                first.process().pause();
            }
            story.outcomeOf(commit(story, purging, 3));
            story.client.through(purging).execute(new Clean(0L, true));

            put.release();
            first.process().resume();
            story.outcomeOf(commit);
            story.await("the late slot", () -> story.cluster.stores(late));

            String segment = late.replaceFirst("[^/]*/[^/]*$", "");
            assertThat(story.client.store().list(segment, 9))
                    .filteredOn(found -> !found.location().contains("-slot-"))
                    .extracting(ObjectInfo::size)
                    .containsOnly((long) Envelope.OVERHEAD_BYTES);
            story.client.execute(new Clean(0L, true));
            assertThat(story.cluster.stores(late)).as("after the next purge").isFalse();
        });
    }

    private static Predicate<Call> putOf(String name) {
        return call -> call.writes() && call.subject().matches(".*/terms/.*" + name);
    }

    /** As on MinIO, no other request for a name is answered while a conditional put of it is on its way. */
    private static void lock(Story story, Hold put) {
        Call stalled = put.awaitCaught(story.client.process());
        for (int i = 0; stalled.verb() == Call.Verb.PUT_IF_ABSENT && i < 100; i++) {
            story.hold(call -> call.subject().equals(stalled.subject()));
        }
    }

    private static CompletableFuture<Long> commit(Story story, Machine server, int id) {
        return story.meanwhile(client -> {
            client.through(server);
            return client.commit(story.request(
                    client.upload(client.table().spec(), PartKind.ROWS, List.<Object[]>of(row(id, "a")))));
        });
    }

    private static boolean endsWithin(Story story, CompletableFuture<?> work, int seconds) {
        return story.client.process().awaitDone(work, Duration.ofSeconds(seconds)) && !work.isCompletedExceptionally();
    }

    private static void tell(Consumer<Story> script) {
        Cluster cluster = Story.ofQuickNodes(1, SCHEMA);
        Story.tell(cluster, 3, story -> {
            story.write(row(1, "a"));
            story.cluster
                    .servers()
                    .forEach(server -> story.client.through(server).table());
            story.client.process().sleep(Duration.ofSeconds(2));
            script.accept(story);
        });
    }
}
