package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.AddColumn;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.FurtherStores;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Manner;
import io.tidemark.simulation.model.ModelTerm;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.World;
import io.tidemark.store.ClusterStore;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.Retention;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One data or upload store of several is away or lost. */
class SeveralStoresTest {
    private static final int FILES = 12;
    private static final Settings SETTINGS =
            Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000", "clean_millis", "86400000"));
    private static final Settings STORING_RECEIPTS = SETTINGS.with(Map.of("receipts_per_run", "4", "page_files", "2"));

    @ParameterizedTest
    @EnumSource(names = {"REFUSES", "SHOWS_NOTHING"})
    void onColdNodesOnlyTheRowsOfItsOwnFilesFailAndNothingIsTakenForLost(FurtherStores.Absence kind) {
        withRows((story, stores) -> {
            URI store = stores.addresses().getFirst();
            Map<Integer, String> absent = filesIn(store, story, stores);
            stores.takeAway(store, _ -> true, kind);
            restartAll(story);

            assertOnlyFail(absent, ErrorCode.UNAVAILABLE, story);
            story.client.process().sleep(Duration.ofSeconds(90));
            assertOnlyFail(absent, ErrorCode.UNAVAILABLE, story);
            assertThatThrownBy(() -> story.client.execute(new Repair(List.copyOf(absent.values()), true, false)))
                    .hasMessageContaining("retire-store");

            stores.bringAllBack();
            story.client.process().sleep(Duration.ofSeconds(5));
            story.awaitIndexes();
            assertOnlyFail(Map.of(), ErrorCode.UNAVAILABLE, story);
        });
    }

    @Test
    void aCompactionThatPassesOverItsFilesIsUnavailableUntilItIsBack() {
        withRows((story, stores) -> {
            stores.takeAway(stores.addresses().getFirst(), _ -> true, FurtherStores.Absence.REFUSES);
            story.client.process().sleep(Duration.ofSeconds(30));

            assertThatThrownBy(() -> story.client.execute(new Compact(false)))
                    .hasMessageContaining("The outcome is unknown")
                    .isInstanceOfSatisfying(
                            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));

            stores.bringAllBack();
            story.await("a compaction", () -> Client.succeeds(() -> story.client.execute(new Compact(false))));
        });
    }

    @Test
    void oneThatShowsNothingIsNotListedAsEmpty() {
        withRows((story, stores) -> {
            ObjectStore store = story.client.store();
            String folder = story.state().paths().root();
            assertThat(store.list(folder, Integer.MAX_VALUE)).isNotEmpty();
            stores.takeAway(stores.addresses().getFirst(), _ -> true, FurtherStores.Absence.SHOWS_NOTHING);
            assertThatThrownBy(() -> store.list(folder, Integer.MAX_VALUE)).hasMessageContaining("wrong disk");
            stores.bringAllBack();
        });
    }

    @Test
    void commitsAndSettlingGoOnWithoutIt() {
        withRows((story, stores) -> {
            stores.takeAway(stores.addresses().getFirst(), _ -> true, FurtherStores.Absence.REFUSES);
            for (int id = 0; id < FILES; id++) {
                Object[] again = row(id, "again");
                story.await("a commit", () -> Client.succeeds(() -> story.write(again)));
            }

            Settle settle = new Settle(story.state().instant(), true);
            story.await("settling", () -> Client.succeeds(() -> story.client.execute(settle)));
            assertThat(story.state().tail().unsettledBy(Long.MAX_VALUE)).isFalse();
            assertOnlyFail(Map.of(), ErrorCode.UNAVAILABLE, story);
        });
    }

    @Test
    void noRequestIdIsLostWithIt() {
        tell(STORING_RECEIPTS, Story.TAGGED, 1, 0, (story, stores) -> {
            Map<Write, Long> instants = new LinkedHashMap<>();
            for (int id = 0; id < FILES; id++) {
                Write request = story.request(story.upload(story.spec(), row(id, "first")));
                instants.put(request, story.client.commit(request));
            }
            story.client.execute(new Clean(null, false));
            assertThat(story.state().ledger().runsOfRecent()).isNotEmpty();

            stores.takeAway(stores.addresses().getFirst(), _ -> true, FurtherStores.Absence.REFUSES);
            restartAll(story);

            instants.forEach((request, instant) ->
                    assertThat(story.client.commit(request)).isEqualTo(instant));
            stores.bringAllBack();
        });
    }

    @Test
    void filesAreCommittedWithoutItAfterALargeImport() {
        tell(STORING_RECEIPTS, Story.TAGGED, 3, 0, (story, stores) -> {
            IntFunction<Cargo> file = id -> story.client.writeFile(Story.TAGGED, List.<Object[]>of(row(id, "a")));
            story.commit(IntStream.range(0, FILES).mapToObj(file).toArray(Cargo[]::new));
            assertThat(story.state().ledger().runs()).isNotEmpty();

            stores.addresses().forEach(store -> stores.takeAway(store, _ -> true, FurtherStores.Absence.REFUSES));
            restartAll(story);

            Write request = story.request(file.apply(FILES));
            story.await("a commit", () -> Client.succeeds(() -> story.client.commit(request)));
            stores.bringAllBack();
        });
    }

    @Test
    void onceRetiredItStaysOutOfUseAndItsFilesCanBeGivenUp() {
        withRows((story, stores) -> {
            URI store = stores.addresses().getFirst();
            Map<Integer, String> lost = filesIn(store, story, stores);
            assertThatThrownBy(() -> retire(store, story)).hasMessageContaining("it is there");
            lose(store, story, stores);
            stores.bringAllBack();
            restartAll(story);

            assertOnlyFail(lost, ErrorCode.DAMAGED, story);
            IntStream.range(FILES, 2 * FILES).forEach(id -> story.write(row(id, "new")));
            assertThatThrownBy(() -> story.client.execute(new Repair(List.of(), false, false)))
                    .hasMessageContainingAll(lost.values().toArray(String[]::new))
                    .hasMessageContaining("--give-up");

            lost.keySet().forEach(id -> story.write(row(id, "again")));
            story.cluster.oracle().allowRetention(0);
            story.client.execute(new Repair(List.of("s3://" + store.getHost()), false, false));
            assertThat(story.state().retainedFiles())
                    .noneMatch(file -> lost.containsValue(file.source().location()));
            assertOnlyFail(Map.of(), ErrorCode.DAMAGED, story);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aFollowedTableBecomesWholeByItself(int lostStores) {
        Schema schema = Story.schema(List.of(), "id string", "leg long", "serial long", "tag string");
        AtomicInteger withBothCopiesLost = new AtomicInteger();
        tell(schema, 4, 0, (story, stores) -> {
            AtomicLong serial = new AtomicLong();
            SourceWriter writer = new SourceWriter(
                    story.cluster.source(),
                    story.cluster.world(),
                    () -> LongStream.range(0, 8)
                            .mapToObj(i -> row("id" + serial.get() % 30, i, serial.incrementAndGet(), "tag"))
                            .toList());
            story.cluster.oracle().follow(story.cluster.source());
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            story.build(Layout.HASH, "id");
            for (int i = 0; i < 40; i++) {
                writer.step();
                story.client.execute(new FollowCommand.CatchUp());
            }
            List<URI> lost = stores.addresses().subList(0, lostStores);
            Predicate<String> isLost = location -> lost.contains(stores.homeOf(location));
            withBothCopiesLost.addAndGet((int) NamedObjects.twinned(story.state())
                    .filter(location -> isLost.test(location) && isLost.test(Twins.of(location)))
                    .count());
            lost.forEach(store -> stores.takeAway(store, _ -> true, FurtherStores.Absence.REFUSES));
            writer.step();

            lost.forEach(store -> lose(store, story, stores));

            story.await("a whole table", () -> NamedObjects.of(story.state()).noneMatch(isLost));
            restartAll(story);
            story.awaitIndexes();
            story.client.verify("id");
        });
        assertThat(withBothCopiesLost.get() > 0).isEqualTo(lostStores > 1);
    }

    @ParameterizedTest
    @CsvSource({"REFUSES,1", "HANGS,1", "HANGS,2"})
    void aSequencerThatAloneLosesAnUploadStoreHandsOverInThreeSeconds(FurtherStores.Absence kind, int uploadStores) {
        tell(Story.TAGGED, 0, uploadStores, (story, stores) -> {
            story.write(row(0, "first"));
            Machine sequencer = story.cluster.sequencer();
            Cargo[] parts = IntStream.range(1, 8)
                    .mapToObj(id -> story.upload(story.spec(), row(id, "held")))
                    .toArray(Cargo[]::new);
            stores.takeAway(stores.addresses().getFirst(), sequencer.name()::equals, kind);
            long startNanos = story.client.process().nanoTime();

            story.commit(parts);

            assertThat(story.client.process().since(startNanos)).isLessThan(Duration.ofSeconds(3));
            assertThat(story.cluster.sequencer()).isNotEqualTo(sequencer);
        });
    }

    @Test
    void aCommitPaysAtMostOneMorePutAndALookAtEachOfItsStores() {
        tell(Story.TAGGED, 0, 2, (story, _) -> {
            IntStream.range(0, 8).forEach(id -> story.write(row(id, "first")));
            List<Call> calls = new ArrayList<>();
            story.hold(call -> !calls.add(call));
            long startNanos = story.client.process().nanoTime();

            IntStream.range(0, 20).forEach(id -> story.write(row(id, "counted")));

            long renewals = 1 + story.client.process().since(startNanos).toSeconds() / 2;
            assertThat(calls)
                    .filteredOn(call ->
                            call.verb() == Call.Verb.PUT && call.subject().contains("/uploads/"))
                    .hasSize(3 * 20);
            assertThat(calls).noneMatch(call -> !call.writes() && Twins.isOne(call.subject()));
            assertThat(calls)
                    .filteredOn(
                            call -> call.from().equals(story.cluster.sequencer().name())
                                    && call.subject().matches(".*(@retired/|/layout/claim)"))
                    .hasSizeLessThanOrEqualTo(3 * (int) renewals + 2 * 20);
            assertThat(calls)
                    .as("looks at the store of the log, for commits and for the upkeep beside them")
                    .filteredOn(
                            call -> call.from().equals(story.cluster.sequencer().name())
                                    && call.subject().equals("layout/claim"))
                    .hasSizeLessThanOrEqualTo(2 * 20);
        });
    }

    @Test
    void aPartInABlankStoreCommitsOnlyOnceTheClaimIsBack() {
        tell(Story.TAGGED, 0, 1, (story, stores) -> {
            story.write(row(0, "first"));
            Write write = story.request(story.upload(story.spec(), row(1, "second")));
            Runnable showClaim = stores.hideClaimOf(stores.addresses().getFirst());

            CompletableFuture<Long> commit = story.meanwhile(writer -> writer.commit(write));
            story.client.process().sleep(Duration.ofSeconds(2));
            assertThat(story.cluster.oracle().model().instantOf(write)).isEmpty();

            showClaim.run();
            assertThat(story.outcomeOf(commit)).isPositive();
        });
    }

    @Test
    void aStoreThatIsAwayForAllMovesNoTable() {
        tell(Story.TAGGED, 0, 2, (story, stores) -> {
            story.write(row(0, "first"));
            Leader before = story.state().leader();
            stores.takeAway(stores.addresses().getFirst(), _ -> true, FurtherStores.Absence.REFUSES);
            story.client.process().sleep(Duration.ofSeconds(10));
            stores.bringAllBack();
            story.client.process().sleep(Duration.ofSeconds(30));

            assertThat(story.state().leader()).isEqualTo(before);
        });
    }

    @Test
    void aCompactionIntoABlankStoreIsNotRecorded() {
        tell(Story.TAGGED, 4, 1, (story, stores) -> {
            IntStream.range(0, 3).forEach(id -> story.write(row(id, "first")));
            Hold rewrite = story.hold(Story.workerStores(".parquet"));
            story.meanwhile(other -> Client.succeeds(() -> other.execute(new Compact(false))));
            String output = rewrite.awaitCaught(story.client.process()).subject();
            boolean inFurtherStore = stores.addresses().contains(stores.homeOf(output));
            Runnable showClaim = inFurtherStore ? stores.hideClaimOf(stores.homeOf(output)) : () -> {};

            rewrite.release();
            story.client.process().sleep(Duration.ofSeconds(3));

            assertThat(story.state().retainedLives(output)).hasSize(inFurtherStore ? 0 : 1);
            showClaim.run();
        });
    }

    @Test
    void twinsThatHadToShareAStoreAreMovedApart() {
        tell(Story.TAGGED, 1, 0, (story, stores) -> {
            stores.takeAway(stores.addresses().getFirst(), _ -> true, FurtherStores.Absence.REFUSES);
            Object[][] rows =
                    IntStream.range(0, 40).mapToObj(id -> row(id, "tag" + id)).toArray(Object[][]::new);
            story.await("a commit", () -> Client.succeeds(() -> story.write(rows)));
            Question first =
                    new Question("tag", List.of(new ModelTerm("tag", 1)), Condition.equalTo("tag0"), Manner.PLAIN);
            story.await("a vector", () -> Client.succeeds(() -> story.client.deleteWhere("d", first)));
            story.await(
                    "a logged delete",
                    () -> Client.succeeds(() -> story.client.execute(new Settle(story.delete(1), true))));
            story.await("a key set", () -> Client.succeeds(() -> story.delete(2)));
            Predicate<String> together = object -> stores.homeOf(object).equals(stores.homeOf(Twins.of(object)));
            assertThat(NamedObjects.twinned(story.state())).hasSize(3).allMatch(together);
            stores.bringAllBack();

            story.await(
                    "twins in two stores",
                    () -> Client.succeeds(() -> {
                                story.client.process().sleep(Duration.ofSeconds(60));
                                story.client.execute(new Repair(List.of(), false, false));
                            })
                            && NamedObjects.twinned(story.state()).noneMatch(together));

            story.cleanAll();
            lose(stores.addresses().getFirst(), story, stores);
            restartAll(story);
            assertThat(story.client
                            .read(null, ReadOptions.LATEST, Duration.ZERO)
                            .rows())
                    .hasSize(37);
        });
    }

    @Test
    void oneRepairMovesTwinsApartThoughTheOtherStoreIsSlow() {
        tell(Story.TAGGED, 1, 0, (story, stores) -> {
            URI other = stores.addresses().getFirst();
            stores.takeAway(other, _ -> true, FurtherStores.Absence.REFUSES);
            story.await("a commit", () -> Client.succeeds(() -> story.write(row(1, "a"), row(2, "b"))));
            story.await("a key set", () -> Client.succeeds(() -> story.delete(1)));
            Predicate<String> together = object -> stores.homeOf(object).equals(stores.homeOf(Twins.of(object)));
            assertThat(NamedObjects.twinned(story.state())).isNotEmpty().allMatch(together);
            stores.slowDown(other, Duration.ofMillis(1100));
            stores.bringAllBack();
            story.await(
                    "a round of cleanup", () -> Client.succeeds(() -> story.client.execute(new Clean(null, false))));

            story.client.execute(new Repair(List.of(), false, false));

            assertThat(NamedObjects.twinned(story.state())).isNotEmpty().noneMatch(together);
        });
    }

    @Test
    void givingUpAStoreSparesTheSoundInputsOfItsCompactions() {
        tell(Story.TAGGED, 4, 1, (story, stores) -> {
            DataFile output;
            int rows = 0;
            do {
                story.write(row(rows++, "a"));
                story.write(row(rows++, "b"));
                story.client.execute(new Compact(false));
                output = story.state().filesAt(story.state().instant()).toList().getLast();
            } while (!stores.addresses().contains(stores.homeOf(output.source().location())));
            String file = output.source().location();
            URI store = stores.homeOf(file);
            long before = output.addedAt() - 1;
            lose(store, story, stores);
            // Without one of its inputs, the file cannot be written again.
            DataFile input = story.state().filesAt(before).toList().getLast();
            story.cluster.faults().hide(input.source().location(), Duration.ofMinutes(3));
            story.cluster.oracle().allowRetention(0);

            for (List<String> givenUp :
                    List.of(List.<String>of(), List.of("s3://" + store.getHost()), List.of(store.toString()))) {
                assertThatThrownBy(() -> story.client.execute(new Repair(givenUp, false, false)))
                        .hasMessageContainingAll(file, "instant " + before);
            }
            story.client.process().sleep(Duration.ofMinutes(3));
            assertThat(story.client
                            .read(null, ReadOptions.LATEST.withAt(before), Duration.ZERO)
                            .rows())
                    .hasSize(rows);
            stores.bringAllBack();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void commitsGoOnOnceEveryUploadStoreIsRetired(int uploadStores) {
        tell(Story.TAGGED, 0, uploadStores, (story, stores) -> {
            stores.addresses().forEach(store -> lose(store, story, stores));

            story.await("a commit", () -> Client.succeeds(() -> story.write(row(0, "first"))));
        });
    }

    @Test
    void lostKeysAreNamedTogetherAndGivingUpSomeExpiresNothing() {
        tell(Story.TAGGED, 0, 1, (story, stores) -> {
            story.commit(story.client.writeFile(Story.TAGGED, List.<Object[]>of(row(-1, "imported"))));
            IntStream.range(0, 25).forEach(story::delete);
            List<String> lost = NamedObjects.twinned(story.state()).toList();
            lose(stores.addresses().getFirst(), story, stores);
            restartAll(story);

            assertThatThrownBy(() -> story.client.execute(new Repair(List.of(), false, false)))
                    .hasMessageContainingAll(lost.toArray(String[]::new));
            assertThatThrownBy(() -> story.client.execute(new Repair(lost.subList(1, 25), false, false)))
                    .hasMessageContainingAll(lost.getFirst(), "together");
            assertThat(story.state().horizon()).isOne();
        });
    }

    @Test
    void aReadThatMissesItWakesARestingTable() {
        tell(
                SETTINGS.with(Map.of("open_tables", "1", "idle_millis", "1000", "upkeep_millis", "12000")),
                Story.TAGGED,
                1,
                0,
                (story, stores) -> {
                    IntStream.range(0, FILES).forEach(id -> story.write(row(id, "first")));
                    story.await("a rest", () -> story.state().leader().asleep());
                    stores.takeAway(stores.addresses().getFirst(), _ -> true, FurtherStores.Absence.REFUSES);

                    story.await("a sequencer", () -> {
                        story.client.ask("read", (server, _) -> {
                            TableReader reader = server.reader(Cluster.TABLE);
                            String shard = story.state().paths().work()
                                    + story.client.process().uniqueName();
                            try {
                                reader.context().store().stat(shard);
                            } catch (TidemarkException away) {
                                reader.source().noteFailedRead(away);
                            }
                            return true;
                        });
                        return !story.state().leader().asleep();
                    });
                    stores.bringAllBack();
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCommitThatReadItsPartBeforeTheRetirementDoesNotLand(boolean keyed) {
        Schema schema = keyed ? Story.TAGGED : Story.schema(List.of(), "id int", "tag string");
        tell(schema, 0, 1, (story, stores) -> {
            Write write = story.request(
                    story.upload(story.spec(), row(1, "lost")),
                    story.client.writeFile(schema, List.<Object[]>of(row(2, "slow"))));
            // Slow reads are repeated, and so are slow requests.
            List<Hold> footers = IntStream.range(0, 50)
                    .mapToObj(_ -> story.hold(call -> !call.writes() && Locations.isUri(call.subject())))
                    .toList();
            Commit request = new Commit(
                    write.requestId(),
                    List.of(write.cargo().getFirst().name()),
                    List.of(write.cargo().getLast().name()),
                    true);
            CompletableFuture<Long> commit = story.meanwhile(writer -> writer.execute(request));
            footers.getFirst().awaitCaught(story.client.process());
            story.client.process().sleep(Duration.ofSeconds(1));

            URI store = stores.addresses().getFirst();
            stores.takeAway(store, _ -> true, FurtherStores.Absence.REFUSES);
            retire(store, story);
            assertThat(story.state().retainedFiles()).as("held").isEmpty();
            footers.forEach(Hold::release);

            assertThatThrownBy(() -> story.outcomeOf(commit)).hasMessageContaining("Cannot commit part");
            story.client.process().sleep(Duration.ofSeconds(5));
            assertThat(story.state().retainedFiles()).isEmpty();
        });
    }

    @Test
    void aRetirementWakesARestingTableOnce() {
        Settings resting = SETTINGS.with(Map.of("open_tables", "1", "idle_millis", "1000", "upkeep_millis", "12000"));
        tell(resting, Story.TAGGED, 1, 0, (story, stores) -> {
            story.commit(story.client.writeFile(
                    Story.TAGGED,
                    IntStream.range(0, 40).mapToObj(id -> row(id, "tag")).toList()));
            story.client.execute(new Settle(story.delete(1), true));
            story.await("a rest", () -> story.state().leader().asleep());
            story.client.process().sleep(Duration.ofSeconds(5));
            URI store = stores.addresses().getFirst();
            Predicate<String> isLost = location -> stores.homeOf(location).equals(store);
            assertThat(NamedObjects.of(story.state())).anyMatch(isLost);

            story.cluster.machines().forEach(Machine::crash);
            lose(store, story, stores);
            story.cluster.machines().forEach(Machine::restart);
            story.client.process().sleep(Duration.ofSeconds(90));

            assertThat(NamedObjects.of(story.state())).noneMatch(isLost);
            Leader rest = story.state().leader();
            assertThat(rest.asleep()).isTrue();
            restartAll(story);
            story.client.process().sleep(Duration.ofSeconds(60));
            assertThat(story.state().leader()).isEqualTo(rest);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aRepairMakesTheLostOutputsOfCompactionsAgain(int laterColumns) {
        tell(Story.TAGGED, 3, 1, (story, stores) -> {
            for (int id = 0; id < 12; id += 4) {
                story.write(row(id, "replaced"), row(id + 1, "a"), row(id + 2, "deleted"));
                story.write(row(id, "b"), row(id + 3, "b"));
                story.client.execute(new Compact(false));
                story.delete(id + 2);
            }
            for (int i = 0; i < laterColumns; i++) {
                story.client.execute(new AddColumn(new ColumnDefinition("note" + i, "string", false)));
            }
            stores.addresses().subList(0, 3).stream()
                    .filter(store -> story.state()
                            .retainedFiles()
                            .anyMatch(file ->
                                    stores.homeOf(file.source().location()).equals(store)))
                    .findFirst()
                    .ifPresent(store -> lose(store, story, stores));
            restartAll(story);

            story.await(
                    "a repair", () -> Client.succeeds(() -> story.client.execute(new Repair(List.of(), false, false))));

            assertThat(story.client
                            .read(null, ReadOptions.LATEST, Duration.ZERO)
                            .rows())
                    .hasSize(9);
        });
    }

    private static void assertOnlyFail(Map<Integer, String> files, ErrorCode code, Story story) {
        for (int id = 0; id < FILES; id++) {
            Condition key = Condition.equalTo(id);
            if (files.get(id) instanceof String file) {
                assertThatThrownBy(() -> story.read("id", key, ReadOptions.LATEST))
                        .as(file)
                        .isInstanceOfSatisfying(TidemarkException.class, e -> {
                            assertThat(e.code()).isEqualTo(code);
                            assertThat(e.getMessage())
                                    .containsAnyOf(files.values().toArray(String[]::new));
                        });
            } else {
                assertThat(story.read("id", key, ReadOptions.LATEST).rows()).hasSize(1);
            }
        }
    }

    /** By the id of the row that each has. */
    private static Map<Integer, String> filesIn(URI store, Story story, FurtherStores stores) {
        Map<Integer, String> files = story.state()
                .retainedFiles()
                .filter(file -> stores.homeOf(file.source().location()).equals(store))
                .collect(Collectors.toMap(
                        file -> (int) file.id(), file -> file.source().location()));
        assertThat(files).isNotEmpty();
        return files;
    }

    private static void lose(URI store, Story story, FurtherStores stores) {
        stores.takeAway(store, _ -> true, FurtherStores.Absence.REFUSES);
        retire(store, story);
        stores.forbid(store);
    }

    private static void retire(URI store, Story story) {
        ((ClusterStore) story.client.store()).retire(store);
    }

    private static void restartAll(Story story) {
        story.cluster.machines().forEach(Machine::crash);
        story.cluster.machines().forEach(Machine::restart);
    }

    /** Each file has a live row and a deleted one. Some of the commits are settled. */
    private static void withRows(BiConsumer<Story, FurtherStores> script) {
        tell(Story.TAGGED, 2, 0, (story, stores) -> {
            story.build(Layout.HASH, "id");
            for (int id = 0; id < FILES; id++) {
                story.write(row(id, "live"), row(-1 - id, "deleted"));
                long deleted = story.delete(-1 - id);
                if (id == FILES / 2) {
                    story.client.execute(new Settle(deleted, true));
                }
            }
            script.accept(story, stores);
        });
    }

    private static void tell(Schema schema, int dataStores, int uploadStores, BiConsumer<Story, FurtherStores> script) {
        tell(SETTINGS, schema, dataStores, uploadStores, script);
    }

    private static void tell(
            Settings settings,
            Schema schema,
            int dataStores,
            int uploadStores,
            BiConsumer<Story, FurtherStores> script) {
        for (int seed = 1; seed <= 4; seed++) {
            Cluster cluster = new Cluster(new World(seed, null), schema, Retention.DEFAULT, settings);
            cluster.makeNodesQuick();
            FurtherStores stores = cluster.addStores(dataStores, uploadStores);
            Story.tell(cluster, 2, story -> script.accept(story, stores));
        }
    }
}
