package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.ReadPin;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.simulation.Turns.Node;
import io.tidemark.simulation.Turns.StoreKind;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The round trips of the log, on every kind of store and at any delay. */
@SuppressWarnings("NullAway.Init")
class LogBudgetTest {
    private Turns turns;
    private Node sequencer;
    private Node follower;

    static Stream<Arguments> storesAndDelays() {
        return Stream.of(StoreKind.values())
                .flatMap(kind -> Stream.of(30, 300).map(millis -> Arguments.of(kind, millis)));
    }

    @ParameterizedTest
    @MethodSource("storesAndDelays")
    void aSlotTakesTwoRoundTrips(StoreKind kind, int millis) {
        onATable(kind, millis, () -> {
            for (int quietSeconds : List.of(0, 0, 3)) {
                long pin = execute(new ReadPin.Take());
                turns.user().sleep(Duration.ofSeconds(quietSeconds));

                assertThat(turns.count(() -> execute(new ReadPin.End(pin)))
                                .assertAtMost(2)
                                .requests())
                        .filteredOn(request -> request.sender().equals("server-0")
                                && request.subject().contains("/terms/"))
                        .hasSize(3);
            }
        });
    }

    @ParameterizedTest
    @MethodSource("storesAndDelays")
    void aLockedStepTakesTwoRoundTrips(StoreKind kind, int millis) {
        onATable(kind, millis, () -> {
            turns.startWorker(2);
            assertTwoRoundTripsForEachStep("quiet", millis);
            AtomicBoolean built = new AtomicBoolean();
            List<CompletableFuture<?>> rivals = Stream.<CompletableFuture<?>>generate(
                            () -> turns.user().start(() -> {
                                while (!built.get()) {
                                    record();
                                }
                            }))
                    .limit(4)
                    .toList();
            assertTwoRoundTripsForEachStep("busy", millis);
            built.set(true);
            rivals.forEach(turns.user()::await);
        });
    }

    private void assertTwoRoundTripsForEachStep(String name, int millis) {
        IndexPlanned plan = new IndexPlanned(name, name, List.of("id"), Layout.SORTED, 0, List.of());
        turns.on(sequencer.context(), () -> sequencer.server().execute("t", new CreateIndex(plan)));
        turns.user().sleep(Duration.ofMillis(200L * millis));

        Index index = read(sequencer).index(name);
        assertThat(index.ready()).isTrue();
        assertThat(Stream.of(index.lockTimes().planMillis(), index.lockTimes().finalMillis()))
                .allSatisfy(time -> assertThat(time).isBetween(1.0 * millis, 2.1 * millis));
    }

    @ParameterizedTest
    @MethodSource("storesAndDelays")
    void aFreshReadTakesOneRoundTripThatReadsShare(StoreKind kind, int millis) {
        onATable(kind, millis, () -> {
            for (Node node : List.of(sequencer, follower)) {
                for (int quietSeconds : List.of(0, 3)) {
                    turns.user().sleep(Duration.ofSeconds(quietSeconds));
                    long instant = record();

                    Turns.Count count = turns.count(() -> turns.user()
                            .map(Collections.nCopies(100, node), 100, this::read)
                            .forEach(state -> assertThat(state.instant()).isEqualTo(instant)));

                    // Those that came after the first had sent its request share the next.
                    assertThat(count.assertAtMost(2).requests()).hasSizeLessThan(12);
                    long next = record();
                    turns.count(() -> assertThat(read(node).instant()).isEqualTo(next))
                            .assertAtMost(1);
                }
            }
        });
    }

    /** The records of a pin need no request before them. Its id is its instant. */
    private long record() {
        long pin = execute(new ReadPin.Take());
        execute(new ReadPin.End(pin));
        return pin + 1;
    }

    private long execute(Command command) {
        TableState known = sequencer.server().knownTables().getFirst();
        return turns.on(sequencer.context(), () -> sequencer.server().execute(known, command));
    }

    private TableState read(Node node) {
        return turns.on(node.context(), () -> node.server().table("t"));
    }

    private void onATable(StoreKind kind, int millis, Runnable test) {
        turns = new Turns(kind, Duration.ofMillis(millis))
                .with(Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000", "clean_millis", "86400000")));
        turns.run(_ -> {
            sequencer = turns.startServer();
            List<ColumnDefinition> id = List.of(new ColumnDefinition("id", "long", true));
            turns.on(
                    sequencer.context(),
                    () -> sequencer
                            .server()
                            .createTable(new TableDefinition("t", Schemas.create(id, List.of()), Retention.DEFAULT)));
            read(sequencer);
            record();
            follower = turns.startServer();
            read(follower);
            turns.user().sleep(Duration.ofMillis(20L * millis));
            test.run();
        });
    }
}
