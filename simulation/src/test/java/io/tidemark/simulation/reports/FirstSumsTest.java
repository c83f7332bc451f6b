package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Files that their import did not read get their digests soon, but not before the builds that follow it. */
class FirstSumsTest {
    private static final Schema SCHEMA = Story.schema(List.of(), "id int", "noise string");
    private static final Duration QUIET = Duration.ofMillis(Settings.DEFAULT.digestMillis());

    @Test
    void theyComeSoonThoughUpkeepIsPutOff() {
        afterAnImport(Map.of("upkeep_millis", "86400000"), story -> {
            story.client.process().sleep(QUIET.multipliedBy(2));
            assertThat(undigested(story)).isZero();
        });
    }

    @Test
    void aTableDoesNotRestWithoutThem() {
        afterAnImport(Map.of("open_tables", "1", "idle_millis", "1000", "upkeep_millis", "12000"), story -> {
            story.await("a rest", () -> story.state().leader().asleep());
            assertThat(undigested(story)).isZero();
        });
    }

    @Test
    void theyWaitForOneBuildAfterAnother() {
        afterAnImport(Map.of(), story -> {
            long before = undigested(story);
            for (Layout layout : List.of(Layout.SORTED, Layout.HASH)) {
                story.client.process().sleep(QUIET.minusSeconds(2));
                story.client.plan("index-" + story.state().indexes().size(), List.of("id"), layout, 0);
                story.awaitIndexes();
                assertThat(undigested(story)).isEqualTo(before);
            }
            story.await("digests", () -> undigested(story) == 0);
        });
    }

    @Test
    void aLongBuildDoesNotPutThemOffUntilItsEnd() {
        afterAnImport(Map.of("digest_millis", "2000", "task_rows", "1"), story -> {
            story.client.plan("slow", List.of("id"), Layout.SORTED, 1);
            story.client.process().sleep(Duration.ofSeconds(10));
            assertThat(undigested(story)).isPositive();
            story.client.process().sleep(Duration.ofSeconds(8));
            assertThat(story.state().indexes().values()).singleElement().matches(Index::building);
            assertThat(undigested(story)).isZero();
        });
    }

    private static void afterAnImport(Map<String, String> settings, Consumer<Story> script) {
        Story.tell(1, SCHEMA, Retention.DEFAULT, Settings.DEFAULT.with(settings), story -> {
            Random random = new Random(1);
            byte[] noise = new byte[200_000];
            List<Cargo> files = IntStream.range(0, 24)
                    .mapToObj(id -> {
                        random.nextBytes(noise);
                        return story.client.writeFile(
                                SCHEMA,
                                List.<Object[]>of(row(id, Base64.getEncoder().encodeToString(noise))));
                    })
                    .toList();
            story.client.commit(story.client.newRequest(files, false));
            assertThat(undigested(story)).isPositive();
            script.accept(story);
        });
    }

    private static long undigested(Story story) {
        return story.state()
                .retainedFiles()
                .filter(file -> file.source().digest() == null)
                .count();
    }
}
