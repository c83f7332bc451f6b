package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lookups just after a source has added more than a server keeps in memory. */
class HeavyDebtTest {
    private static final int FILES = 8;

    private static final Duration LAG = Duration.ofSeconds(4);

    enum Arrival {
        COMMITS,
        TRANSACTION,
        OVERWRITE
    }

    private int nextId;
    private int rowsOfLaterFiles = 1000;
    private Arrival arrival = Arrival.COMMITS;

    @Test
    void aLookupWithALagReadsAnEarlierSnapshotUntilThatIsTooOld() {
        tell((story, release) -> {
            Count early = count(story, LAG);
            assertThat(early.count()).isEqualTo(200);
            assertThat(early.stats().filesScanned()).isOne();
            story.client.process().sleep(LAG);
            release.run();
            assertThat(count(story, LAG).count()).isEqualTo(nextId);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"TRANSACTION", "OVERWRITE"})
    void aLookupWithALagGoesBackToNoSnapshotInsideACommit(Arrival inOneCommit) {
        arrival = inOneCommit;
        tell((story, _) -> {
            Count early = count(story, LAG);
            assertThat(early.count()).isEqualTo(100);
            assertThat(early.stats().filesScanned()).isZero();
        });
    }

    @Test
    void timeThatOnlyTheWallClockHasCountedIsPartOfTheLag() {
        tell((story, _) -> {
            assertThat(count(story, LAG).count()).isEqualTo(200);
            story.cluster.servers().getFirst().process().stopClocksFor(LAG, Duration.ZERO);
            story.client.process().sleep(LAG.plusMillis(1));
            assertThat(count(story, LAG).count()).isEqualTo(nextId);
        });
    }

    @Test
    void aFreshLookupWaitsForTheWorkers() {
        tell((story, release) -> {
            story.client.process().after(Duration.ofSeconds(1), release);
            Count fresh = count(story, Duration.ZERO);
            assertThat(fresh.count()).isEqualTo(nextId);
            assertThat(fresh.stats().filesScanned()).isLessThanOrEqualTo(1);
        });
    }

    @Test
    void debtThatFitsMemoryHoldsNoLookupUp() {
        rowsOfLaterFiles = 100;
        tell((story, _) -> {
            long startNanos = story.client.process().nanoTime();
            assertThat(count(story, Duration.ZERO).count()).isEqualTo(nextId);
            assertThat(story.client.process().since(startNanos)).isLessThan(Duration.ofSeconds(4));
        });
    }

    @Test
    void onlyTheFirstLookupWaitsForWorkersThatDoNotGetOn() {
        tell((story, _) -> {
            assertThat(count(story, Duration.ZERO).stats().filesScanned()).isEqualTo(FILES);
            long startNanos = story.client.process().nanoTime();
            assertThat(count(story, Duration.ZERO).count()).isEqualTo(nextId);
            assertThat(story.client.process().since(startNanos)).isLessThan(Duration.ofSeconds(4));
        });
    }

    private void tell(BiConsumer<Story, Runnable> script) {
        Settings settings = Settings.DEFAULT.with(Map.of("small_run_rows", "25"));
        Story.tell(1, Story.schema(List.of(), "id string", "leg long"), Retention.DEFAULT, settings, story -> {
            SourceWriter writer = new SourceWriter(
                    story.cluster.source(),
                    story.cluster.world(),
                    () -> Stream.generate(() -> Story.row("p" + nextId++, 1L))
                            .limit(nextId < 200 ? 100 : rowsOfLaterFiles)
                            .toList());
            story.cluster.oracle().follow(story.cluster.source());
            writer.appendForNow();
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            story.build(Layout.SORTED, "id");
            story.client.through(story.cluster.servers().getFirst());
            count(story, Duration.ZERO);
            // A task that stalls is tried again.
            List<Hold> holds = Stream.generate(() -> story.hold(Story.workerStores(".run")))
                    .limit(32)
                    .toList();
            Runnable release = () -> holds.forEach(Hold::release);
            addFiles(story, writer);
            story.client.execute(new FollowCommand.CatchUp());
            // A read with a lag would not look for the records of that.
            story.client.table();
            script.accept(story, release);
            release.run();
        });
    }

    private void addFiles(Story story, SourceWriter writer) {
        if (arrival == Arrival.COMMITS) {
            writer.appendForNow();
            // Only a look tells this commit from the first snapshot of a transaction.
            story.client.ask("look", (server, _) -> {
                server.source(story.state().name()).catchUp();
                return true;
            });
            IntStream.range(1, FILES).forEach(_ -> writer.appendForNow());
            return;
        }
        story.cluster.source().atOnce(true, () -> {
            if (arrival == Arrival.OVERWRITE) {
                writer.removeAllFiles();
                nextId = 200;
            }
            IntStream.range(0, FILES).forEach(_ -> writer.appendForNow());
        });
    }

    private static Count count(Story story, Duration lag) {
        String table = story.state().name();
        return story.client.ask("count", (server, _) -> {
            server.source(table).catchUpWithin(lag);
            return server.reader(table)
                    .count("id", _ -> new Condition.Range(null, null), ReadOptions.LATEST.withMaxLag(lag));
        });
    }
}
