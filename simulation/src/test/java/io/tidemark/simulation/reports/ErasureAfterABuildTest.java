package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.LimitIndex;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureAfterABuildTest {
    private static final Duration PERIOD = Duration.ofSeconds(1000);
    private static final Duration ROUNDS = Duration.ofSeconds(100);
    private static final Duration SHORT_TERM = Duration.ofSeconds(40);
    private static final Settings SETTINGS =
            Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000", "file_rows", "1"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEntriesOfAFileThatExpiredDuringTheBuildGoWithinHalfAPeriodOfThat(boolean shortTerms) {
        Story.tell(1, Story.TAGGED, new Retention(120, 120, PERIOD.toSeconds()), SETTINGS, story -> {
            story.write(row(1, "erased"));
            story.write(IntStream.range(2, 1000).mapToObj(id -> row(id, "kept")).toArray(Object[][]::new));
            long index = story.client.plan("tag", List.of("tag"), Layout.SORTED, 1);
            story.await("the sort", () -> story.state().index("tag").backfill().rowsSorted() > 0);
            story.delete(1);
            story.compact();
            story.await("the expiry", () -> !story.state().retains(0));
            long expiredNanos = story.client.process().nanoTime();
            story.client.process().sleep(PERIOD.multipliedBy(2).dividedBy(5));
            story.client.execute(new LimitIndex(index, 0));
            story.awaitIndexes();
            assertThat(hasExpiredEntries(story)).isTrue();

            while (story.client
                            .process()
                            .since(expiredNanos)
                            .compareTo(PERIOD.dividedBy(2).plus(ROUNDS))
                    < 0) {
                if (shortTerms) {
                    story.cluster.servers().forEach(Machine::crash);
                    story.cluster.servers().forEach(Machine::restart);
                }
                story.client.process().sleep(SHORT_TERM);
            }

            assertThat(hasExpiredEntries(story)).isFalse();
        });
    }

    private static boolean hasExpiredEntries(Story story) {
        return RunUpkeep.hasExpiredEntries(story.state(), story.state().index("tag"));
    }
}
