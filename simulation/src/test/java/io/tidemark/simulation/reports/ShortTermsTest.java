package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Erasure goes on although no sequencer lasts until its first round of cleanup. */
class ShortTermsTest {
    private static final Duration LIFE = Duration.ofSeconds(40);
    private static final long PERIOD_SECONDS = 300;

    @Test
    void instantsExpireThoughEveryServerIsSoonKilled() {
        tell(story -> {
            story.write(row(1, "a"));
            long replacing = story.write(row(1, "b"));
            story.client.process().sleep(Duration.ofSeconds(2));
            story.write(row(2, "c"));

            passLives(story, 3 * PERIOD_SECONDS);

            assertThat(story.state().horizon()).isGreaterThanOrEqualTo(replacing);
        });
    }

    @Test
    void aClientsUncommittedFileGoesAfterItsPeriodAndNotBefore() {
        tell(story -> {
            story.write(row(1, "a"));
            String file = story.state().paths().incoming() + "data/uncommitted.parquet";
            story.client.store().put(file, new byte[1]);
            story.cluster.servers().forEach(server -> server.setClockError(Duration.ofDays(2)));

            passLives(story, PERIOD_SECONDS - LIFE.toSeconds());
            assertThat(story.cluster.stores(file)).isTrue();

            passLives(story, 3 * PERIOD_SECONDS);
            assertThat(story.cluster.stores(file)).isFalse();
        });
    }

    @Test
    void theLogIsTrimmed() {
        tell(story -> {
            story.write(row(1, "a"));
            String firstSlot = story
                    .client
                    .store()
                    .list(TableLog.folderOf(story.state().id()) + "terms/", 9)
                    .stream()
                    .map(ObjectInfo::location)
                    .filter(name -> name.contains("-slot-"))
                    .findFirst()
                    .orElseThrow();

            passLives(story, 2 * PERIOD_SECONDS);

            assertThat(story.cluster.stores(firstSlot)).isFalse();
        });
    }

    @Test
    void aRunLosesTheEntriesOfAnExpiredFile() {
        Retention retention = new Retention(600, PERIOD_SECONDS, PERIOD_SECONDS);
        Settings settings = Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000"));
        Story.tell(1, Story.TAGGED, retention, settings, story -> {
            story.write(row(1, "erased"));
            story.write(IntStream.range(2, 50).mapToObj(id -> row(id, "kept")).toArray(Object[][]::new));
            story.build(Layout.SORTED, "tag");
            Set<Long> runs =
                    Set.copyOf(story.state().index("tag").coverage().runs().keySet());
            story.delete(1);
            story.compact();

            passLives(story, 8 * PERIOD_SECONDS);

            assertThat(RunUpkeep.hasExpiredEntries(story.state(), story.state().index("tag")))
                    .isFalse();
            assertThat(story.state().index("tag").coverage().runs().keySet()).doesNotContainAnyElementsOf(runs);
        });
    }

    private static void passLives(Story story, long seconds) {
        for (long life = 0; life < seconds / LIFE.toSeconds(); life++) {
            story.cluster.servers().forEach(Machine::crash);
            story.cluster.servers().forEach(Machine::restart);
            story.client.process().sleep(LIFE);
        }
    }

    private static void tell(Consumer<Story> script) {
        Story.tell(
                1,
                Story.TAGGED,
                new Retention(PERIOD_SECONDS, PERIOD_SECONDS, PERIOD_SECONDS),
                Settings.DEFAULT,
                script);
    }
}
