package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.DropIndex;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.repair.NewDeletes;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late rows, markers and updates, in the orders that random runs seldom meet. The oracle checks every instant. */
class MergedWritesTest {
    private static final Schema PLAIN =
            Story.schema(List.of("id"), "id int", "at long", "status string", "depot string");
    private static final Schema RANKED = Schemas.withLatestBy(PLAIN, "at");

    @Test
    void aMarkerThatIsNotDurableYetKeepsAnOlderRowOut() {
        Story.tell(RANKED, story -> {
            story.write(row(2, 1L, "other", null));
            behind(story, deleteUpTo(story, 1, 5), story.upload(story.spec(), row(1, 4L, "late", null)));

            assertThat(rows(story)).containsExactly(List.of(2, 1L, "other"));
        });
    }

    @Test
    void aMarkerLastsAsLongAsItsRequestIsRemembered() {
        Story.tell(
                1, RANKED, new Retention(1, 60, 3600), Settings.DEFAULT.with(Map.of("clean_millis", "1000")), story -> {
                    story.commit(deleteUpTo(story, 1, 5));
                    story.client.process().sleep(Duration.ofSeconds(55));
                    story.write(row(1, 4L, "kept out", null));
                    assertThat(rows(story)).isEmpty();

                    story.client.process().sleep(Duration.ofSeconds(5));
                    story.write(row(2, 1L, "other", null));
                    story.await(
                            "the marker to go",
                            () -> story.state().tail().ranks().markers().isEmpty());
                    story.write(row(1, 4L, "let in", null));
                    assertThat(rows(story)).contains(List.of(1, 4L, "let in"));
                });
    }

    @Test
    void aNewSequencerFindsTheRowsAndStoredMarkersThatItHasNotSeen() {
        Story.tell(1, RANKED, Retention.DEFAULT, Settings.DEFAULT.with(Map.of("receipts_per_run", "800")), story -> {
            story.write(row(0, 9L, "new", null));
            for (int batch = 0; batch < 12; batch++) {
                int from = 1 + 50 * batch;
                story.commit(story.client.upload(
                        story.spec(),
                        PartKind.RANKED_DELETES,
                        IntStream.range(from, from + (batch == 0 ? 300 : 60))
                                .mapToObj(id -> row(id, 5L))
                                .toList()));
            }
            story.await("a merge", () -> story.state().tail().ranks().markers().size() < 4);
            story.cluster.sequencer().crash();
            Cargo late = story.upload(
                    story.state().spec(),
                    IntStream.range(0, 612)
                            .mapToObj(id -> row(id, 4L, "late", null))
                            .toArray(Object[][]::new));
            Write write = story.request(late);
            story.await("a sequencer", () -> Client.succeeds(() -> story.client.commit(write)));
            story.cluster.servers().stream()
                    .filter(server -> !server.process().alive())
                    .forEach(Machine::restart);

            assertThat(story.cluster.oracle().model().rowsAt(story.state().instant()))
                    .containsExactly(List.of(0, 9L, "new"), List.of(611, 4L, "late"));
        });
    }

    @Test
    void aPurgeEndsThePeaks() {
        Settings settings = Settings.DEFAULT.with(Map.of("receipts_per_run", "64", "upkeep_millis", "20000"));
        Story.tell(1, RANKED, Retention.DEFAULT, settings, story -> {
            story.write(row(-1, 9999L, "ahead", null));
            for (int id = 0; story.state().tail().ranks().peaks() == null; id++) {
                story.write(row(id, (long) id, "on time", null));
                story.client.process().sleep(Duration.ofSeconds(1));
            }
            story.delete(-1);

            story.client.execute(new Clean(0L, true));

            assertThat(story.state().tail().ranks().peaks()).isNull();
        });
    }

    @Test
    void aClockThatIsYearsAheadCostsTheNextSequencerNoLookups() {
        Settings settings = Settings.DEFAULT.with(Map.of("receipts_per_run", "64", "upkeep_millis", "20000"));
        Story.tell(1, RANKED, Retention.DEFAULT, settings, story -> {
            story.write(row(-1, 9999L, "ahead", null));
            for (int id = 0; story.state().tail().ranks().peaks() == null; id++) {
                story.write(row(id, (long) id, "on time", null));
                story.client.process().sleep(Duration.ofSeconds(1));
            }
            story.write(row(-2, 8888L, "ahead", null));
            Machine old = story.cluster.sequencer();
            old.crash();
            old.restart();
            story.await("a sequencer", () -> Client.succeeds(() -> story.write(row(-3, 10_000L, "ahead", null))));
            story.client.process().sleep(Duration.ofSeconds(1));

            Cargo onTime = story.upload(story.spec(), row(0, 500L, "on time", null));
            Hold lookup = story.hold(call -> call.from().startsWith("server")
                    && call.subject().endsWith(".parquet")
                    && story.state()
                            .retainedFiles()
                            .anyMatch(file -> file.source().location().equals(call.subject())));
            story.commit(onTime);
            assertThat(lookup.isCaught()).isFalse();
            lookup.release();
            story.write(row(-1, 600L, "late", null), row(-2, 600L, "late", null));
        });
    }

    @Test
    void anUpdateBehindACommitThatIsNotDurableYetKeepsItsValues() {
        Story.tell(PLAIN, story -> {
            story.write(row(1, 1L, "new", "LHR"));
            Cargo rival = story.upload(story.spec(), row(1, 2L, "new", "EDI"));
            Write update = story.request(setStatus(story, 1, "out"));
            Hold merge = story.hold(MergedWritesTest::storesMergedRows);
            CompletableFuture<Long> updated = story.meanwhile(writer -> writer.commit(update));
            story.reach(merge);
            behind(story, rival, () -> {
                merge.release();
                return updated;
            });

            assertThat(rows(story)).containsExactly(List.of(1, 2L, "out", "EDI"));
        });
    }

    @Test
    void anUpdateBehindADeletionThatIsNotDurableYetStartsFromNulls() {
        updateBesideADeletion(true);
    }

    @Test
    void anUpdateBehindTheBeginningOfADeletionWaitsForItsEnd() {
        Story.tell(PLAIN, story -> {
            story.write(row(1, 1L, "new", "LHR"));
            story.build(Layout.SORTED, "depot");
            Write update = story.request(setStatus(story, 1, "out"));
            Hold merge = story.hold(MergedWritesTest::storesMergedRows);
            CompletableFuture<Long> updated = story.meanwhile(writer -> writer.commit(update));
            story.reach(merge);
            Hold record = story.hold(Story.PUT_OF_A_SLOT);
            Question lhr = Question.of(PLAIN, story.state().index("depot"), Condition.equalTo("LHR"));
            CompletableFuture<Long> deleted = story.meanwhile(owner -> owner.deleteWhere("lhr", lhr));
            story.reach(record);
            merge.release();
            story.client.process().sleep(Duration.ofMillis(200));
            record.release();

            assertThat(story.outcomeOf(updated)).isGreaterThan(story.outcomeOf(deleted));
            assertThat(rows(story)).containsExactly(Arrays.asList(1, null, "out"));
        });
    }

    @Test
    void anUpdateBringsBackNoValueThatADeletionHasTaken() {
        updateBesideADeletion(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUpdateComesAfterARunningDeletionOfItsRow(boolean readsFirst) {
        Story.tell(PLAIN, story -> {
            long written = story.write(row(1, 1L, "new", "LHR"), row(2, 1L, "new", "EDI"));
            story.build(Layout.SORTED, "depot");
            Write update = story.request(setStatus(story, 1, "out"));
            Hold merge = story.hold(call -> readsFirst && storesMergedRows(call));
            CompletableFuture<Long> early = readsFirst ? story.meanwhile(writer -> writer.commit(update)) : null;
            if (readsFirst) {
                story.reach(merge);
            }
            Hold search = story.hold(Story.workerStores(".vectors"));
            Question lhr = Question.of(PLAIN, story.state().index("depot"), Condition.equalTo("LHR"));
            CompletableFuture<Long> deleted = story.meanwhile(owner -> owner.deleteWhere("lhr", lhr));
            story.reach(search);
            merge.release();
            CompletableFuture<Long> updated = early != null ? early : story.meanwhile(writer -> writer.commit(update));
            long other = story.commit(setStatus(story, 2, "held"));
            story.client.process().sleep(Duration.ofMillis(500));
            search.release();

            assertThat(List.of(written, other, story.outcomeOf(deleted), story.outcomeOf(updated)))
                    .isSorted();
            assertThat(rows(story))
                    .containsExactlyInAnyOrder(Arrays.asList(1, null, "out"), List.of(2, 1L, "held", "EDI"));
        });
    }

    @Test
    void anUpdateThatALongDeletionKeepsWaitingHearsWhy() {
        Story.tell(PLAIN, story -> {
            story.write(row(1, 1L, "new", "LHR"), row(2, 1L, "new", "EDI"));
            story.build(Layout.SORTED, "depot");
            Write update = story.request(setStatus(story, 1, "out"));
            Hold search = story.hold(Story.workerStores(".vectors"));
            Question lhr = Question.of(PLAIN, story.state().index("depot"), Condition.equalTo("LHR"));
            story.meanwhile(owner -> owner.deleteWhere("lhr", lhr));
            story.reach(search);

            assertThatThrownBy(() -> story.client.commit(update)).hasMessageContaining("wait for a deletion");
            search.release();
        });
    }

    @Test
    void anUpdateCommitsThoughDeletionsNeverPause() {
        Story.tell(Story.ofQuickNodes(1, PLAIN), 2, story -> {
            story.write(row(1, 1L, "new", "LHR"));
            story.build(Layout.SORTED, "depot");
            Question none = Question.of(PLAIN, story.state().index("depot"), Condition.equalTo("EDI"));
            Write update = story.request(setStatus(story, 1, "out"));
            Hold merge = story.hold(MergedWritesTest::storesMergedRows);
            CompletableFuture<Long> updated = story.meanwhile(writer -> writer.commit(update));
            int deletions = 0;
            for (; !updated.isDone() && deletions < 6; deletions++) {
                story.reach(merge);
                story.write(row(2, 1L, "new", "EDI"));
                String id = "edi-" + deletions;
                story.meanwhile(owner -> owner.deleteWhere(id, none));
                story.client.process().sleep(Duration.ofSeconds(1));
                Hold held = merge;
                merge = story.hold(MergedWritesTest::storesMergedRows);
                held.release();
                story.client.process().sleep(Duration.ofSeconds(1));
            }
            merge.release();

            assertThat(deletions).isEqualTo(3);
        });
    }

    @Test
    void aLookupOfAChosenIndexTakesNoOtherOfItsName() {
        Story.tell(RANKED, story -> {
            story.write(row(1, 9L, "new", "LHR"));
            story.build(Layout.SORTED, "depot");
            Probe chosen = new Probe(story.state().index("depot"), Condition.equalTo("LHR"));
            story.client.execute(new DropIndex(chosen.index().id()));
            story.client.plan("depot", List.of("status"), Layout.SORTED, 0);
            story.awaitIndexes();

            assertThatThrownBy(() -> story.client.ask(
                            "lookup",
                            (server, _) -> Reply.drain(
                                    server.reader(Cluster.TABLE).lookup(chosen, ReadOptions.LATEST), () -> {})))
                    .hasMessageContaining("has been replaced");
        });
    }

    @Test
    void anUpdateDoesNotChooseAmongTheRowsOfAKey() {
        Story.tell(PLAIN, story -> {
            Cargo file = story.client.writeFile(
                    PLAIN,
                    List.of(
                            row(1, 1L, "new", "LHR"),
                            row(1, 1L, "new", "EDI"),
                            row(2, 1L, "new", "LHR"),
                            row(2, 1L, "sorted", "LHR")));
            story.client.commit(story.client.newRequest(List.of(file), false));

            assertThatThrownBy(() -> story.commit(setStatus(story, 1, "out")))
                    .hasMessageContaining("several rows of that key");
            story.commit(setStatus(story, 2, "out"));
            assertThat(rows(story))
                    .containsExactlyInAnyOrder(
                            List.of(1, 1L, "new", "LHR"), List.of(1, 1L, "new", "EDI"), List.of(2, 1L, "out", "LHR"));
        });
    }

    private static void updateBesideADeletion(boolean holdsItsRecord) {
        Story.tell(PLAIN, story -> {
            story.write(row(1, 1L, "new", "LHR"));
            story.build(Layout.SORTED, "depot");
            Write update = story.request(setStatus(story, 1, "out"));
            Hold merge = story.hold(MergedWritesTest::storesMergedRows);
            CompletableFuture<Long> updated = story.meanwhile(writer -> writer.commit(update));
            story.reach(merge);
            Hold record = story.hold(call -> holdsItsRecord
                    && Story.PUT_OF_A_SLOT.test(call)
                    && story.state().pins().values().stream()
                            .anyMatch(pin -> pin.deletion() != null
                                    && !pin.deletion().found().isEmpty()));
            Question lhr = Question.of(PLAIN, story.state().index("depot"), Condition.equalTo("LHR"));
            CompletableFuture<Long> deleted = story.meanwhile(owner -> owner.deleteWhere("lhr", lhr));
            if (holdsItsRecord) {
                story.reach(record);
                merge.release();
                story.client.process().sleep(Duration.ofMillis(200));
                record.release();
            }
            long instant = story.outcomeOf(deleted);
            merge.release();

            assertThat(rows(story, story.outcomeOf(updated))).containsExactly(Arrays.asList(1, null, "out"));
            assertThat(story.outcomeOf(updated)).isGreaterThan(instant);
        });
    }

    @Test
    void anUpdateOfAHotKeyCommitsThoughItsWritersNeverPause() {
        Story.tell(Story.ofQuickNodes(1, PLAIN), 2, story -> {
            AtomicBoolean done = new AtomicBoolean();
            TableSpec spec = story.spec();
            List<CompletableFuture<Boolean>> writers = IntStream.range(0, 4)
                    .mapToObj(_ -> story.meanwhile(writer -> {
                        for (long at = 0; !done.get() && at < 40; at++) {
                            writer.commit(writer.newRequest(
                                    List.of(writer.upload(
                                            spec, PartKind.ROWS, List.<Object[]>of(row(1, at, "new", "LHR")))),
                                    true));
                        }
                        return done.get();
                    }))
                    .toList();
            story.await("the writers", () -> story.state().files().nextId() > 3);
            story.commit(setStatus(story, 1, "out"));
            done.set(true);

            assertThat(writers.stream().map(story::outcomeOf)).containsOnly(true);
        });
    }

    @Test
    void aRepairTakesNoLateRowForProofThatANewerOneIsDead() {
        Story.tell(1, RANKED, Retention.DEFAULT, Settings.DEFAULT.with(Map.of("file_rows", "40")), story -> {
            List<Cargo> files = List.of(
                    fileWith(story, 100, row(1, 9L, "newest", null)), fileWith(story, 200, row(1, 4L, "late", null)));
            long first = story.client.commit(story.client.newRequest(files, false));
            story.delete(100);
            story.client.execute(new Compact(false));
            String vector = Objects.requireNonNull(story.state()
                            .files()
                            .addedAt(first)
                            .iterator()
                            .next()
                            .vector())
                    .slice()
                    .location();
            List.of(vector, Twins.of(vector), NewDeletes.spareOf(vector)).forEach(story.cluster.oracle()::sabotage);

            assertThatThrownBy(() -> story.client.execute(new Repair(List.of(), false, false)))
                    .hasMessageContaining(vector);
        });
    }

    @Test
    void givingUpDeletesBringsBackNoRowThatANewerOneOrAMarkerKeepsOut() {
        Story.tell(1, RANKED, Retention.DEFAULT, Settings.DEFAULT.with(Map.of("file_rows", "40")), story -> {
            story.commit(fileWith(story, 100, row(1, 9L, "newest", null)));
            story.commit(deleteUpTo(story, 2, 9));
            List<Long> harmed = List.of(
                    story.commit(fileWith(story, 200, row(1, 4L, "late", null))),
                    story.commit(fileWith(story, 300, row(2, 4L, "kept out", null))),
                    story.commit(fileWith(story, 400, row(3, 9L, "deleted", null))),
                    story.commit(fileWith(story, 500, row(4, 9L, "newest", null), row(4, 4L, "late", null))));
            story.delete(3);
            story.commit(fileWith(story, 600, row(3, 4L, "begun again", null)));
            story.client.execute(new Compact(false));
            List<String> vectors = harmed.stream()
                    .flatMap(commit -> story.state().files().addedAt(commit).stream())
                    .map(file -> Objects.requireNonNull(file.vector()).slice().location())
                    .distinct()
                    .toList();
            vectors.stream()
                    .flatMap(vector -> Stream.of(vector, Twins.of(vector), NewDeletes.spareOf(vector)))
                    .forEach(story.cluster.oracle()::sabotage);
            story.cluster.oracle().expectRepairs((_, _) -> true);
            story.client.execute(new Repair(vectors, false, false));

            assertThat(rows(story))
                    .filteredOn(row -> !"other".equals(row.get(2)))
                    .containsExactlyInAnyOrder(
                            List.of(1, 9L, "newest"), List.of(3, 4L, "begun again"), List.of(4, 9L, "newest"));
        });
    }

    /** Too large and too whole for compaction. */
    private static Cargo fileWith(Story story, int firstOther, Object[]... rows) {
        return story.client.writeFile(
                RANKED,
                Stream.concat(
                                Stream.of(rows),
                                IntStream.range(firstOther, firstOther + 30).mapToObj(id -> row(id, 1L, "other", null)))
                        .toList());
    }

    private static boolean storesMergedRows(Call call) {
        return call.from().startsWith("server")
                && call.writes()
                && call.subject().endsWith(".parquet");
    }

    private static Cargo deleteUpTo(Story story, int id, long at) {
        return story.client.upload(story.spec(), PartKind.RANKED_DELETES, List.<Object[]>of(row(id, at)));
    }

    private static Cargo setStatus(Story story, int id, String status) {
        return story.client.uploadUpdates(story.spec(), List.of(0, 2), List.<Object[]>of(row(id, null, status, null)));
    }

    private static void behind(Story story, Cargo first, Cargo second) {
        Write later = story.request(second);
        behind(story, first, () -> story.meanwhile(writer -> writer.commit(later)));
    }

    /** The second commit reaches the sequencer while the first one's slot is being written. */
    private static void behind(Story story, Cargo first, Supplier<CompletableFuture<Long>> second) {
        Write earlier = story.request(first);
        Hold slot = story.hold(Story.PUT_OF_A_SLOT);
        CompletableFuture<Long> one = story.meanwhile(writer -> writer.commit(earlier));
        story.reach(slot);
        CompletableFuture<Long> other = second.get();
        story.client.process().sleep(Duration.ofMillis(200));
        slot.release();
        assertThat(story.outcomeOf(other)).isGreaterThan(story.outcomeOf(one));
    }

    private static List<List<@Nullable Object>> rows(Story story) {
        return story.client.read(null, ReadOptions.LATEST, Duration.ZERO).rows();
    }

    private static List<List<@Nullable Object>> rows(Story story, long instant) {
        return story.client
                .read(null, ReadOptions.LATEST.withAt(instant), Duration.ZERO)
                .rows();
    }
}
