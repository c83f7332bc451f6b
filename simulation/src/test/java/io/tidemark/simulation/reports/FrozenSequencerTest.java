package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Question;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrozenSequencerTest {
    private static final int ROWS = 20;
    private static final Settings SETTINGS = Settings.DEFAULT.with(
            Map.of("spread_pages", "1", "settle_millis", "86400000", "upkeep_millis", "86400000"));

    @ParameterizedTest
    @CsvSource({"0, 800", "550, 300"})
    void aLargeCountOnAnotherServerDoesNotWaitItsSecondForSettling(long frozenMillis, long mostMillis) {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, SETTINGS, story -> {
            story.write(IntStream.range(0, ROWS).mapToObj(id -> row(id, "a")).toArray(Object[][]::new));
            story.build(Layout.SORTED, "tag");
            Machine sequencer = story.cluster.sequencer();
            Client other = story.client.through(story.cluster.servers().stream()
                    .filter(server -> !server.equals(sequencer))
                    .findFirst()
                    .orElseThrow());
            Question all = Question.of(story.state().schema(), story.state().index("tag"), Condition.equalTo("a"));
            other.count(all, ReadOptions.LATEST);
            story.delete(0);
            assertThat(story.state().tail().unsettledBy(Long.MAX_VALUE)).isTrue();

            sequencer.process().pause();
            other.process().sleep(Duration.ofMillis(frozenMillis));
            long began = other.process().nanoTime();
            assertThat(other.count(all, ReadOptions.LATEST).count()).isEqualTo(ROWS - 1);

            assertThat(other.process().since(began)).isLessThan(Duration.ofMillis(mostMillis));
            sequencer.process().resume();
        });
    }
}
