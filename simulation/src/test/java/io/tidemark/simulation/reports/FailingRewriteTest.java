package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Settings;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.format.run.Layout;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** On a full store a run cannot be rewritten until cleanup has made room. */
class FailingRewriteTest {
    private static final int FILE_ROWS = 30;
    private static final Duration PERIOD = Duration.ofSeconds(100);

    @Test
    void expiredFilesAreDeletedWhileTheRewriteOfTheirRunFails() {
        Settings settings = Settings.DEFAULT.with(Map.of("file_rows", "" + FILE_ROWS, "upkeep_millis", "86400000"));
        Story.tell(1, Story.TAGGED, new Retention(10, 120, PERIOD.toSeconds()), settings, story -> {
            String first = story.fileOf(writeAFile(story, 0));
            writeAFile(story, FILE_ROWS);
            story.build(Layout.SORTED, "tag");
            story.client.process().sleep(PERIOD);
            story.delete(0);
            story.compact();
            story.cluster
                    .faults()
                    .refuse(
                            Story.workerStores(".run"),
                            call -> ErrorCode.UNAVAILABLE.error(
                                    "Cannot write " + call.subject() + ": No space left on device"),
                            PERIOD.multipliedBy(5));

            story.client.process().sleep(PERIOD.multipliedBy(4));

            assertThat(RunUpkeep.hasExpiredEntries(story.state(), story.state().index("tag")))
                    .isTrue();
            assertThat(story.cluster.stores(first)).isFalse();
        });
    }

    private static long writeAFile(Story story, int from) {
        return story.write(IntStream.range(from, from + FILE_ROWS)
                .mapToObj(id -> row(id, "tag"))
                .toArray(Object[][]::new));
    }
}
