package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.repair.NewDeletes;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.World;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.SourceCompared;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a source's equality deletes cost in reads of its data files. */
class FollowedUpsertsTest {
    private static final int FILES = 12;
    private static final int ROWS_PER_FILE = 500;
    private static final Settings SMALL_TASKS =
            Settings.DEFAULT.with(Map.of("task_rows", "1000", "small_run_rows", "500"));

    private int nextId;
    private int rowsInAWrite = ROWS_PER_FILE;

    @Test
    void withAHashIndexNoOldFileIsReadUntilItsDeletesAreFolded() {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            List<Call> reads = readsOfPresentFiles(story);
            upsert(story, writer);
            assertThat(reads).isEmpty();
            assertThat(loggedDeletes(story)).isEqualTo(1);

            story.cleanAll();
            assertThat(loggedDeletes(story)).isZero();
            assertThat(reads).isNotEmpty().allMatch(call -> call.from().startsWith("worker"));
            assertThat(reads.stream().map(Call::subject).distinct()).hasSize(1);
            assertThat(story.state()
                            .retainedFiles()
                            .mapToInt(DataFile::deadRows)
                            .sum())
                    .isEqualTo(1);
        });
    }

    @Test
    void aHotKeysDeadVersionsAreNeitherLoggedAgainNorRead() {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            IntStream.range(0, 6).forEach(_ -> upsert(story, writer));
            List<Call> reads = readsOfPresentFiles(story);
            upsert(story, writer);

            assertThat(loggedDeletes(story)).isBetween(7L, 8L);
            // A server that has not heard of the round would begin its lookup on the tail.
            story.cluster.servers().forEach(server -> {
                story.client.through(server);
                story.client.table();
            });

            assertThat(story.equalTo("id", "p0")).hasSize(1);
            assertThat(reads).isEmpty();
        });
    }

    @Test
    void snapshotsAreRecordedDuringABuildAndNoScanBegins() {
        tell((story, writer) -> {
            Hold build = story.hold(Story.workerStores(".run"));
            story.plan(Layout.HASH, "id");
            story.reach(build);
            upsertOneRow(writer);
            story.await("the record", () -> story.state().tail().keyCount() == 1);
            story.client.process().sleep(Duration.ofSeconds(5));
            assertThat(story.state().tail().keyCount()).isEqualTo(1);

            build.release();
            story.awaitIndexes();

            assertThat(story.state().tail().keyCount())
                    .as("ready waits for no settling")
                    .isEqualTo(1);
            assertThat(story.equalTo("id", "p0")).hasSize(1);
        });
    }

    @Test
    void aTakeInLeavesTheKeysForTheBuildToRead() {
        tell(this::upsertOneRow, (story, _) -> {
            long takenIn = story.state().instant();
            assertThat(story.state().tail().keyCount()).isEqualTo(1);
            story.build(Layout.HASH, "id");
            assertThat(story.equalToAt(takenIn, "id", "p0")).hasSize(1);

            List<Call> reads = readsOfPresentFiles(story);
            settle(story);

            assertThat(reads).isEmpty();
            assertThat(loggedDeletes(story)).isEqualTo(1);
            assertThat(story.equalToAt(takenIn, "id", "p0")).hasSize(1);
        });
    }

    @Test
    void aSortedIndexOnTheKeyDoesNotWaitForItself() {
        tell(this::upsertOneRow, (story, _) -> {
            long startNanos = story.client.process().nanoTime();
            story.build(Layout.SORTED, "id");
            assertThat(story.client.process().since(startNanos)).isLessThan(Duration.ofMinutes(1));
            assertThat(story.equalTo("id", "p0")).hasSize(1);
        });
    }

    @Test
    void anInstantThatAnEarlierReleaseLeftWithoutItsDeletesIsNeverRead() {
        tellOfMissingDeletes((story, _) -> {
            long takenIn = story.state().instant();
            assertThat(Following.lacksDeletes(story.state())).isTrue();

            story.client.execute(new FollowCommand.CatchUp());

            assertThat(Following.lacksDeletes(story.state())).isFalse();
            assertThat(story.state().horizon()).isGreaterThan(takenIn);
            assertThat(story.state().files().nextId())
                    .as("the files keep their ids")
                    .isEqualTo(FILES + 1);
            story.build(Layout.HASH, "id");
            assertThat(story.equalTo("id", "p0")).hasSize(1);
        });
    }

    @Test
    void withNoIndexUpkeepSettlesByReadingTheKeys() {
        tell(this::upsertOneRow, (story, _) -> {
            story.await(
                    "a vector",
                    () -> story.state()
                                    .retainedFiles()
                                    .mapToInt(DataFile::deadRows)
                                    .sum()
                            == 1);
            assertThat(story.state().tail().keyCount()).isZero();
        });
    }

    @Test
    void aCoveringIndexHasFewDoubtsConfirmedAtTheNextUpkeep() {
        tell((story, writer) -> {
            story.client.execute(new CreateIndex(
                    new IndexPlanned("covering", "leg", List.of("leg"), Layout.SORTED, 0, List.of("id"))));
            story.build(Layout.HASH, "id");
            upsert(story, writer);
            assertThat(loggedDeletes(story)).isEqualTo(1);

            story.client.process().sleep(Duration.ofMillis(2 * SMALL_TASKS.upkeepMillis()));

            assertThat(loggedDeletes(story)).isZero();
            assertThat(story.equalTo("leg", 1L)).hasSize(FILES * ROWS_PER_FILE);
        });
    }

    @Test
    void aFirstSnapshotWithVeryManyDeletesKeepsThemAll() {
        tell(
                writer -> {
                    rowsInAWrite = 1;
                    IntStream.range(0, 140).forEach(_ -> writer.appendForNow());
                    writer.deleteEverywhere(IntStream.range(2, 2 + (1 << 20))
                            .<Object>mapToObj(id -> "p" + id)
                            .toList());
                    writer.deleteEverywhere(List.of("p0"));
                },
                (story, _) -> {
                    assertThat(story.state().tail().keysBetween(0, Long.MAX_VALUE))
                            .as("a large file is cut")
                            .hasSizeGreaterThan(2);
                    story.client.execute(new CreateIndex(
                            new IndexPlanned("covering", "leg", List.of("leg"), Layout.SORTED, 0, List.of("id"))));
                    story.build(Layout.HASH, "id");
                    assertThat(story.equalTo("leg", 1L)).containsExactly("p1");
                    settle(story);
                    assertThat(story.equalTo("leg", 1L)).containsExactly("p1");
                });
    }

    @Test
    void aPlainStepIsRecordedWithNoWorkerAndNoReadOfAnOldFile() {
        tell((story, writer) -> {
            List<Call> reads = readsOfPresentFiles(story);
            List<Call> calls = new ArrayList<>();
            story.hold(call -> call.subject().matches("s3://lake/.*|.*\\.keys.*") && !calls.add(call));
            upsertOneRow(writer);
            upsertOneRow(writer);

            story.client.execute(new FollowCommand.CatchUp());

            assertThat(story.state().tail().keyCount()).isEqualTo(2);
            assertThat(reads).isEmpty();
            assertThat(calls).allMatch(call -> call.from().startsWith("server"));
            assertThat(calls.stream().filter(Call::writes))
                    .as("one object, and its twin")
                    .hasSize(2);
        });
    }

    @Test
    void duringAnUpgradeTheIndexStillSparesTheReadOfOtherFiles() {
        Cluster cluster = newCluster();
        cluster.releaseLevelOn(_ -> false);
        tell(
                cluster,
                _ -> {},
                new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID),
                (story, writer) -> {
                    story.build(Layout.HASH, "id");
                    List<Call> reads = readsOfPresentFiles(story);

                    upsert(story, writer);

                    assertThat(story.state().header().level()).isEqualTo(5);
                    assertThat(story.state().file(0).deadRows()).isEqualTo(1);
                    assertThat(reads.stream().map(Call::subject).distinct())
                            .containsExactly(story.state().file(0).source().location());
                });
    }

    @Test
    void anIndexOnPartOfTheKeySparesTheReadOfOldFiles() {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            List<Call> reads = readsOfPresentFiles(story);

            upsertByTwoColumns(story, writer);

            assertThat(reads).isEmpty();
            assertThat(loggedDeletes(story)).isEqualTo(5);
            assertThat(story.equalTo("id", "p0")).hasSize(1);
        });
    }

    @Test
    void aDoubtFromPartOfTheKeyKillsNoRowOfAnotherSoughtKey() {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            writer.deleteKeysEverywhere(List.of(List.of("p0", 2L)));
            story.client.execute(new FollowCommand.CatchUp());
            settle(story);
            assertThat(loggedDeletes(story)).isEqualTo(1);
            story.build(Layout.HASH, "id", "leg");

            assertThat(story.find("id-leg", new Condition.In(List.of(row("p0", 1L), row("p0", 2L)))))
                    .containsExactly("p0");
        });
    }

    @Test
    void anIndexWithManyRowsForAHashIsPassedOver() {
        tell((story, writer) -> {
            story.build(Layout.HASH, "leg");

            upsertByTwoColumns(story, writer);

            assertThat(loggedDeletes(story)).isEqualTo(5);
            assertThat(story.equalTo("leg", 1L)).hasSize(FILES * ROWS_PER_FILE);
        });
    }

    private void upsertByTwoColumns(Story story, SourceWriter writer) {
        nextId = 0;
        rowsInAWrite = 5;
        writer.upsertByTwoColumns();
        story.client.execute(new FollowCommand.CatchUp());
        story.awaitIndexes();
        settle(story);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesThatHaveLostEveryCopyAreReadFromTheSourceAgain(boolean settled) {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            writer.deleteEverywhere(List.of("p0"));
            story.client.execute(new FollowCommand.CatchUp());
            if (settled) {
                settle(story);
            }
            String lost = NamedObjects.twinned(story.state()).findFirst().orElseThrow();
            assertThat(lost).endsWith(settled ? ".deaths" : ".keys");
            Stream.of(lost, Twins.of(lost), NewDeletes.spareOf(lost))
                    .forEach(copy -> story.cluster.faults().hide(copy, Duration.ofDays(1)));

            story.client.execute(new Repair(List.of(), false, false));

            assertThat(NamedObjects.of(story.state())).doesNotContain(lost);
            story.awaitIndexes();
            assertThat(story.equalTo("id", "p0")).isEmpty();
            assertThat(story.equalTo("id", "p1")).hasSize(1);
        });
    }

    @Test
    void aTableWhoseDeletesAnEarlierReleaseLoggedIsComparedAgain() {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            assertThat(afterTheUpgrade(story.state()).comparedAt()).isPositive();
            upsert(story, writer);
            assertThat(afterTheUpgrade(story.state()).comparedAt()).isZero();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void untilThenAReadWaitsForItsServersOwnComparison(boolean spoiled) {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            upsert(story, writer);
            long inherited = story.state().snapshots().lastKey();
            if (spoiled) {
                writer.amend();
            }
            forgetComparison(story);

            long read = story.client.ask("read", (server, _) -> {
                server.source(Cluster.TABLE).catchUp();
                return server.table(Cluster.TABLE).snapshots().lastKey();
            });

            assertThat(read > inherited).as("mended").isEqualTo(spoiled);
            story.await("the comparison", () -> story.state().following().comparedAt() > 0);
        });
    }

    @Test
    void aTableWhoseFirstDeletesThisReleaseBringsIsNeverSuspect() {
        tellOfMissingDeletes((story, writer) -> {
            assertThat(story.state().following().comparedAt()).isZero();
            long first = story.state().instant();
            story.client.execute(new FollowCommand.CatchUp());
            story.build(Layout.HASH, "id");
            settle(story);
            assertThat(loggedDeletes(story)).isEqualTo(1);
            upsert(story, writer);
            story.cleanAll();
            story.await("the comparison", () -> story.state().following().comparedAt() > first);

            assertThat(afterTheUpgrade(story.state()).comparedAt()).isPositive();
        });
    }

    @Test
    void aFileThatCannotBeComparedHoldsUpOnlyItsOwnRows() {
        tellOfInheritedDeletes((story, _) -> {
            story.cluster.faults().hide(story.state().file(0).source().location(), Duration.ofMinutes(5));
            forgetComparison(story);

            assertThat(countOf(story, "p" + ROWS_PER_FILE * 2, null)).isEqualTo("1");
            assertThat(countOf(story, "p" + (ROWS_PER_FILE + 1), null))
                    .as("a file with a vector that can be compared")
                    .isEqualTo("1");
            assertThat(countOf(story, "p1", null)).contains("may have lost deletes");

            story.client.process().sleep(Duration.ofMinutes(6));
            assertThat(countOf(story, "p1", null)).isEqualTo("1");
        });
    }

    @Test
    void aSnapshotThatTheSourceHasExpiredHoldsUpOnlyTheFilesThatMayLackDeletes() {
        tellOfInheritedDeletes((story, writer) -> {
            long earlier = story.state().instant();
            upsert(story, writer);
            story.cluster.source().expireAllBut(1);
            // The sequencer's own comparison, which would expire that instant, fails meanwhile.
            story.cluster.faults().hide(story.state().file(FILES - 1).source().location(), Duration.ofMinutes(5));
            forgetComparison(story);

            assertThat(countOf(story, "p0", earlier)).isEqualTo("1");
            assertThat(countOf(story, "p" + ROWS_PER_FILE * 2, earlier)).isEqualTo("1");
            assertThat(countOf(story, "p1", earlier)).contains("may have lost deletes");
            story.client.process().sleep(Duration.ofMinutes(6));
        });
    }

    /** The first two files have vectors, and a count by the sorted index reads no file. */
    private void tellOfInheritedDeletes(BiConsumer<Story, SourceWriter> script) {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            story.client.execute(
                    new CreateIndex(new IndexPlanned("sorted", "sorted", List.of("id"), Layout.SORTED, 0)));
            writer.deleteEverywhere(List.of("p" + ROWS_PER_FILE));
            upsert(story, writer);
            story.awaitIndexes();
            story.cleanAll();
            assertThat(story.state().retainedFiles(FileTrait.WITH_VECTOR)).hasSize(2);
            upsert(story, writer);
            story.awaitIndexes();
            script.accept(story, writer);
        });
    }

    /** As a request does it. Gives the message of a refusal. */
    private static String countOf(Story story, String id, Long at) {
        return story.client.ask("count", (server, _) -> {
            try {
                server.source(Cluster.TABLE).catchUp();
                Count count = server.reader(Cluster.TABLE)
                        .count(
                                "sorted",
                                _ -> Condition.equalTo(id),
                                at == null ? ReadOptions.LATEST : ReadOptions.LATEST.withAt(at));
                var unused = server.source(Cluster.TABLE).history().snapshotAt(count.instant());
                return Long.toString(count.count());
            } catch (TidemarkException refusal) {
                return refusal.getMessage();
            }
        });
    }

    private static void forgetComparison(Story story) {
        throughTheSequencer(story);
        story.client.execute(new ForgetComparison());
    }

    /** A test's own command cannot be sent on to another server. */
    private static void throughTheSequencer(Story story) {
        story.cluster.servers().stream()
                .filter(server -> story.state().leader().url().contains(server.name()))
                .forEach(story.client::through);
    }

    /** As the upgrade does. */
    private record ForgetComparison() implements Command {
        @Override
        public long run(Leadership leader) {
            leader.term().record(new SourceCompared(0));
            return leader.term().state().instant();
        }
    }

    private static Following afterTheUpgrade(TableState state) {
        TableState earlier = StateMachine.apply(state, new LevelRaised(4), 0, null);
        return StateMachine.apply(earlier, new LevelRaised(5), 0, null).following();
    }

    @Test
    void aComparisonWithTheSourceReadsEachFileOnce() {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            IntStream.range(0, 8).forEach(_ -> upsert(story, writer));
            long followed = story.state().snapshots().lastKey();

            List<Call> reads = new ArrayList<>();
            // Folding has ended by then, and no comparison has begun.
            story.client.process().sleep(Duration.ofMinutes(3));
            String folder = locations(story).iterator().next().replaceFirst("[^/]*$", "");
            story.hold(call -> call.subject().startsWith(folder) && !reads.add(call));

            story.client.process().sleep(Duration.ofMinutes(13));

            assertThat(story.state().following().comparedAt()).isGreaterThan(followed);
            assertThat(story.state().snapshots().lastKey())
                    .as("nothing was mended")
                    .isEqualTo(followed);
            assertThat(reads).allMatch(call -> call.from().startsWith("worker"));
            assertThat(reads.stream()
                            .collect(Collectors.groupingBy(Call::subject, Collectors.counting()))
                            .entrySet())
                    .as("a look, the keys, and the footer, which a tiny cache may lose")
                    .hasSizeGreaterThan(FILES)
                    .allMatch(requests -> requests.getValue() <= 4);
        });
    }

    private void tell(BiConsumer<Story, SourceWriter> script) {
        tell(_ -> {}, script);
    }

    private void tellOfMissingDeletes(BiConsumer<Story, SourceWriter> script) {
        tell(newCluster(), this::upsertOneRow, new TakeInWithoutDeletes(), script);
    }

    /** As release 0.5.0 does, when it expects an index. */
    private record TakeInWithoutDeletes() implements Command {
        @Override
        public long run(Leadership leader) {
            NodeContext node = leader.term().node();
            SourceHead head = node.sources().look(ModelSource.NAME);
            SourceReader reader = node.sources().reader("", node.store(), node.scheduler(), node.cache());
            List<SnapshotsFollowed.Added> files = reader.parts(head.current().listing()).stream()
                    .flatMap(part -> reader.files(part, _ -> true).stream())
                    .filter(SourceFile::holdsRows)
                    .map(file -> new SnapshotsFollowed.Added(reader.inspect(file, head.schema()), file.provenance()))
                    .toList();
            leader.term().record(new FollowingBegun(ModelSource.NAME, ModelSource.UUID));
            leader.term()
                    .record(new SnapshotsFollowed(
                            List.of(new SnapshotsFollowed.Step(
                                    head.current(), head.log().getLast().sinceMillis(), files, List.of())),
                            null,
                            List.of(head.schema().column("id").id()),
                            null));
            return leader.term().state().instant();
        }
    }

    private void tell(Consumer<SourceWriter> beforeFollowing, BiConsumer<Story, SourceWriter> script) {
        tell(
                newCluster(),
                beforeFollowing,
                new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID),
                script);
    }

    private static Cluster newCluster() {
        return new Cluster(
                new World(1, null), Story.schema(List.of(), "id string", "leg long"), Retention.DEFAULT, SMALL_TASKS);
    }

    private void tell(
            Cluster cluster,
            Consumer<SourceWriter> beforeFollowing,
            Command begin,
            BiConsumer<Story, SourceWriter> script) {
        Story.tell(cluster, 2, story -> {
            SourceWriter writer = new SourceWriter(
                    story.cluster.source(),
                    story.cluster.world(),
                    () -> Stream.generate(() -> row("p" + nextId++, 1L))
                            .limit(rowsInAWrite)
                            .toList());
            story.cluster.oracle().follow(story.cluster.source());
            IntStream.range(0, FILES).forEach(_ -> writer.appendForNow());
            beforeFollowing.accept(writer);
            if (begin instanceof TakeInWithoutDeletes) {
                story.client.execute(new Settle(0, true));
                throughTheSequencer(story);
            }
            story.client.execute(begin);
            script.accept(story, writer);
        });
    }

    private void upsertOneRow(SourceWriter writer) {
        nextId = 0;
        rowsInAWrite = 1;
        writer.upsert();
    }

    private void upsert(Story story, SourceWriter writer) {
        upsertOneRow(writer);
        story.client.execute(new FollowCommand.CatchUp());
        story.await(
                "its entries", () -> story.state().index("id").coverage().debt().isEmpty());
        settle(story);
    }

    private static void settle(Story story) {
        story.client.execute(new Settle(story.state().instant(), true));
    }

    private static long loggedDeletes(Story story) {
        return story.state().tail().log().runs().values().stream()
                .mapToLong(DeleteLogRun::deletes)
                .sum();
    }

    private static List<Call> readsOfPresentFiles(Story story) {
        Set<String> present = locations(story);
        List<Call> reads = new ArrayList<>();
        story.hold(call -> present.contains(call.subject()) && !reads.add(call));
        return reads;
    }

    private static Set<String> locations(Story story) {
        return story.state()
                .retainedFiles()
                .map(file -> file.source().location())
                .collect(Collectors.toSet());
    }
}
