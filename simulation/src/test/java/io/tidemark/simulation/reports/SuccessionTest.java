package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Leader;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class SuccessionTest {
    @ParameterizedTest
    @EnumSource
    void aSequencerThatMissesPingsButStillWritesIsReplacedLater(Story.Log log) {
        Story.tell(log, Story.TAGGED, story -> {
            begin(story);
            Machine busy = story.cluster.sequencer();
            Machine other =
                    story.cluster.servers().get(1 - story.cluster.servers().indexOf(busy));
            Leader before = story.state().leader();
            story.client.through(busy);
            story.cluster.faults().cut(other.name(), busy.name(), Duration.ofMinutes(1));

            writeFor(story, Duration.ofMillis(log == Story.Log.NUMBERED ? 5000 : 1500));
            assertThat(story.state().leader()).isEqualTo(before);
            writeFor(story, Duration.ofMillis(log == Story.Log.NUMBERED ? 7000 : 1500));
            assertThat(story.state().leader()).isNotEqualTo(before);
        });
    }

    @Test
    void aSequencerThatAnswersLateAndStillWritesIsKept() {
        Story.tell(Story.TAGGED, story -> {
            begin(story);
            Machine busy = story.cluster.sequencer();
            Leader before = story.state().leader();
            story.client.through(busy);
            List<String> servers =
                    story.cluster.servers().stream().map(Machine::name).toList();
            Predicate<Call> ping =
                    call -> servers.contains(call.from()) && call.to().equals(busy.name());
            List<Hold> pings = Stream.generate(() -> story.cluster.faults().holdNext(ping))
                    .limit(200)
                    .toList();

            for (int round = 0; round < 14; round++) {
                for (int i = 0; i < 4; i++) {
                    story.write(Story.row(1, "a"));
                    story.client.process().sleep(Duration.ofMillis(200));
                }
                pings.stream().filter(Hold::isCaught).forEach(Hold::release);
            }

            assertThat(story.state().leader()).isEqualTo(before);
        });
    }

    /** A server that nobody asks hears of a new table only after up to 10 s, and watches its sequencer from then on. */
    private static void begin(Story story) {
        story.write(Story.row(0, "a"));
        story.cluster.servers().forEach(server -> story.client.through(server).table());
        story.client.process().sleep(Duration.ofSeconds(2));
    }

    private static void writeFor(Story story, Duration time) {
        long startNanos = story.client.process().nanoTime();
        while (story.client.process().since(startNanos).compareTo(time) < 0) {
            story.write(Story.row(1, "a"));
        }
    }
}
