package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.ReadPin;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutOffSequencerTest {
    private static final int TURNS = 14;

    /** It sleeps through a commit and a restore of the source, so it agrees with the source, and the log does not. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDeposedFollowerDoesNotSayThatTheTableHasCaughtUp(long seed) {
        Story.tell(
                seed, Story.schema(List.of(), "id string", "leg long"), Retention.DEFAULT, Settings.DEFAULT, story -> {
                    ModelSource source = story.cluster.source();
                    SourceWriter writer = new SourceWriter(
                            source, story.cluster.world(), () -> List.<Object[]>of(Story.row("a", 1L)));
                    story.cluster.oracle().follow(source);
                    writer.appendForNow();
                    story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
                    story.cluster
                            .servers()
                            .forEach(server -> story.client.through(server).table());
                    // A record of its own would tell it too, and the first ones are over by then.
                    story.client.process().sleep(Duration.ofSeconds(10));
                    Machine old = story.cluster.sequencer();
                    story.cluster.machines().stream()
                            .map(Machine::name)
                            .filter(other -> !other.equals(old.name()))
                            .forEach(other -> {
                                story.cluster.faults().cut(old.name(), other, Duration.ofMinutes(1));
                                story.cluster.faults().cut(other, old.name(), Duration.ofMinutes(1));
                            });
                    story.client.process().sleep(Duration.ofMillis(100));
                    old.process().pause();
                    Runnable restore = writer.backUp();
                    writer.appendForNow();
                    story.await(
                            "a successor that has the commit",
                            () -> story.state().files().live().rows() == 2);
                    Machine successor = story.cluster.sequencer();
                    source.blind(successor.process(), Duration.ofSeconds(8));
                    story.client.process().sleep(Duration.ofSeconds(1));
                    restore.run();

                    story.cluster.world().after(Duration.ofMillis(2000), story.cluster.faults()::heal);
                    old.process().resume();

                    story.await(
                            "a read",
                            () -> Client.succeeds(() -> story.client
                                    .through(old)
                                    .ask("catch up", (server, _) -> {
                                        server.source(Cluster.TABLE).catchUp();
                                        return true;
                                    })));

                    assertThat(story.state().files().live().rows()).isOne();
                });
    }

    @Test
    void noTurnOfTwoServersThatCannotReachEachOtherLastsOverEightSeconds() {
        Story.tell(1, Story.schema(List.of(), "id long"), Retention.DEFAULT, Settings.DEFAULT, story -> {
            story.write(Story.row(1L));
            List<Machine> servers = story.cluster.servers();
            Runnable askBoth =
                    () -> servers.forEach(server -> story.client.through(server).table());
            askBoth.run();
            Duration cut = Duration.ofSeconds(8 * TURNS);
            story.cluster.faults().cut(servers.get(0).name(), servers.get(1).name(), cut);
            story.cluster.faults().cut(servers.get(1).name(), servers.get(0).name(), cut);

            for (int turn = 0; turn < TURNS; turn++) {
                long epoch = story.state().leader().epoch();
                long began = story.cluster.world().nanos();
                while (story.state().leader().epoch() == epoch) {
                    askBoth.run();
                    assertThat(Duration.ofNanos(story.cluster.world().nanos() - began))
                            .as("turn %d", turn)
                            .isLessThanOrEqualTo(Duration.ofSeconds(8));
                }
            }
            story.cluster.faults().heal();
        });
    }

    @Test
    void aSequencerThatNeverRestsGivesWayToo() {
        Story.tellOfQuickNodes(1, 2, Story.schema(List.of(), "id long"), story -> {
            story.write(Story.row(0L));
            Machine first = story.cluster.sequencer();
            Machine other = story.cluster.servers().stream()
                    .filter(server -> !server.equals(first))
                    .findFirst()
                    .orElseThrow();
            story.client.through(other).table();
            long epoch = story.state().leader().epoch();
            long began = story.cluster.world().nanos();
            story.cluster.faults().cut(first.name(), other.name(), Duration.ofSeconds(8));
            story.cluster.faults().cut(other.name(), first.name(), Duration.ofSeconds(8));
            // It loses every race for the next slot.
            delayEach(story, call -> call.from().startsWith(other.name()) && call.writes());
            List<CompletableFuture<Boolean>> writers = IntStream.range(0, 12)
                    .mapToObj(_ -> story.meanwhile(client -> {
                        while (story.state().leader().epoch() == epoch
                                && story.cluster.world().nanos() - began < 9e9) {
                            client.through(first).execute(new ReadPin.Take());
                        }
                        return true;
                    }))
                    .toList();

            story.client.process().sleep(Duration.ofSeconds(8));

            assertThat(story.state().leader().epoch()).isGreaterThan(epoch);
            writers.forEach(story::outcomeOf);
        });
    }

    /** Reads make the sequencer's side seat a panel of its own, at a worse or a better moment. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000, 2000, 3000})
    void aServerThatReachesNoOtherNodeCommitsWithASecondToSpare(int millisUntilReads) {
        Story.tellOfQuickNodes(1, 2, Story.schema(List.of(), "id long"), story -> {
            story.write(Story.row(0L));
            Write write = story.request(story.upload(story.spec(), Story.row(1L)));
            Machine first = story.cluster.sequencer();
            Machine other =
                    story.cluster.servers().get(1 - story.cluster.servers().indexOf(first));
            story.client.process().sleep(Duration.ofSeconds(12));
            story.client.through(other).table();
            story.cluster.machines().stream()
                    .filter(node -> !node.equals(other))
                    .forEach(node -> {
                        story.cluster.faults().cut(node.name(), other.name(), Duration.ofSeconds(20));
                        story.cluster.faults().cut(other.name(), node.name(), Duration.ofSeconds(20));
                    });
            CompletableFuture<Long> commit =
                    story.meanwhile(client -> client.through(other).commit(write));
            CompletableFuture<?> load = story.meanwhile(client -> {
                long began = client.process().nanoTime();
                while (!commit.isDone()) {
                    client.through(first).execute(new ReadPin.Take());
                    if (client.process().since(began).toMillis() >= millisUntilReads) {
                        client.through(first).table();
                    }
                }
                return true;
            });

            assertThat(story.client.process().awaitDone(commit, Duration.ofSeconds(7)))
                    .isTrue();
            story.cluster.faults().heal();
            story.outcomeOf(load);
        });
    }

    private static void delayEach(Story story, Predicate<Call> calls) {
        Hold hold = story.hold(calls);
        story.client.process().start(() -> {
            story.reach(hold);
            delayEach(story, calls);
            story.client.process().sleep(Duration.ofMillis(200));
            hold.release();
        });
    }
}
