package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.FileCopies;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Manner;
import io.tidemark.simulation.model.ModelTerm;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.Violation;
import io.tidemark.timeline.change.DeletionAdvanced;
import io.tidemark.timeline.log.Author;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class DeletionTest {

    private static final Schema KEYLESS = Story.schema(List.of(), "id int", "tag string");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowThatIsWrittenAgainMeanwhileStays(boolean keyed) {
        Story.tell(keyed ? Story.TAGGED : KEYLESS, story -> {
            story.write(row(1, "old"), row(2, "old"), row(3, "new"));
            Hold search = story.hold(Story.workerStores(".vectors"));
            CompletableFuture<Long> deletion = story.meanwhile(other -> other.deleteWhere("d", tagIs("old")));
            story.reach(search);
            story.write(row(1, "old"));
            search.release();

            long instant = story.outcomeOf(deletion);

            assertThat(ids(story)).containsExactlyInAnyOrder(1, 3);
            assertThat(story.client.deleteWhere("d", tagIs("old"))).isEqualTo(instant);
            assertThat(ids(story)).containsExactlyInAnyOrder(1, 3);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCompactionThatBeganEarlierBringsNoRowBack(boolean keyed) {
        Story.tell(keyed ? Story.TAGGED : KEYLESS, story -> {
            story.write(row(1, "old"), row(2, "new"));
            story.write(row(3, "old"), row(4, "new"));
            Hold rewrite = story.hold(Story.workerStores(".parquet"));
            CompletableFuture<Long> compaction = story.meanwhile(other -> other.execute(new Compact(false)));
            story.reach(rewrite);
            story.client.deleteWhere("d", tagIs("old"));
            rewrite.release();
            story.outcomeOf(compaction);

            assertThat(story.state().files().live().files()).isOne();
            assertThat(ids(story)).containsExactlyInAnyOrder(2, 4);
        });
    }

    @Test
    void aRepeatThatIsTooLateIsNamedAsItsClientKnowsIt() {
        Story.tell(1, KEYLESS, new Retention(60, 60, 3600), Settings.DEFAULT, story -> {
            story.write(row(1, "old"), row(2, "new"));
            story.client.deleteWhere("d", tagIs("old"));
            for (int round = 0; round < 3; round++) {
                story.write(row(3, "old"));
                story.client.process().sleep(Duration.ofSeconds(70));
                story.cleanAll();
            }

            assertThatThrownBy(() -> story.client.deleteWhere("d", tagIs("old")))
                    .hasMessage(
                            "Cannot tell whether deletion 'd' committed: its first try is older than the time for which requests are remembered");
        });
    }

    @Test
    void anIndexSparesTheFilesThatHaveNoMatch() {
        Story.tell(KEYLESS, story -> {
            String spared = story.fileOf(story.write(row(1, "a"), row(2, "z")));
            story.write(row(3, "a"), row(4, "m"));
            story.build(Layout.SORTED, "tag", "id");
            forbid(story, spared);

            story.client.deleteWhere("d", tagIs("m"));

            story.cluster.faults().heal();
            assertThat(ids(story)).containsExactlyInAnyOrder(1, 2, 3);
        });
    }

    @Test
    void theNextSequencerGoesOnWhereTheSearchHadGotTo() {
        Settings settings =
                Settings.DEFAULT.with(Map.of("task_rows", "2", "upkeep_millis", "86400000", "bounds_files", "1"));
        Story.tell(1, KEYLESS, Retention.DEFAULT, settings, story -> {
            List<String> files = IntStream.range(0, 20)
                    .mapToObj(id -> story.fileOf(story.write(row(id, "old"), row(id, "new"))))
                    .toList();
            Machine sequencer = story.cluster.sequencer();
            story.cluster.oracle().watch((change, _) -> {
                if (change instanceof DeletionAdvanced) {
                    sequencer.crash();
                    forbid(story, files.getFirst());
                }
            });
            story.meanwhile(
                    other -> Client.succeeds(() -> other.through(sequencer).deleteWhere("d", tagIs("old"))));

            story.await(
                    "the deletion",
                    () -> story.cluster.oracle().model().instantOf("d").isPresent());

            story.cluster.faults().heal();
            assertThat(story.cluster.oracle().model().rowsAt(story.state().instant()))
                    .hasSize(20);
        });
    }

    @Test
    void aLaterDeletionKeepsNoCopyOfTheRowsOfAnEarlierOne() {
        Story.tell(KEYLESS, story -> {
            story.write(row(1, "a"), row(2, "b"), row(3, "c"));
            String copy = story.client.ask("copy", (server, _) -> {
                TableReader reader = server.reader(Cluster.TABLE);
                TableState state = server.table(Cluster.TABLE);
                return new FileCopies(reader.context(), reader.source(), state)
                        .of(state.file(0), new RoaringBitmap())
                        .location();
            });
            story.client.deleteWhere("first", tagIs("a"));
            story.client.execute(new Clean(60L, false));
            story.client.process().sleep(Duration.ofSeconds(90));
            story.client.deleteWhere("second", tagIs("b"));
            assertThat(story.cluster.stores(copy)).isTrue();

            story.client.execute(new Clean(60L, false));

            assertThat(story.cluster.stores(copy)).isFalse();
        });
    }

    @Test
    void erasedEntriesStayAccountedForOnceTheirFileHasDeletesToFold() {
        Story.tell(Story.TAGGED, story -> {
            story.client.execute(new Settle(story.write(row(1, "a"), row(2, "b"), row(3, "z"), row(4, "z")), true));
            story.build(Layout.SORTED, "tag");
            story.client.deleteWhere("first", tagIs("a"));
            story.cleanAll();
            story.client.execute(new Settle(story.delete(3), true));
            story.write(row(5, "b"), row(6, "b"), row(7, "z"));
            story.merge("tag", id -> row(100 + id, "z"));
            story.client.execute(new Settle(story.state().instant(), true));

            story.client.deleteWhere("second", tagIs("b"));
            story.cleanAll();

            story.client.verify("tag");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 3600})
    void anOutageNeverMovesItsStart(int seconds) {
        Story.tell(1, KEYLESS, Retention.DEFAULT, Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000")), story -> {
            String file = story.fileOf(story.write(row(1, "old"), row(2, "new")));
            story.cluster
                    .faults()
                    .refuse(
                            call -> call.subject().equals(file),
                            _ -> StoreFault.ofRead(StoreFault.Kind.AWAY, file, Violation.PLANNED),
                            Duration.ofSeconds(seconds));
            CompletableFuture<Optional<Throwable>> failure =
                    story.meanwhile(other -> Optional.ofNullable(catchThrowableOfType(TidemarkException.class, () -> {
                        while (!Client.succeeds(() -> other.deleteWhere("d", tagIs("old")))) {
                            other.process().sleep(Duration.ofSeconds(1));
                        }
                    })));
            story.await("its start", () -> Deletion.holds(story.state(), 0));
            story.write(row(3, "old"));

            boolean givenUp = story.outcomeOf(failure).isPresent();

            story.cluster.faults().heal();
            assertThat(ids(story)).containsExactlyInAnyOrderElementsOf(givenUp ? List.of(1, 2, 3) : List.of(2, 3));
            assertThat(givenUp).isEqualTo(seconds > 30);
            assertThat(Deletion.holds(story.state(), 0)).isFalse();
        });
    }

    @Test
    void theNextSequencerEndsItInItsAuthorsName() {
        Story.tell(KEYLESS, story -> {
            story.write(row(1, "old"), row(2, "new"));
            Machine sequencer = story.cluster.sequencer();
            Hold search = story.hold(Story.workerStores(".vectors"));
            story.cluster.oracle().expectDeletion("d", tagIs("old"));
            DeleteWhere request = DeleteWhere.of(story.state(), "d", "tag", _ -> Condition.equalTo("old"));
            story.meanwhile(other -> Client.succeeds(() -> other.through(sequencer)
                    .ask(
                            "delete",
                            (server, _) -> Author.actingAs("pruner", () -> server.execute(Cluster.TABLE, request)))));
            story.reach(search);

            sequencer.crash();
            search.release();
            story.await(
                    "the deletion",
                    () -> story.cluster.oracle().model().instantOf("d").isPresent());

            assertThat(story.state().history().values())
                    .filteredOn(event -> event.kind() == Event.Kind.DELETE)
                    .extracting(Event::caller)
                    .containsExactly("pruner");
        });
    }

    @Test
    void aFailureOutlastsTheMemoryOfRequests() {
        Story.tell(
                1,
                KEYLESS,
                new Retention(60, 60, 3600),
                Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000")),
                story -> {
                    String file = story.fileOf(story.write(row(1, "old"), row(2, "new")));
                    story.cluster
                            .faults()
                            .refuse(
                                    call -> call.subject().equals(file),
                                    _ -> new DamagedObjectException(file, Violation.PLANNED),
                                    Duration.ofSeconds(30));
                    assertThatThrownBy(() -> story.client.deleteWhere("d", tagIs("old")))
                            .isInstanceOf(DamagedObjectException.class);
                    story.cluster.faults().heal();
                    story.client.process().sleep(Duration.ofSeconds(5));
                    long later = story.write(row(3, "old"));
                    story.await("forgetting", () -> story.state().ledger().voidBefore() >= later);

                    assertThatThrownBy(() -> story.client.deleteWhere("d", tagIs("old")))
                            .hasMessageContaining("new request_id");
                });
    }

    private static void forbid(Story story, String file) {
        story.cluster
                .faults()
                .refuse(
                        call -> call.subject().equals(file),
                        call -> {
                            throw new Violation("Needless: " + call);
                        },
                        Duration.ofDays(1));
    }

    private static Question tagIs(String tag) {
        return new Question("tag", List.of(new ModelTerm("tag", 1)), Condition.equalTo(tag), Manner.PLAIN);
    }

    private static List<Object> ids(Story story) {
        return story.client.read(null, ReadOptions.LATEST, Duration.ZERO).rows().stream()
                .map(List::getFirst)
                .toList();
    }
}
