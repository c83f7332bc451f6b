package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.Turns;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.ModelSources;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A long read holds a pin while the source takes upserts, and merges replace what those leave. */
@SuppressWarnings("NullAway.Init")
class LongPinTest {
    private static final Duration SOME_CLEANUPS = Duration.ofMinutes(10);

    private Turns turns;
    private SourceWriter writer;
    private Turns.Node sequencer;
    private Turns.Node reader;

    @Test
    void itKeepsItsStateAndScratchAndNothingThatIsWrittenLater() {
        tell((_, goesNoFurther) -> {
            // As a verification, which first waits for settling.
            upsert();
            TableState state = state();
            goesNoFurther.accept(state);
            String scratch = state.paths().workPrefix(state.instant()) + "scratch";
            turns.objects().put(scratch, new byte[1]);

            upsert();
            List<String> later = namedBy(state())
                    .filter(location -> state.paths().basisOf(location) > state.instant())
                    .toList();
            upsert();
            reader.context().scheduler().sleep(SOME_CLEANUPS);

            List<String> replacedLater = replacedAmong(later.stream());
            assertThat(replacedLater).isNotEmpty();
            assertThat(stored()).doesNotContainAnyElementsOf(replacedLater).contains(scratch);
            List<String> held = replacedAmong(namedBy(state));
            assertThat(stored()).containsAll(held);
            return held;
        });
    }

    @Test
    void untilItNamesItsLastStateItKeepsLaterOnesToo() {
        tell((_, _) -> {
            upsert();
            TableState later = state();
            upsert();
            reader.context().scheduler().sleep(SOME_CLEANUPS);

            List<String> held = replacedAmong(namedBy(later));
            assertThat(stored()).containsAll(held);
            return held;
        });
    }

    private void upsert() {
        for (int commit = 0; commit < 20; commit++) {
            writer.upsert();
            reader.context().scheduler().sleep(Duration.ofSeconds(10));
        }
    }

    private List<String> replacedAmong(Stream<String> locations) {
        List<String> named = namedBy(state()).toList();
        return locations.filter(location -> !named.contains(location)).toList();
    }

    private static Stream<String> namedBy(TableState state) {
        return NamedObjects.of(state)
                .filter(location -> location.startsWith(state.paths().work()));
    }

    private List<String> stored() {
        return turns.objects().list(state().paths().work(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    private TableState state() {
        return turns.on(sequencer.context(), () -> sequencer.server().table("t"));
    }

    /** The work returns the garbage that it has held, which must go once it has ended. */
    private void tell(TableSource.PinnedWork<List<String>> work) {
        Schema schema = Story.schema(List.of(), "id string", "leg long");
        turns = new Turns(Turns.StoreKind.AWS);
        ModelSource source = new ModelSource(schema, turns.objects(), turns.world()::nanos);
        turns.adjusting(node -> node.following(
                new ModelSources(source, node.scheduler(), turns.world().dice())));
        writer = new SourceWriter(source, turns.world(), () -> List.of(Story.row("a", 1L), Story.row("b", 1L)));
        turns.run(_ -> {
            writer.appendForNow();
            sequencer = turns.startServer();
            turns.startWorker(2);
            turns.on(sequencer.context(), () -> {
                sequencer.server().createTable(new TableDefinition("t", schema, Retention.DEFAULT));
                sequencer.server().execute("t", new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
                return sequencer
                        .server()
                        .execute("t", new CreateIndex(new IndexPlanned("r", "id", List.of("id"), Layout.HASH, 0)));
            });
            reader = turns.startServer();

            List<String> held = turns.on(reader.context(), () -> {
                upsert();
                return reader.server().reader("t").source().whilePinned(work);
            });
            turns.user().sleep(SOME_CLEANUPS);

            assertThat(held).isNotEmpty();
            assertThat(stored()).doesNotContainAnyElementsOf(held);
        });
    }
}
