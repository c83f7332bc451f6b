package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.ReportDamagedRun;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.timeline.state.Merge;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.StoredRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a low {@code task_rows}, a few hundred rows make a run of many shards. */
class LargeRunTest {
    private static final int ROWS = 300;
    private static final Settings SETTINGS = Settings.DEFAULT.with(Map.of(
            "task_rows",
            "16",
            "file_rows",
            "50",
            "settle_millis",
            "100",
            "upkeep_millis",
            "86400000",
            "clean_millis",
            "86400000"));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lostShardsAreRepairedInOnePassWhileOtherKeysAreFound(long seed) {
        Story.tell(seed, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            fill(story);
            Run before = onlyRun(story).run();
            List<String> lost = Stream.of(1, 3)
                    .map(shard -> before.shards().get(shard).slice().location())
                    .toList();
            lost.forEach(story.cluster.oracle()::sabotage);
            restartAll(story);
            Hold repairing = story.hold(Story.workerStores(".run"));

            story.client.execute(new ReportDamagedRun(story.state().index("id").id(), lost.getFirst()));
            story.reach(repairing);

            assertThat(onlyRun(story).damaged()).containsExactlyElementsOf(lost);
            assertThat(story.state().index("id").coverage().debt()).isEmpty();
            int found = 0;
            for (int id = 0; id < ROWS; id += 5) {
                if (isOutside(before, lost, id)) {
                    assertThat(story.equalTo("id", id)).containsExactly(id);
                    found++;
                }
            }
            assertThat(found).isGreaterThan(ROWS / 10);
            repairing.release();
            story.await("the repair", () -> onlyRun(story).damaged().isEmpty());
            assertThat(locations(onlyRun(story).run()))
                    .doesNotContainAnyElementsOf(lost)
                    .containsAll(locations(before).subList(5, before.shards().size()));
            IntStream.range(0, ROWS)
                    .forEach(id -> assertThat(story.equalTo("id", id)).containsExactly(id));
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void settlingFindsALostShardAndGoesOnOnceItIsRepaired(long seed) {
        Story.tell(seed, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            fill(story);
            story.cluster.oracle().sabotage(locations(onlyRun(story).run()).get(2));
            restartAll(story);

            story.write(rows(0, ROWS));

            story.await("settling", () -> !story.state().tail().unsettledBy(Long.MAX_VALUE));
            assertThat(story.cluster.world().reached())
                    .contains(RarePath.RUN_REPAIRED)
                    .doesNotContain(RarePath.RUN_DISCARDED);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aMergeKeepsItsRangesThroughATakeoverAndACleanup(long seed) {
        Story.tell(seed, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            fill(story);
            // So many that a purge rewrites the whole run.
            story.write(rows(0, ROWS / 3));
            story.compact();
            AtomicInteger shards = new AtomicInteger();
            Hold late = story.hold(Story.workerStores(".run")
                    .and(_ -> merges(story).findAny().isPresent() && shards.incrementAndGet() > 5));
            story.meanwhile(client -> client.execute(new Clean(0L, true)));
            story.reach(late);
            // Time for the other ranges to be recorded, but not for a second copy of the one that is held.
            story.client.process().sleep(Duration.ofMillis(1500));
            Merge begun = merges(story).findFirst().orElseThrow();
            assertThat(begun.ranges()).hasSizeGreaterThan(3);

            story.cluster.sequencer().crash();
            late.release();
            story.await("a cleanup", () -> Client.succeeds(story::cleanAll));

            assertThat(merges(story)).isEmpty();
            assertThat(story.cluster.world().reached()).contains(RarePath.MERGE_RESUMED);
            assertThat(runs(story).flatMap(stored -> locations(stored.run()).stream()))
                    .containsAll(begun.shards().stream()
                            .map(shard -> shard.slice().location())
                            .toList());
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWorkerListsALongFolderForCleanup(long seed) {
        Story.tell(seed, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            fill(story);
            story.cleanAll();
            story.write(rows(0, 20));
            story.compact();
            assertThat(story.cluster.oracle().garbage()).isNotEmpty();
            String work = story.state().paths().work();
            List<String> listers = new ArrayList<>();
            story.hold(
                    call -> call.verb() == Call.Verb.LIST && call.subject().equals(work) && !listers.add(call.from()));

            story.cleanAll();

            assertThat(listers).isNotEmpty().allMatch(name -> name.startsWith("worker"));
            assertThat(story.cluster.oracle().garbage()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRepairDropsARunWhoseFilesHaveAllExpired(long seed) {
        Story.tell(seed, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            fill(story);
            StoredRun before = onlyRun(story);
            story.delete(IntStream.range(0, ROWS).boxed().toArray());
            story.compact();
            List<Machine> workers = story.cluster.machines().stream()
                    .filter(machine -> machine.name().startsWith("worker"))
                    .toList();
            workers.forEach(Machine::crash);
            story.client.process().sleep(Duration.ofSeconds(10));
            List<String> lost = locations(before.run());
            lost.forEach(story.cluster.oracle()::sabotage);

            story.client.execute(new ReportDamagedRun(story.state().index("id").id(), lost.getFirst()));
            story.meanwhile(client -> Client.succeeds(() -> client.execute(new Clean(0L, false))));
            story.await("expiry", () -> story.state().files().stored().files() == 0);
            assertThat(onlyRun(story).damaged()).isNotEmpty();
            workers.forEach(Machine::restart);
            story.await("the repair", () -> runs(story).noneMatch(stored -> stored.id() == before.id()));

            assertThat(runs(story)).isEmpty();
            assertThat(story.cluster.world().reached()).doesNotContain(RarePath.RUN_REPAIRED);
            assertThat(story.state().index("id").coverage().debt()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void settlingGoesOnWhileALostFileHoldsUpTheRepairOfAShard(long seed) {
        Story.tell(seed, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            fill(story);
            story.cluster.oracle().sabotage(locations(onlyRun(story).run()).get(2));
            story.cluster
                    .oracle()
                    .sabotage(story.state()
                            .retainedFiles()
                            .findFirst()
                            .orElseThrow()
                            .source()
                            .location());
            restartAll(story);

            story.write(rows(0, ROWS));

            story.await("settling", () -> !story.state().tail().unsettledBy(Long.MAX_VALUE));
            assertThat(story.state().tail().log().behind()).hasSize(1);
        });
    }

    private static void fill(Story story) {
        for (int from = 0; from < ROWS; from += 50) {
            story.write(rows(from, from + 50));
        }
        story.compact();
        story.cleanAll();
        story.build(Layout.HASH, "id");
        story.await("the count", () -> story.state().index("id").duplicateKeys() != null);
        assertThat(onlyRun(story).run().shards()).hasSizeGreaterThan(6);
    }

    /** Caches would hide the loss. */
    private static void restartAll(Story story) {
        story.cluster.machines().forEach(Machine::crash);
        story.cluster.machines().forEach(Machine::restart);
    }

    private static boolean isOutside(Run run, List<String> lost, int id) {
        long hash = KeyHash.of(new KeyEncoder(Story.TAGGED.keyColumns()).encode(row(id)));
        return HashProbe.shardsIn(run, new HashRange(hash, hash + 1)).stream()
                .noneMatch(shard -> lost.contains(shard.slice().location()));
    }

    private static Object[][] rows(int from, int to) {
        return IntStream.range(from, to).mapToObj(id -> row(id, "tag")).toArray(Object[][]::new);
    }

    private static Stream<StoredRun> runs(Story story) {
        return story.state().index("id").coverage().runs().values().stream();
    }

    private static StoredRun onlyRun(Story story) {
        assertThat(runs(story)).hasSize(1);
        return runs(story).findFirst().orElseThrow();
    }

    private static Stream<Merge> merges(Story story) {
        return story.state().index("id").coverage().merges().values().stream();
    }

    private static List<String> locations(Run run) {
        return run.shards().stream().map(shard -> shard.slice().location()).toList();
    }
}
