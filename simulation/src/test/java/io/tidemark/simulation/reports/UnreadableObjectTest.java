package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.cluster.Oddity;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.world.Call;
import io.tidemark.timeline.state.Retention;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The store fails on some objects with the same errors as in an outage. */
class UnreadableObjectTest {
    private static final Duration FOR_GOOD = Duration.ofDays(1);
    private static final Settings SETTINGS =
            Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000", "clean_millis", "86400000"));

    @Test
    void upkeepPassesOverARottenFileWhichCanBeGivenUp() {
        withImports(story -> {
            String rotten = firstFile(story);
            breakReads(story, rotten::equals, FOR_GOOD);
            story.write(row(1, "again"));
            story.write(row(3, "new"));

            assertThatThrownBy(() -> insist(story, story::compact)).hasMessageContainingAll(rotten, "--give-up");
            assertThat(story.state().tail().unsettledBy(Long.MAX_VALUE)).isFalse();

            story.cluster.oracle().allowRetention(0);
            story.meanwhile(client -> client.execute(giveUp(rotten)));
            story.await("the give-up", () -> !story.state().retains(0));
            story.compact();
            assertThat(story.state().tail().commits()).isEmpty();
        });
    }

    @Test
    void aPlainRepairNamesARottenFileButNotOneThatIsTooLarge() {
        withImports(story -> {
            String file = firstFile(story);
            Runnable repair = () -> story.client.execute(new Repair(List.of(), false, false));
            story.cluster
                    .faults()
                    .refuse(
                            Story.workerReads(file),
                            _ -> new NoRoomException(
                                    ErrorCode.TOO_LARGE,
                                    "Cannot hold the decoded pages of " + file + ": no room",
                                    file),
                            Duration.ofMinutes(2));
            repair.run();
            story.client.process().sleep(Duration.ofMinutes(2));

            breakReads(story, file::equals, FOR_GOOD);

            assertThatThrownBy(() -> insist(story, repair)).hasMessageContainingAll(file, "--give-up");
        });
    }

    @Test
    void upkeepPassesOverAFileThatIsTooLargeForTheHeap() {
        withImports(story -> {
            String large = firstFile(story);
            story.cluster
                    .faults()
                    .refuse(
                            reads(large::equals),
                            _ -> new NoRoomException(
                                    ErrorCode.TOO_LARGE,
                                    "Cannot hold the decoded pages of " + large + ": no room",
                                    large),
                            FOR_GOOD);
            story.write(row(1, "again"));

            assertThatThrownBy(story::compact).hasMessageContaining(large);
            assertThat(story.state().tail().unsettledBy(Long.MAX_VALUE)).isFalse();
        });
    }

    @Test
    void aFileThatStaysLostDoesNotHaveItsMissedKeysReadAgainAndAgain() {
        Settings eager = SETTINGS.with(Map.of("upkeep_millis", "30000"));
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, eager, story -> {
            importFiles(story, story.client.writeFile(Story.TAGGED, List.<Object[]>of(row(1, "a"))));
            story.cluster.oracle().sabotage(firstFile(story));
            long missed = story.write(row(1, "again"));
            story.await("settling", () -> !story.state().tail().log().behind().isEmpty());
            story.client.process().sleep(Duration.ofMinutes(2));
            String keys = story.state()
                    .tail()
                    .keysBetween(missed - 1, missed)
                    .getFirst()
                    .keys()
                    .slice()
                    .location();

            int[] reads = {0};
            story.hold(Story.workerReads(keys).and(_ -> ++reads[0] < 0));
            story.client.process().sleep(Duration.ofMinutes(5));

            assertThat(reads[0]).isZero();
        });
    }

    @Test
    void aCountDoesNotTakeAFileThatSettlingLeftBehindForSettled() {
        Settings probing =
                SETTINGS.with(Map.of("spread_pages", "1", "settle_rows_per_key", "1", "settle_millis", "86400000"));
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, probing, story -> {
            story.write(IntStream.range(100, 200).mapToObj(id -> row(id, "a")).toArray(Object[][]::new));
            story.build(Layout.SORTED, "tag");
            story.build(Layout.HASH, "id");
            Cargo late = story.client.writeFile(
                    Story.TAGGED,
                    IntStream.range(0, 50).mapToObj(id -> row(id, "a")).toList());
            story.cluster
                    .faults()
                    .refuse(
                            Story.workerReads(late.name()),
                            _ -> new NoRoomException(ErrorCode.TOO_LARGE, "No room for " + late.name(), late.name()),
                            FOR_GOOD);
            story.client.execute(new Settle(story.commit(late), true));
            story.client.execute(new Settle(story.delete(1, 100), true));
            assertThat(story.state().tail().log().behind()).isNotEmpty();
            story.cluster.faults().heal();
            story.awaitIndexes();
            // Of the other file, or all the keys of this one would be read anyway.
            story.delete(101);

            Count count = story.client.count(
                    Question.of(Story.TAGGED, story.state().index("tag"), Condition.equalTo("a")), ReadOptions.LATEST);

            assertThat(count.count()).isEqualTo(147);
            assertThat(count.explain()).anyMatch(line -> line.startsWith("Workers probe"));
        });
    }

    @Test
    void aBrokenPageThatStopsAFilesCompactionDoesNotStopItsSettling() {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, SETTINGS.with(Map.of("task_rows", "8")), story -> {
            byte[] noise = new byte[300_000];
            new Random(1).nextBytes(noise);
            String tag = Base64.getEncoder().encodeToString(noise);
            String broken = story.fileOf(story.write(row(1, "a"), row(2, tag), row(3, "c")));
            story.cluster.faults().spoil(broken, noise.length / 2, FOR_GOOD);
            story.delete(1);
            assertThatThrownBy(story::compact).hasMessageContainingAll(broken, "'tag'");

            story.delete(3);
            story.await("settling", () -> !story.state().tail().unsettledBy(Long.MAX_VALUE));

            assertThat(story.state().tail().log().behind()).isEmpty();
            story.cluster.faults().heal();
        });
    }

    @Test
    void aRottenRunThatOnlyLookupsReadIsRebuilt() {
        withImports(story -> {
            story.build(Layout.SORTED, "tag");
            story.write(row(3, "c"));
            String run = firstRun(story);
            breakReads(story, run::equals, FOR_GOOD);
            restartAll(story);

            story.await(
                    "a lookup",
                    () -> Client.succeeds(() -> story.read("tag", Condition.equalTo("a"), ReadOptions.LATEST)));

            story.awaitIndexes();
            assertThat(firstRun(story)).isNotEqualTo(run);
            assertThat(story.equalTo("tag", "a")).containsExactly(1);
        });
    }

    @Test
    void anOutageDiscardsNoRun() {
        withImports(story -> {
            story.build(Layout.HASH, "id");
            String run = firstRun(story);
            story.write(row(1, "again"));
            restartAll(story);
            breakReads(story, location -> location.startsWith("tables/"), Duration.ofMinutes(3));

            for (int i = 0; i < 20; i++) {
                Client.succeeds(() -> story.equalTo("id", 2));
                story.client.process().sleep(Duration.ofSeconds(10));
            }

            assertThat(firstRun(story)).isEqualTo(run);
        });
    }

    @Test
    void noFileIsGivenUpInAnOutageOrABriefDenial() {
        withImports(story -> {
            String file = firstFile(story);
            breakReads(story, location -> location.startsWith("s3://lake/"), Duration.ofMinutes(2));
            assertThatThrownBy(() -> story.client.execute(giveUp(file))).hasMessageContaining("may pass");
            story.client.process().sleep(Duration.ofMinutes(2));

            deny(story, file, Duration.ofSeconds(40));
            story.meanwhile(client -> client.execute(giveUp(file)));
            story.client.process().sleep(Duration.ofMinutes(3));

            assertThat(story.state().retains(0)).isTrue();
        });
    }

    @Test
    void aLoneWorkerCannotHaveASoundFileGivenUp() {
        withImports(story -> {
            story.cluster.machines().stream()
                    .filter(machine -> machine.name().startsWith("worker"))
                    .forEach(Machine::crash);
            story.cluster.addWorker(Oddity.STALE_MOUNT, 1);
            story.client.process().sleep(Duration.ofSeconds(10));

            assertThatThrownBy(() -> story.client.execute(giveUp(firstFile(story))))
                    .hasMessageContaining("it can be read");
        });
    }

    @Test
    void aBuildOutlastsABriefDenial() {
        withImports(story -> {
            deny(story, firstFile(story), Duration.ofSeconds(40));

            story.build(Layout.SORTED, "tag");

            assertThat(story.equalTo("tag", "a")).containsExactly(1);
        });
    }

    @Test
    void aBuildOutlastsABriefDenialOfTheClustersOwnStoreToItsWorkers() {
        withImports(story -> {
            story.cluster
                    .faults()
                    .refuse(
                            Story.workerStores(".run"),
                            call -> new StoreFault(
                                    StoreFault.Kind.DENIED, null, "Cannot write " + call.subject(), new IOException()),
                            Duration.ofSeconds(45));

            story.build(Layout.SORTED, "tag");

            assertThat(story.equalTo("tag", "a")).containsExactly(1);
        });
    }

    @Test
    void aFileThatIsThrottledForGoodIsPassedOverAndEndsItsBuild() {
        withImports(story -> {
            String file = firstFile(story);
            story.cluster
                    .faults()
                    .refuse(
                            reads(file::equals),
                            _ -> StoreFault.ofRead(StoreFault.Kind.THROTTLED, file, "slow down"),
                            FOR_GOOD);
            story.cluster.oracle().allowToMiss(file);
            story.plan(Layout.SORTED, "tag");
            story.write(row(1, "again"));

            story.client.process().sleep(Duration.ofMinutes(30));
            assertThat(story.state().index("tag").building()).isTrue();
            assertThatThrownBy(() -> insist(story, story::compact)).hasMessageContainingAll(file, "--give-up");
            assertThat(story.state().tail().unsettledBy(Long.MAX_VALUE)).isFalse();

            story.client.process().sleep(Duration.ofMinutes(40));
            assertThat(story.state().index("tag").reason()).contains(file);
            story.cluster.faults().heal();
        });
    }

    @Test
    void aBuildOutlastsTheThrottlingOfOneFile() {
        withImports(story -> {
            String file = firstFile(story);
            story.cluster
                    .faults()
                    .refuse(
                            reads(file::equals),
                            _ -> StoreFault.ofRead(StoreFault.Kind.THROTTLED, file, "slow down"),
                            Duration.ofMinutes(3));

            story.build(Layout.SORTED, "tag");

            assertThat(story.equalTo("tag", "a")).containsExactly(1);
        });
    }

    @Test
    void aPlainRepairExpiresNothingForAVectorThatMayComeBack() {
        repairWhileVectorsFail(Duration.ofMinutes(2));
    }

    @Test
    void aPlainRepairExpiresNothingIfItsLastLooksAtAVectorGetNoReply() {
        repairWhileVectorsFail(Duration.ofSeconds(5));
    }

    private static void repairWhileVectorsFail(Duration withAReply) {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, SETTINGS.with(Map.of("file_rows", "1")), story -> {
            importFiles(
                    story,
                    story.client.writeFile(
                            Story.TAGGED,
                            IntStream.range(1, 100).mapToObj(id -> row(id, "a")).toList()));
            story.write(row(1, "again"));
            story.compact();
            long horizon = story.state().horizon();
            Predicate<String> vectors = location -> location.contains(".vectors") || location.endsWith(".spare");
            breakReads(story, vectors, withAReply);
            story.cluster
                    .faults()
                    .refuse(reads(vectors), _ -> ErrorCode.UNAVAILABLE.error("No reply"), Duration.ofMinutes(2));

            assertThatThrownBy(() -> insist(story, () -> story.client.execute(new Repair(List.of(), false, false))))
                    .hasMessageContaining(".vectors");

            assertThat(story.state().horizon()).isEqualTo(horizon);
        });
    }

    @Test
    void aFileThatOnlyTheServerIsDeniedCannotBeGivenUp() {
        withImports(story -> {
            String file = firstFile(story);
            deny(story, file, reads(file::equals).and(Story.workerReads(file).negate()), FOR_GOOD);

            story.meanwhile(client -> client.execute(giveUp(file)));
            story.client.process().sleep(Duration.ofMinutes(3));

            assertThat(story.state().retains(0)).isTrue();
        });
    }

    @Test
    void aVectorThatOnlyTheServerIsDeniedCannotBeGivenUp() {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, SETTINGS.with(Map.of("file_rows", "1")), story -> {
            importFiles(
                    story,
                    story.client.writeFile(
                            Story.TAGGED,
                            IntStream.range(1, 100).mapToObj(id -> row(id, "a")).toList()));
            story.write(row(1, "again"));
            story.client.execute(new Compact(false));
            String vector = story.state().file(0).vector().slice().location();
            story.cluster.oracle().allowRetention(0);
            story.cluster
                    .faults()
                    .refuse(
                            reads(vector::equals).and(call -> !call.from().startsWith("worker")),
                            _ -> StoreFault.ofRead(StoreFault.Kind.DENIED, vector, "Access Denied"),
                            Duration.ofMinutes(5));

            story.meanwhile(client -> client.execute(giveUp(vector)));
            story.client.process().sleep(Duration.ofMinutes(6));

            assertThat(story.state().file(0).vector().slice().location()).isEqualTo(vector);
        });
    }

    @Test
    void aFileThatAllAreDeniedCanBeGivenUp() {
        withImports(story -> {
            String file = firstFile(story);
            story.write(row(1, "again"));
            deny(story, file, FOR_GOOD);
            story.cluster.oracle().allowRetention(0);

            story.meanwhile(client -> client.execute(giveUp(file)));

            story.await("the give-up", () -> !story.state().retains(0));
        });
    }

    @Test
    void aBuildFailsOnAFileThatStaysDeniedOrRotten() {
        for (boolean denied : List.of(true, false)) {
            withImports(story -> {
                String file = firstFile(story);
                story.cluster.oracle().allowToMiss(file);
                if (denied) {
                    deny(story, file, FOR_GOOD);
                } else {
                    breakReads(story, file::equals, FOR_GOOD);
                }

                story.plan(Layout.SORTED, "tag");

                story.await("the failure", () -> !story.state().index("tag").building());
                assertThat(story.state().index("tag").reason()).contains(file);
            });
        }
    }

    private static void withImports(Consumer<Story> script) {
        for (long seed : List.of(1L, 2L)) {
            Story.tell(seed, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
                importFiles(
                        story,
                        story.client.writeFile(Story.TAGGED, List.<Object[]>of(row(1, "a"))),
                        story.client.writeFile(Story.TAGGED, List.<Object[]>of(row(2, "b"))));
                script.accept(story);
            });
        }
    }

    private static void importFiles(Story story, Cargo... files) {
        story.client.commit(story.client.newRequest(List.of(files), false));
    }

    private static void breakReads(Story story, Predicate<String> locations, Duration duration) {
        story.cluster
                .faults()
                .refuse(
                        reads(locations),
                        call -> StoreFault.ofRead(StoreFault.Kind.FAILED, call.subject(), "the reply broke off"),
                        duration);
    }

    private static void deny(Story story, String file, Duration duration) {
        deny(story, file, reads(file::equals), duration);
    }

    private static void deny(Story story, String file, Predicate<Call> calls, Duration duration) {
        TidemarkException denial = StoreFault.ofRead(StoreFault.Kind.DENIED, file, "Access Denied");
        story.cluster
                .faults()
                .refuse(calls, _ -> new DamagedObjectException(file, "access to it is denied", denial), duration);
    }

    private static Predicate<Call> reads(Predicate<String> locations) {
        return call -> call.verb() == Call.Verb.READ && locations.test(call.subject());
    }

    private static void insist(Story story, Runnable request) {
        story.await("an answer", () -> Client.succeeds(request));
    }

    private static void restartAll(Story story) {
        story.cluster.machines().forEach(Machine::crash);
        story.cluster.machines().forEach(Machine::restart);
    }

    private static Repair giveUp(String file) {
        return new Repair(List.of(file), false, false);
    }

    private static String firstFile(Story story) {
        return story.state().retainedFiles().findFirst().orElseThrow().source().location();
    }

    private static String firstRun(Story story) {
        return story.state().indexes().values().stream()
                .flatMap(index -> index.coverage().runs().values().stream())
                .flatMap(stored -> stored.run().shards().stream())
                .findFirst()
                .orElseThrow()
                .slice()
                .location();
    }
}
