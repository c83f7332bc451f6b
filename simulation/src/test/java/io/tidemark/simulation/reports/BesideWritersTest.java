package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Settings;
import io.tidemark.engine.isolation.Writers;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.Layout;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BesideWritersTest {
    @Test
    void writersCountFromTheirSecondCommitUntilTheyHaveMissedAFew() {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, Settings.DEFAULT, story -> {
            story.write(row(1, "a"));
            assertThat(writers(story)).isEmpty();

            story.client.process().sleep(Duration.ofSeconds(30));
            story.write(row(2, "a"));
            story.client.process().sleep(Duration.ofSeconds(100));
            assertThat(writers(story)).containsExactly(new Writers(true, null));

            story.client.process().sleep(Duration.ofSeconds(30));
            assertThat(writers(story)).isEmpty();
        });
    }

    @Test
    void settlingThroughANewIndexWaitsForTheBuildThatRanBesideIt() {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, Settings.DEFAULT.with(Map.of("task_rows", "4")), story -> {
            IntStream.range(0, 8).forEach(id -> story.write(row(id, "a")));
            story.plan(Layout.SORTED, "tag");
            long tag = story.state().index("tag").id();
            AtomicBoolean mergesFail = new AtomicBoolean(true);
            story.cluster
                    .faults()
                    .refuse(
                            Story.workerStores(".run")
                                    .and(call -> mergesFail.get()
                                            && new TablePaths(story.state().id())
                                                            .pinOf(call.subject())
                                                            .orElse(0)
                                                    == tag
                                            && story.state()
                                                            .index(tag)
                                                            .backfill()
                                                            .rowsSorted()
                                                    == 8),
                            _ -> ErrorCode.UNAVAILABLE.error("Not now"),
                            Duration.ofHours(1));
            story.plan(Layout.HASH, "id");
            story.await("the key's index", () -> story.state().index("id").ready());
            long written = story.write(row(1, "b"));

            story.client.process().sleep(Duration.ofSeconds(6));
            assertThat(story.state().index(tag).building()).isTrue();
            assertThat(story.state().tail().unsettledBy(written)).isTrue();

            mergesFail.set(false);
            story.await("settling", () -> !story.state().tail().unsettledBy(written));
        });
    }

    private static List<Writers> writers(Story story) {
        return Writers.of(List.of(story.state()), story.client.process().nowMillis());
    }
}
