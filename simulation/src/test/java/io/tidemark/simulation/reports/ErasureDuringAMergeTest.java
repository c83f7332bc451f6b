package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Oddity;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every large merge takes a fifth of the period of erasure, and a file expires just after one has begun. */
class ErasureDuringAMergeTest {
    private static final Duration PERIOD = Duration.ofSeconds(500);
    private static final Duration MERGE = PERIOD.dividedBy(5);
    private static final int FILE_ROWS = 30;
    private static final Settings SETTINGS = Settings.DEFAULT.with(
            Map.of("task_rows", "16", "file_rows", String.valueOf(FILE_ROWS), "upkeep_millis", "86400000"));

    @Test
    void theFileIsDeletedBeforeTheMergeEnds() {
        afterTheExpiry((story, file) -> {
            story.client.process().sleep(MERGE.dividedBy(3));

            assertThat(merging(story)).isTrue();
            assertThat(story.cluster.stores(file.source().location())).isFalse();
        });
    }

    @Test
    void itsEntriesGoWithinAPeriod() {
        afterTheExpiry((story, _) -> {
            story.client.process().sleep(PERIOD);

            assertThat(RunUpkeep.hasExpiredEntries(story.state(), story.state().index("tag")))
                    .isFalse();
        });
    }

    private static void afterTheExpiry(BiConsumer<Story, DataFile> check) {
        Story.tell(1, Story.TAGGED, new Retention(10, 120, PERIOD.toSeconds()), SETTINGS, story -> {
            for (int from = 0; from < 6 * FILE_ROWS; from += FILE_ROWS) {
                story.write(IntStream.range(from, from + FILE_ROWS)
                        .mapToObj(id -> row(id, "tag"))
                        .toArray(Object[][]::new));
            }
            story.build(Layout.SORTED, "tag");
            DataFile second = story.state().retainedFiles().toList().get(1);
            story.cluster.addWorker(Oddity.NONE, 64);
            slowMerges(story, new HashMap<>());
            story.delete(0);
            story.compact();
            for (long waited = 0; waited < 2 * PERIOD.toSeconds() && !merging(story); waited++) {
                story.client.process().sleep(Duration.ofSeconds(1));
            }
            story.delete(FILE_ROWS);
            story.compact();
            story.await("the expiry", () -> !story.state().retains(second.id()));
            assertThat(merging(story)).isTrue();

            check.accept(story, second);
        });
    }

    /** Holds each put of a merge's shard until that merge has taken its time. */
    private static void slowMerges(Story story, Map<Long, Long> endNanos) {
        AtomicReference<Hold> hold = new AtomicReference<>();
        hold.set(story.hold(Story.workerStores(".run").and(call -> {
            long pin = story.state().paths().pinOf(call.subject()).orElse(0);
            if (!story.state().index("tag").coverage().merges().containsKey(pin)) {
                return false;
            }
            long now = story.cluster.world().nanos();
            long left = endNanos.computeIfAbsent(pin, _ -> now + MERGE.toNanos()) - now;
            story.cluster.world().after(Duration.ofNanos(Math.max(0, left)), hold.get()::release);
            slowMerges(story, endNanos);
            return true;
        })));
    }

    private static boolean merging(Story story) {
        return !story.state().index("tag").coverage().merges().isEmpty();
    }
}
