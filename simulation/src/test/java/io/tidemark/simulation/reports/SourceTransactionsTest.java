package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.SequencerClock;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.Turns;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.ModelSources;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source overwrites its table in one commit of four snapshots, and their recording is cut after each. */
@SuppressWarnings("NullAway.Init")
class SourceTransactionsTest {
    private static final ReadOptions FRESH = ReadOptions.LATEST.upToSource();
    private static final ReadOptions LAGGING = FRESH.withMaxLag(Duration.ofHours(1));
    private static final Condition ALL = new Condition.Range(null, null);

    private Turns turns;
    private ModelSource source;
    private SourceWriter writer;
    private Turns.Node sequencer;
    private Turns.Node reader;
    private String nextId = "old";
    private int level = FeatureLevel.NEWEST;

    /** Each puts the source back to one of the commit's snapshots. */
    private final List<Runnable> backups = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
    void noReadSeesTheSourceBetweenTwoHeads(int recorded, boolean logsEach) {
        tell(() -> {
            long old = state().snapshots().lastKey();
            Runnable goOn = overwriteAndRecord(recorded, logsEach);

            for (Turns.Node node : List.of(sequencer, reader)) {
                List<Long> instants = turns.on(
                        node.context(), () -> instantsByEveryRoute(node.server().reader("t")));
                assertThat(instants).allMatch(instant -> state().snapshots().floorKey(instant) == old);
            }
            long time = turns.user().nowMillis() - 1000;
            turns.on(reader.context(), () -> reader.server().execute("t", SequencerClock.question(time)));
            goOn.run();

            assertThat(idsIn(FRESH)).containsExactly("a", "b", "c");
            long then = turns.on(
                            reader.context(),
                            () -> reader.server().source("t").history().instantAt(time))
                    .orElseThrow();
            assertThat(idsIn(FRESH.withAt(then))).containsExactly("a", "b", "c");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void belowLevelSevenAReadEndsAtTheHeadThatItsServerHasReached(int recorded) {
        level = 6;
        tell(() -> {
            long old = state().snapshots().lastKey();
            Runnable goOn = overwriteAndRecord(recorded, true);
            assertThat(state().header().level()).isEqualTo(6);

            for (Turns.Node node : List.of(sequencer, reader)) {
                List<Long> instants = turns.on(
                        node.context(), () -> instantsWithALag(node.server().reader("t")));
                assertThat(instants).allMatch(instant -> state().snapshots().floorKey(instant) == old);
            }
            goOn.run();

            assertThat(idsIn(FRESH)).containsExactly("a", "b", "c");
        });
    }

    @Test
    void aSnapshotThatTheSourceIsPutBackToBecomesAHead() {
        tell(() -> {
            Runnable goOn = overwriteAndRecord(2, true);
            source.setAway(true);
            backups.get(1).run();
            // No later look has the rest of the commit.
            ((SimulatedProcess) sequencer.context().scheduler()).kill();
            sequencer = reader;
            goOn.run();
            source.setAway(false);
            turns.user().sleep(Duration.ofMinutes(1));

            assertThat(idsIn(FRESH)).containsExactly("a");
            assertThat(SourceHeads.latest(state())).isEqualTo(state().instant());
        });
    }

    private static List<Long> instantsByEveryRoute(TableReader table) {
        List<Long> instants = new ArrayList<>(instantsWithALag(table));
        instants.add(Reply.drain(table.scan(ReadOptions.LATEST), () -> {}).instant());
        instants.add(table.verify("id", null).instant());
        return instants;
    }

    private static List<Long> instantsWithALag(TableReader table) {
        var unused = table.source().fresh();
        return List.of(
                Reply.drain(table.lookup("id", _ -> ALL, LAGGING), () -> {}).instant(),
                Reply.drain(table.scan(LAGGING), () -> {}).instant(),
                table.count("id", _ -> ALL, LAGGING).instant(),
                table.count(
                                LAGGING,
                                pinned -> pinned.answer(0, after -> pinned.scan(_ -> true, null, List.of(), after, 10)))
                        .instant());
    }

    /** Returns the step that lets the rest be recorded. */
    private Runnable overwriteAndRecord(int snapshots, boolean logsEach) {
        int first = source.history().size();
        source.atOnce(logsEach, () -> {
            writer.removeAllFiles();
            for (String id : List.of("a", "b", "c")) {
                backups.add(writer.backUp());
                nextId = id;
                writer.upsert();
            }
        });
        Runnable goOn = source.holdBack(source.history().get(first + snapshots));
        while (state().snapshots().lastEntry().getValue().id()
                != source.history().get(first + snapshots - 1)) {
            turns.user().sleep(Duration.ofMillis(500));
        }
        return goOn;
    }

    private TableState state() {
        return turns.on(sequencer.context(), () -> sequencer.server().table("t"));
    }

    private List<Object> idsIn(ReadOptions options) {
        return turns
                .on(
                        reader.context(),
                        () -> Reply.drain(reader.server().reader("t").lookup("id", _ -> ALL, options), () -> {}))
                .rows()
                .stream()
                .<Object>map(row -> Objects.requireNonNull(row.getFirst()))
                .toList();
    }

    private void tell(Runnable script) {
        Schema schema = Story.schema(List.of(), "id string", "leg long");
        turns = new Turns(Turns.StoreKind.AWS)
                .adjusting(node -> node.following(
                        new ModelSources(source, node.scheduler(), turns.world().dice())));
        source = new ModelSource(schema, turns.objects(), turns.world()::nanos);
        writer = new SourceWriter(source, turns.world(), () -> List.<Object[]>of(Story.row(nextId, 1L)));
        turns.run(_ -> {
            writer.appendForNow();
            sequencer = turns.startServer(level);
            turns.startWorker(4);
            turns.on(sequencer.context(), () -> {
                sequencer.server().createTable(new TableDefinition("t", schema, Retention.DEFAULT));
                sequencer.server().execute("t", new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
                return sequencer
                        .server()
                        .execute("t", new CreateIndex(new IndexPlanned("r", "id", List.of("id"), Layout.SORTED, 0)));
            });
            while (!state().index("id").ready()) {
                turns.user().sleep(Duration.ofSeconds(1));
            }
            reader = turns.startServer(level);
            for (Turns.Node node : List.of(sequencer, reader)) {
                turns.on(node.context(), () -> node.server().reader("t").count("id", _ -> ALL, FRESH));
            }
            script.run();
        });
    }
}
