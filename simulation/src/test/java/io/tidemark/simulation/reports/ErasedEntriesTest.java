package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.ReportDamagedRun;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An imported file stays in place, and the index entries of its dead rows must go all the same. */
class ErasedEntriesTest {
    private static final int ROWS = 120;
    private static final int FILE_ROWS = 30;
    private static final Duration PERIOD = Duration.ofSeconds(500);
    private static final Retention KEEPING_IMPORTS = new Retention(10, 120, PERIOD.toSeconds(), true);

    /** With 16 rows a task the run is large, and with 1 no single rewrite takes all the dead rows. */
    @ParameterizedTest
    @ValueSource(ints = {1, 16, 1 << 20})
    void theyGoWithinThePeriodAndAgainForLaterDeletes(int taskRows) {
        withImport(KEEPING_IMPORTS, taskRows, story -> {
            story.delete(IntStream.range(0, ROWS / 4).mapToObj(id -> 4 * id).toArray());
            story.client.process().sleep(PERIOD);
            assertThat(entries(story)).isEqualTo(ROWS - ROWS / 4);

            story.delete(1);
            story.client.process().sleep(PERIOD);

            assertThat(entries(story)).isEqualTo(ROWS - ROWS / 4 - 1);
            assertThat(story.state().retainedFiles()).allMatch(DataFile::imported);
            assertThat(story.equalTo("tag", "tag 2")).containsExactly(2);
        });
    }

    @Test
    void aRunIsNotRewrittenForEachDelete() {
        withImport(KEEPING_IMPORTS, 16, story -> {
            long before = story.state().index("tag").coverage().nextRunId();
            for (int id = 0; id < 20; id++) {
                story.delete(6 * id);
                story.client.process().sleep(PERIOD.dividedBy(10));
            }

            assertThat(story.state().index("tag").coverage().nextRunId() - before)
                    .isBetween(2L, 4L);
        });
    }

    @Test
    void theyStayWhileARetainedInstantHasTheirRows() {
        withImport(new Retention(3600, 120, PERIOD.toSeconds(), true), 16, story -> {
            long before = story.delete(0) - 1;
            story.client.process().sleep(PERIOD);

            assertThat(story.equalToAt(before, "tag", "tag 0")).containsExactly(0);
        });
    }

    @Test
    void aRunMayLoseEveryEntry() {
        withImport(KEEPING_IMPORTS, 1 << 20, story -> {
            story.plan(Layout.HASH, "id");
            story.awaitIndexes();
            story.delete(IntStream.range(0, ROWS).boxed().toArray());
            story.client.process().sleep(PERIOD);
            assertThat(entries(story)).isZero();

            story.write(row(1, "again"));
            story.client.process().sleep(PERIOD);

            assertThat(story.equalTo("tag", "tag 1")).isEmpty();
            assertThat(story.equalTo("id", 1)).containsExactly(1);
        });
    }

    @Test
    void theRepairOfARunDoesNotBringThemBack() {
        withImport(KEEPING_IMPORTS, 16, story -> {
            story.delete(0, 50, 100);
            story.client.process().sleep(PERIOD);
            List<String> shards = shards(story).stream()
                    .map(shard -> shard.slice().location())
                    .toList();
            shards.forEach(story.cluster.oracle()::sabotage);

            story.client.execute(new ReportDamagedRun(story.state().index("tag").id(), shards.getFirst()));
            story.await(
                    "the repair",
                    () -> shards(story).stream()
                            .allMatch(
                                    shard -> story.cluster.stores(shard.slice().location())));

            assertThat(entries(story)).isEqualTo(ROWS - 3);
        });
    }

    /** A small run is not repaired. Its files become debt, and get all their entries. */
    @Test
    void thoseThatAnIndexGetsAnewGoAgain() {
        withImport(KEEPING_IMPORTS, 1 << 20, story -> {
            story.delete(0, 50, 100);
            story.client.process().sleep(PERIOD);
            String shard = shards(story).getFirst().slice().location();
            story.cluster.oracle().sabotage(shard);

            story.client.execute(new ReportDamagedRun(story.state().index("tag").id(), shard));
            story.client.process().sleep(PERIOD);

            assertThat(entries(story)).isEqualTo(ROWS - 3);
            story.client.verify("tag");
        });
    }

    private static void withImport(Retention retention, int taskRows, Consumer<Story> script) {
        Settings settings = Settings.DEFAULT.with(Map.of("task_rows", "" + taskRows, "upkeep_millis", "20000"));
        Story.tell(1, Story.TAGGED, retention, settings, story -> {
            story.client.commit(story.client.newRequest(
                    IntStream.range(0, ROWS / FILE_ROWS)
                            .mapToObj(file -> story.client.writeFile(
                                    Story.TAGGED,
                                    IntStream.range(file * FILE_ROWS, (file + 1) * FILE_ROWS)
                                            .mapToObj(id -> row(id, "tag " + id))
                                            .toList()))
                            .toList(),
                    false));
            story.build(Layout.SORTED, "tag");
            script.accept(story);
        });
    }

    private static List<Shard> shards(Story story) {
        return story.state().index("tag").coverage().runs().values().stream()
                .flatMap(stored -> stored.run().shards().stream())
                .toList();
    }

    private static long entries(Story story) {
        return shards(story).stream().mapToLong(Shard::entries).sum();
    }
}
