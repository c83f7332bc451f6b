package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.format.run.Layout;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The servers' clocks are a year ahead for a while, and are then put right. */
class ErasureAfterAFastClockTest {
    private static final Duration PERIOD = Duration.ofSeconds(1000);
    private static final Duration RETENTION = Duration.ofSeconds(120);

    @Test
    void aFileThatItReplacedLastOfAllIsKeptForItsRetentionAndThenDeleted() {
        tell(Map.of(), story -> {
            String file = story.state()
                    .retainedFiles()
                    .findFirst()
                    .orElseThrow()
                    .source()
                    .location();
            story.delete(1);
            story.compact();
            setClocks(story, Duration.ZERO);
            story.client.process().sleep(RETENTION.dividedBy(2));
            story.client.execute(new Clean(null, false));
            putClocksRightAndWait(story);

            assertThat(story.cluster.stores(file)).isFalse();
        });
    }

    @Test
    void aPurgeExpiresWhatItStamped() {
        tell(Map.of(), story -> {
            story.delete(1);
            story.compact();
            setClocks(story, Duration.ZERO);
            story.cleanAll();

            assertThat(story.state().retains(0)).isFalse();
        });
    }

    @Test
    void aDeleteThatItLoggedIsFoldedAndErased() {
        // With tasks this small, no log is short enough to be folded for that alone.
        tell(Map.of("task_rows", "1000"), story -> {
            story.delete(1);
            story.await("its settling", () -> !story.state().tail().log().runs().isEmpty());
            putClocksRightAndWait(story);

            assertThat(story.state().retains(0)).isFalse();
        });
    }

    @Test
    void aRunThatItStampedLosesTheEntriesOfAnExpiredFile() {
        tell(Map.of(), story -> {
            story.write(rows(1000, 3000));
            story.build(Layout.SORTED, "tag");
            story.delete(1);
            story.compact();
            putClocksRightAndWait(story);

            assertThat(story.state().retains(0)).isFalse();
            assertThat(RunUpkeep.hasExpiredEntries(story.state(), story.state().index("tag")))
                    .isFalse();
        });
    }

    @Test
    void aTableThatItLeftToRestIsWokenAndErased() {
        tell(Map.of("open_tables", "1"), story -> {
            story.delete(1);
            story.client.execute(new Compact(false));
            story.await("its rest", () -> story.state().leader().resting());
            assertThat(story.state().files().live().rows()).isEqualTo(1000);
            putClocksRightAndWait(story);

            assertThat(story.state().retains(0)).isFalse();
        });
    }

    private static void putClocksRightAndWait(Story story) {
        assertThat(story.state().retains(0)).isTrue();
        setClocks(story, Duration.ZERO);
        story.client.process().sleep(PERIOD);
    }

    private static void setClocks(Story story, Duration error) {
        story.cluster.servers().forEach(server -> server.setClockError(error));
    }

    private static Object[][] rows(int from, int to) {
        return IntStream.range(from, to).mapToObj(id -> row(id, "tag")).toArray(Object[][]::new);
    }

    private static void tell(Map<String, String> settings, Consumer<Story> script) {
        Story.tell(
                1,
                Story.TAGGED,
                new Retention(RETENTION.toSeconds(), RETENTION.toSeconds(), PERIOD.toSeconds()),
                Settings.DEFAULT.with(Map.of("file_rows", "1")).with(settings),
                story -> {
                    setClocks(story, Duration.ofDays(365));
                    story.write(rows(0, 1000));
                    script.accept(story);
                });
    }
}
