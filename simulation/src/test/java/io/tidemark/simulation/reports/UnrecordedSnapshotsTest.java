package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Settings;
import io.tidemark.engine.backup.BackupProgress;
import io.tidemark.engine.cluster.server.SourceView;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.ReadPin;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.PinnedRead;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.Turns;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.ModelSources;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Naming;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of snapshots that the follower has not recorded, because it cannot see them yet. */
@SuppressWarnings("NullAway.Init")
class UnrecordedSnapshotsTest {
    private static final ReadOptions FRESH = ReadOptions.LATEST.upToSource();
    private static final Condition ALL = new Condition.Range(null, null);
    private static final Duration BLIND_FOR = Duration.ofSeconds(40);

    private Turns turns;
    private ModelSource source;
    private SourceWriter writer;
    private Turns.Node sequencer;
    private Turns.Node reader;
    private Worker worker;
    private boolean ofDelta;
    private Settings settings = Settings.DEFAULT;
    /** What a node's puts of claims meet first. */
    private final Map<Scheduler, Runnable> beforeClaims = new HashMap<>();

    private List<String> nextIds = List.of("a", "b", "c");

    @Test
    void theirInstantsAndPagesHoldOnEveryServerBeforeAndAfterTheyAreRecorded() {
        tell(() -> {
            writer.deleteEverywhere(List.of("a"));
            append("d", "e");
            Reply first = read(reader, FRESH.withLimit(2));
            ReadOptions next = FRESH.withAfter(first.nextPage().orElseThrow());
            assertThat(first.instant()).isGreaterThan(state().instant());
            assertThat(idsIn(first)).containsExactly("b", "c");
            append("f");

            assertThat(idsIn(read(turns.startServer(), next))).containsExactly("d", "e");
            awaitFollower();

            assertThat(state().snapshots()).containsKey(first.instant());
            assertThat(idsIn(read(sequencer, next))).containsExactly("d", "e");
            assertThat(idsIn(read(reader, FRESH.withAt(first.instant())))).containsExactly("b", "c", "d", "e");
        });
    }

    @Test
    void oneThatIsTakenBackExpiresAndLeavesNoTraceInOtherReads() {
        tell(() -> {
            Runnable takeBack = writer.markForRollback();
            writer.deleteEverywhere(List.of("a"));
            append("d");
            Reply gone = read(reader, FRESH);
            writer.removeAllFiles();
            assertThat(read(reader, FRESH).rows()).isEmpty();

            takeBack.run();
            writer.deleteEverywhere(List.of("b"));
            source.expireAllBut(1);
            awaitFollower();

            assertThat(idsIn(gone)).containsExactly("b", "c", "d");
            assertThat(idsIn(read(reader, FRESH))).containsExactly("a", "c");
            assertExpired(gone.instant());
        });
    }

    @Test
    void aQueryOfOneThatIsNeverRecordedKeepsItsDeletesThoughTheLogGetsTheSameKeys() {
        tell(() -> {
            worker.close();
            writer.deleteEverywhere(List.of("z"));
            awaitFollower();
            read(reader, FRESH);
            source.blind(sequencer.context().scheduler(), Duration.ofSeconds(3));
            turns.user().sleep(Duration.ofSeconds(1));
            writer.deleteEverywhere(List.of("a"));
            Function<PinnedRead, Answer> slowQuery = pinned -> {
                writer.deleteEverywhere(List.of("y"));
                source.expireAllBut(1);
                turns.startWorker(2);
                for (int commit = 0; commit < 2; commit++) {
                    reader.server().execute("t", new FollowCommand.CatchUp());
                    writer.deleteEverywhere(List.of("a"));
                }
                reader.server().execute("t", new FollowCommand.CatchUp());
                Reply.drain(reader.server().reader("t").lookup("id", _ -> ALL, FRESH), () -> {});
                return pinned.answer(0, after -> pinned.scan(_ -> true, null, pinned.columns(), after, 10));
            };

            Reply reply = turns.on(
                    reader.context(),
                    () -> Reply.drain(reader.server().reader("t").read(FRESH, slowQuery), () -> {}));

            assertThat(state().snapshots()).doesNotContainKey(reply.instant());
            assertThat(idsIn(reply)).containsExactly("b", "c");
        });
    }

    @Test
    void oneWhoseInstantOtherRecordsPassKeepsIt() {
        tell(() -> {
            // The tail keeps these keys, and so would all that were added to it.
            worker.close();
            writer.deleteEverywhere(List.of("z"));
            awaitFollower();
            read(reader, FRESH);
            blindFollower();
            writer.deleteEverywhere(List.of("a"));
            Reply page = read(reader, FRESH.withLimit(1));
            long named = page.instant();
            List<Reply> later = new ArrayList<>();
            for (String id : List.of("e", "f", "g", "h")) {
                append(id);
                later.add(read(reader, FRESH));
            }

            while (state().instant() < named) {
                assertThat(instantsOfOtherRecords(1024)).doesNotContain(named);
                assertThat(state().snapshots().lastKey()).isLessThan(named);
            }
            awaitFollower();

            assertThat(idsIn(read(reader, FRESH.withAfter(page.nextPage().orElseThrow()))))
                    .containsExactly("c");
            later.forEach(reply -> assertThat(read(reader, FRESH.withAt(reply.instant())))
                    .extracting(Reply::instant, Reply::rows)
                    .containsExactly(reply.instant(), reply.rows()));
            assertThat(idsIn(read(reader, FRESH))).containsExactly("b", "c", "e", "f", "g", "h");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneWhoseReadStallsOnTheSequencerKeepsItsInstantAndPages(boolean withAWorker) {
        tell(() -> {
            if (!withAWorker) {
                worker.close();
            }
            append("d", "e", "f", "g");
            writer.deleteEverywhere(List.of("a", "e"));
            Reply whole = read(reader, FRESH);
            Reply page = read(reader, FRESH.withLimit(3));

            source.stallNextRead(sequencer.context().scheduler(), Duration.ofHours(1));
            awaitFollower();

            assertThat(state().snapshots()).containsKey(page.instant());
            assertThat(idsIn(whole)).containsExactlyInAnyOrder("b", "c", "d", "f", "g");
            assertThat(read(sequencer, FRESH.withAfter(page.nextPage().orElseThrow()))
                            .rows())
                    .isEqualTo(whole.rows().subList(3, 5));
        });
    }

    @ParameterizedTest
    @CsvSource({
        "true, none",
        "false, none",
        "true, ended",
        "false, ended",
        "true, refused",
        "true, stalled",
        "false, stalled"
    })
    void aCommitAfterTheSourceWasRestoredNeverGetsTheInstantOfTheOneThatWasLost(boolean readFirst, String fault) {
        tell(() -> {
            long recorded = state().snapshots().lastKey();
            Runnable restore = writer.backUp();
            append("lost");
            long named = read(reader, FRESH).instant();
            do {
                restore.run();
                append("later");
            } while (SnapshotInstants.nameAfter(recorded, next(source.look()), Long.MAX_VALUE)
                            .orElseThrow()
                    != named);

            if (fault.equals("ended")) {
                restartServers();
                source.blind(sequencer.context().scheduler(), BLIND_FOR);
            }
            Turns.Node other = turns.startServer();
            spoilClaims(fault, other, sequencer);
            turns.user().sleep(readFirst ? BLIND_FOR.minusSeconds(8) : BLIND_FOR.multipliedBy(2));
            Reply later = read(other, FRESH);

            assertThat(idsIn(later)).containsExactly("a", "b", "c", "later");
            assertThat(later.instant()).isGreaterThan(named);
            assertExpired(named);
        });
    }

    @ParameterizedTest
    @CsvSource({"refused, false", "refused, true", "stalled, false", "stalled, true"})
    void aClaimThatFailsLeavesTheReadToTheFollowerAndOtherReadsTheirInstants(String fault, boolean ofTheFollowerToo) {
        tell(() -> {
            append("d");
            Reply page = read(reader, FRESH.withLimit(3));
            spoilClaims(fault, reader);
            spoilClaims(ofTheFollowerToo ? fault : "none", sequencer);
            awaitFollower();
            append("e");

            Reply later = read(reader, FRESH);

            assertThat(idsIn(later)).containsExactly("a", "b", "c", "d", "e");
            assertThat(later.instant()).isLessThanOrEqualTo(state().instant());
            assertThat(idsIn(read(sequencer, FRESH.withAfter(page.nextPage().orElseThrow()))))
                    .containsExactly("d");
        });
    }

    @Test
    void aFullStoreIsNamedWithinASecondAndGivesTheRecordedSnapshots() {
        tell(() -> {
            long recorded = read(reader, FRESH).instant();
            beforeClaims.put(reader.context().scheduler(), () -> {
                throw ErrorCode.UNAVAILABLE.error("Cannot write", new IOException("No space left on device"));
            });
            append("d");
            long start = turns.user().nanoTime();

            assertThatThrownBy(() -> read(reader, FRESH)).hasMessageContaining("store is full");

            assertThat(turns.user().since(start)).isLessThan(Duration.ofSeconds(1));
            assertThat(read(reader, FRESH.withAt(recorded)).instant()).isEqualTo(recorded);
        });
    }

    @Test
    void aClaimThatLandsAfterCleanupHasTakenAnEarlierOneGivesNoName() {
        tell(() -> {
            SimulatedProcess process = (SimulatedProcess) reader.context().scheduler();
            beforeClaims.put(process, () -> {
                beforeClaims.clear();
                process.pause();
                process.sleep(Duration.ofMillis(1));
            });
            append("d");
            CompletableFuture<Reply> late = turns.user().fork(() -> read(reader, FRESH));
            turns.user().sleep(Duration.ofSeconds(2));
            append("e");
            awaitFollower();
            expireAllButTheLatest();
            source.blind(sequencer.context().scheduler(), Duration.ofSeconds(3));

            process.resume();

            assertThat(turns.user().await(late).instant()).isGreaterThanOrEqualTo(state().horizon());
        });
    }

    @Test
    void aBackupHasTheClaimsOfFormerNamesUntilTheyExpire() {
        tell(() -> {
            append("d");
            append("e");
            long named = read(reader, FRESH).instant();
            append("f");
            source.expireAllBut(2);
            awaitFollower();
            assertThat(SnapshotInstants.bearerOf(state(), named)).isNotNull();
            ObjectStore place = new MemoryStore();
            Runnable backUp = () -> turns.on(
                    sequencer.context(),
                    () -> sequencer
                            .server()
                            .backUp(BackupPlace.take(place, new BackupPlace.Owner("00", "era")), new BackupProgress()));
            String claim = state().paths().claimOf(named);

            backUp.run();
            assertThat(place.get(claim)).isEqualTo(turns.objects().get(claim));

            append("g");
            awaitFollower();
            expireAllButTheLatest();
            backUp.run();
            assertThat(place.stat(claim)).isEmpty();
        });
    }

    @Test
    void claimsGoWithTheirInstants() {
        tell(() -> {
            append("d");
            long first = read(reader, FRESH).instant();
            append("e");
            long second = read(reader, FRESH).instant();
            awaitFollower();
            blindFollower();
            append("f");
            long third = read(reader, FRESH).instant();

            expireAllButTheLatest();

            assertThat(state().horizon()).isGreaterThan(first);
            assertThat(turns.objects().list(state().paths().names(), 10))
                    .extracting(ObjectInfo::location)
                    .contains(state().paths().claimOf(third))
                    .isSubsetOf(state().paths().claimOf(second), state().paths().claimOf(third));
        });
    }

    @Test
    void oneKeepsItsInstantAndPagesIfTheSourceExpiresThoseBeforeIt() {
        tell(() -> {
            turns.user().sleep(BLIND_FOR.multipliedBy(5));
            read(reader, FRESH);
            append("d");
            append("e");
            Reply page = read(reader, FRESH.withLimit(3));
            turns.user().sleep(Duration.ofMillis(500));
            assertThat(state().instant()).isLessThan(page.instant());

            source.expireAllBut(1);
            awaitFollower();

            assertThat(state().snapshots()).containsKey(page.instant());
            assertThat(idsIn(read(sequencer, FRESH.withAfter(page.nextPage().orElseThrow()))))
                    .containsExactly("d", "e");
        });
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void oneWhosePastExpiresUnseenKeepsItsInstantAndPages(boolean allServersEnd, boolean delta) {
        ofDelta = delta;
        tell(() -> {
            append("gone", "copied");
            writer.deleteByCopying(row -> row[0].equals("gone"));
            List<String> ids = List.of("d", "e", "f", "g", "h", "i", "j", "k");
            ids.forEach(this::append);
            Reply whole = read(reader, FRESH);
            Reply page = read(reader, FRESH.withLimit(6));
            append("later");
            long later = read(reader, FRESH).instant();
            source.expireAllBut(2);
            if (allServersEnd) {
                restartServers();
            }
            awaitFollower();

            assertThat(SnapshotInstants.isRenumbered(state(), whole.instant())).isTrue();
            assertThat(read(reader, FRESH.withAt(whole.instant())))
                    .extracting(Reply::instant, Reply::rows)
                    .containsExactly(whole.instant(), whole.rows());
            Reply second = read(
                    sequencer,
                    FRESH.withLimit(3)
                            .withAt(page.instant())
                            .withAfter(page.nextPage().orElseThrow()));
            Reply third = read(reader, FRESH.withAfter(second.nextPage().orElseThrow()));
            assertThat(List.of(second, third)).allMatch(reply -> reply.instant() == page.instant());
            assertThat(idsIn(second)).containsExactly("f", "g", "h");
            assertThat(idsIn(third)).containsExactly("i", "j", "k");
            assertThat(idsIn(read(reader, FRESH.withAt(later)))).hasSize(13).endsWith("later");
            assertThat(turns.on(
                            reader.context(),
                            () -> reader.server().reader("t").count("id", _ -> ALL, FRESH.withAt(page.instant()))))
                    .extracting(Count::instant, Count::count)
                    .containsExactly(page.instant(), 12L);
            assertThatThrownBy(() -> read(reader, FRESH.withAt(page.instant()).withAddresses()))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
        });
    }

    @ParameterizedTest
    @CsvSource({"false, 2048", "false, 2", "true, 2048"})
    void oneWhosePastExpiresGivesTheSameRowsAfterAnyCommits(boolean delta, String filesPerPage) {
        ofDelta = delta;
        settings = settings.with(Map.of("page_files", filesPerPage));
        tell(() -> {
            Dice dice = turns.world().dice();
            int renumbered = 0;
            for (int round = 0; round < 50; round++) {
                for (int commit = dice.between(1, 5); commit > 0; commit--) {
                    nextIds = List.of(round + "." + commit, round + "." + commit + "'");
                    writer.step();
                }
                renumbered += isRenumberedAndRightAfterAnExpiry() ? 1 : 0;
                // Names stay behind the clock.
                turns.user().sleep(Duration.ofSeconds(10));
                blindFollower();
            }
            assertThat(renumbered).isGreaterThan(5);
        });
    }

    private boolean isRenumberedAndRightAfterAnExpiry() {
        Dice dice = turns.world().dice();

        List<Reply> replies = new ArrayList<>();
        // A step that is not plain waits for the follower in vain.
        boolean answered = Client.succeeds(() -> {
            replies.add(read(reader, FRESH));
            replies.add(read(
                    reader,
                    FRESH.withLimit(Math.max(0, replies.getFirst().rows().size() - dice.between(1, 6)))));
        });
        source.expireAllBut(dice.between(1, 2));
        awaitFollower();
        if (!answered) {
            return false;
        }
        Reply whole = replies.getFirst();
        Reply page = replies.getLast();
        assertThat(read(sequencer, FRESH.withAt(whole.instant())).rows()).isEqualTo(whole.rows());
        page.nextPage()
                .ifPresent(next -> assertThat(
                                read(reader, FRESH.withAfter(next)).rows())
                        .isEqualTo(whole.rows()
                                .subList(page.rows().size(), whole.rows().size())));
        return SnapshotInstants.isRenumbered(state(), whole.instant());
    }

    @Test
    void oneThatBringsAFileBackWaitsForTheFollower() {
        ofDelta = true;
        tell(() -> {
            turns.user().sleep(BLIND_FOR.minusSeconds(2));
            Runnable restore = writer.markForRollback();
            writer.removeAllFiles();
            restore.run();

            Reply reply = read(reader, FRESH);

            assertThat(idsIn(reply)).containsExactly("a", "b", "c");
            assertThat(reply.instant()).isLessThanOrEqualTo(state().instant());
        });
    }

    @Test
    void aReadWhoseTableIsDroppedMeanwhileIsNotTakenForOneOfAnOwnTable() {
        tell(() -> {
            SourceView view =
                    turns.on(sequencer.context(), () -> sequencer.server().source("t"));
            long instant = state().instant();

            turns.on(sequencer.context(), () -> sequencer.server().execute("t", new DropTable(false)));
            turns.user().sleep(Duration.ofMinutes(5));

            assertThatThrownBy(() ->
                            turns.on(sequencer.context(), () -> view.history().snapshotAt(instant)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        });
    }

    @Test
    void anIndexIsDescribedWithTheDebtThatAReadHasMet() {
        tell(() -> {
            worker.close();
            awaitFollower();
            append("d");
            assertThat(read(reader, FRESH).instant()).isGreaterThan(state().instant());

            Index index = turns.on(reader.context(), () -> reader.server().index("t", "id"));

            assertThat(index.coverage().debt()).isNotEmpty();
        });
    }

    @Test
    void aLagCountsFromWhenTheLastLookBegan() {
        tell(() -> {
            source.delayNextAnswer(reader.context().scheduler(), Duration.ofMillis(1200));
            CompletableFuture<Reply> slow = turns.user().fork(() -> read(reader, FRESH));
            turns.user().sleep(Duration.ofMillis(300));
            append("d");
            assertThat(idsIn(turns.user().await(slow))).doesNotContain("d");

            assertThat(idsIn(read(reader, FRESH.withMaxLag(Duration.ofMillis(500)))))
                    .contains("d");
        });
    }

    @Test
    void theirMemoryIsGivenBackAndTheyCanStillBeRead() {
        tell(() -> {
            writer.deleteEverywhere(List.of("a"));
            long named = read(reader, FRESH).instant();

            turns.user().sleep(BLIND_FOR.dividedBy(2));

            assertThat(state().instant()).isLessThan(named);
            assertThat(reader.context().scheduler().heap().heldOf(HeapAccount.UNRECORDED))
                    .isZero();
            assertThat(idsIn(read(reader, FRESH.withAt(named)))).containsExactly("b", "c");
        });
    }

    @Test
    void withNoMemoryForThemAReadWaitsForTheFollower() {
        tell(() -> {
            turns.user().sleep(BLIND_FOR.minusSeconds(2));
            Heap heap = reader.context().scheduler().heap();
            heap.claim(HeapAccount.UNRECORDED).set(heap.sizeOf(HeapAccount.UNRECORDED));
            writer.deleteEverywhere(List.of("a"));

            Reply reply = read(reader, FRESH);

            assertThat(idsIn(reply)).containsExactly("b", "c");
            assertThat(reply.instant()).isLessThanOrEqualTo(state().instant());
        });
    }

    private static SnapshotInstants.Next next(SourceHead head) {
        return new SnapshotInstants.Next(head.current(), 1, Naming.of(head.identityOf(head.current())));
    }

    private List<Long> instantsOfOtherRecords(int count) {
        return turns.on(
                sequencer.context(),
                () -> sequencer
                        .context()
                        .scheduler()
                        .map(
                                Collections.nCopies(count, new ReadPin.Take()),
                                count,
                                take -> sequencer.server().execute("t", take)));
    }

    private void restartServers() {
        List.of(reader, sequencer)
                .forEach(node -> ((SimulatedProcess) node.context().scheduler()).kill());
        sequencer = turns.startServer();
        reader = turns.startServer();
    }

    private void expireAllButTheLatest() {
        turns.on(sequencer.context(), () -> sequencer.server().execute("t", new Clean(0L, false)));
    }

    private void spoilClaims(String fault, Turns.Node... nodes) {
        for (Turns.Node node : nodes) {
            Scheduler process = node.context().scheduler();
            beforeClaims.put(process, () -> {
                if (fault.equals("refused")) {
                    throw ErrorCode.UNAVAILABLE.error("The store is full");
                }
                if (fault.equals("stalled")) {
                    process.sleep(Duration.ofDays(1));
                }
            });
        }
    }

    private void assertExpired(long instant) {
        assertThatThrownBy(() -> read(reader, FRESH.withAt(instant)))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.EXPIRED));
    }

    private void append(String... ids) {
        nextIds = List.of(ids);
        writer.appendForNow();
    }

    private void blindFollower() {
        source.blind(sequencer.context().scheduler(), BLIND_FOR);
        turns.user().sleep(Duration.ofSeconds(1));
    }

    private void awaitFollower() {
        turns.user().sleep(BLIND_FOR);
        turns.on(sequencer.context(), () -> sequencer.server().execute("t", new FollowCommand.CatchUp()));
    }

    private TableState state() {
        return turns.on(sequencer.context(), () -> sequencer.server().table("t"));
    }

    private Reply read(Turns.Node node, ReadOptions options) {
        return turns.on(
                node.context(), () -> Reply.drain(node.server().reader("t").lookup("id", _ -> ALL, options), () -> {}));
    }

    private static List<Object> idsIn(Reply reply) {
        return reply.rows().stream()
                .<Object>map(row -> Objects.requireNonNull(row.getFirst()))
                .toList();
    }

    private void tell(Runnable script) {
        Schema schema = Story.schema(List.of(), "id string", "leg long");
        turns = new Turns(Turns.StoreKind.AWS)
                .with(settings)
                // So the blind sequencer keeps the table.
                .losing(Message.TrySource.class)
                .adjusting(node -> node.through(new ForwardingStore(node.store()) {
                            @Override
                            public boolean putIfAbsent(String location, byte[] bytes) {
                                if (location.contains("/names/")) {
                                    beforeClaims
                                            .getOrDefault(node.scheduler(), () -> {})
                                            .run();
                                }
                                return super.putIfAbsent(location, bytes);
                            }
                        })
                        .following(new ModelSources(
                                source, node.scheduler(), turns.world().dice())));
        source = new ModelSource(schema, turns.objects(), turns.world()::nanos);
        if (ofDelta) {
            source.takeDeltasManners();
        }
        writer = new SourceWriter(
                source,
                turns.world(),
                () -> nextIds.stream().map(id -> Story.row(id, 1L)).toList());
        turns.run(_ -> {
            writer.appendForNow();
            sequencer = turns.startServer();
            worker = turns.startWorker(2);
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
            reader = turns.startServer();
            read(reader, FRESH);
            blindFollower();
            script.run();
        });
    }
}
