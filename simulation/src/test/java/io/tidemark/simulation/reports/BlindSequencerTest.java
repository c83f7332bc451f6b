package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.Turns;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.ModelSources;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A followed table whose sequencer cannot reach the catalog. */
@SuppressWarnings("NullAway.Init")
class BlindSequencerTest {
    private Turns turns;
    private ModelSource source;
    private SourceWriter writer;
    private Turns.Node first;
    private Turns.Node second;

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void itGoesToAServerThatCanAndNoReadIsRefused(boolean hangs, boolean throughTheBlindOne) {
        tell(() -> {
            if (hangs) {
                source.blind(first.context().scheduler(), Duration.ofDays(1));
            } else {
                source.refuse(first.context().scheduler());
            }
            Turns.Node asked = throughTheBlindOne ? first : second;
            for (int round = 1; round <= 10; round++) {
                writer.appendForNow();
                // No read can lay a rollback over the log.
                writer.appendForNow().run();

                assertThat(read(asked).rows()).hasSize(1 + round);
            }
            assertThat(state().leader().url()).isEqualTo("server-1");
        });
    }

    @Test
    void itStaysIfTheCatalogIsAwayForAllHoweverOftenThatComesBack() {
        tell(() -> {
            long epoch = state().leader().epoch();
            for (int outage = 0; outage < 40; outage++) {
                source.setAway(true);
                turns.world().after(Duration.ofMillis(10 + 10L * outage), () -> source.setAway(false));
                writer.appendForNow();
                Client.succeeds(() -> turns.on(first.context(), () -> {
                    first.server().source("t").catchUp();
                    return true;
                }));
                turns.user().sleep(Duration.ofSeconds(6));
            }
            assertThat(state().leader().epoch()).isEqualTo(epoch);
        });
    }

    private Reply read(Turns.Node node) {
        return turns.on(
                node.context(),
                () -> Reply.drain(node.server().reader("t").scan(ReadOptions.LATEST.upToSource()), () -> {}));
    }

    private TableState state() {
        return turns.on(second.context(), () -> second.server().table("t"));
    }

    private void tell(Runnable script) {
        Schema schema = Story.schema(List.of(), "id string", "leg long");
        turns = new Turns(Turns.StoreKind.AWS)
                .adjusting(node -> node.following(
                        new ModelSources(source, node.scheduler(), turns.world().dice())));
        source = new ModelSource(schema, turns.objects(), turns.world()::nanos);
        writer = new SourceWriter(source, turns.world(), () -> List.<Object[]>of(Story.row("a", 1L)));
        turns.run(_ -> {
            writer.appendForNow();
            first = turns.startServer();
            turns.startWorker(2);
            turns.on(first.context(), () -> {
                first.server().createTable(new TableDefinition("t", schema, Retention.DEFAULT));
                return first.server()
                        .execute("t", new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            });
            second = turns.startServer();
            turns.user().sleep(Duration.ofSeconds(10));
            read(second);
            assertThat(state().leader().url()).isEqualTo("server-0");
            script.run();
        });
    }
}
