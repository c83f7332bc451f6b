package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.change.IndexPlanned;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Lookups of a busy index do not wait for what has just been written, and are right all the same. */
class BusyIndexTest {
    private static final Duration LAG = Duration.ofSeconds(4);

    private int nextId;

    @Test
    void theInputsOfAMergeAnswerUntilItsOutputIsLoaded() {
        Story.tellOfQuickNodes(1, 2, story -> {
            story.build(Layout.SORTED, "tag");
            Machine follower = story.cluster.servers().stream()
                    .filter(server -> !server.equals(story.cluster.sequencer()))
                    .findFirst()
                    .orElseThrow();
            story.client.through(follower);
            List<Hold> output = hold(story, follower.name(), ".run");
            Condition tag = Condition.equalTo("a");
            for (int round = 0; round < 6; round++) {
                story.client.process().sleep(Duration.ofSeconds(10));
                count(story, "tag", tag, Duration.ZERO);
            }
            IntStream.range(0, 200).forEach(_ -> count(story, "tag", tag, Duration.ZERO));
            while (story.state().index("tag").coverage().runs().size() == nextId) {
                story.write(Story.row(nextId++, "a"));
                for (int i = 0; i < 200; i++) {
                    assertThat(countAtOnce(story, "tag", tag, Duration.ZERO)).isEqualTo(nextId);
                }
                story.client.process().sleep(Duration.ofSeconds(1));
            }
            assertThat(countAtOnce(story, "tag", tag, Duration.ZERO)).isEqualTo(nextId);
            story.reach(output.getFirst());
            output.forEach(Hold::release);
        });
    }

    @Test
    void aLagIsSpentOnLoadingNewFilesAndNoLonger() {
        Story.tellOfQuickNodes(1, 1, Story.schema(List.of(), "id string", "leg long"), story -> {
            SourceWriter writer = new SourceWriter(
                    story.cluster.source(),
                    story.cluster.world(),
                    () -> List.<Object[]>of(Story.row("p", (long) nextId++)));
            story.cluster.oracle().follow(story.cluster.source());
            writer.appendForNow();
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            story.client.execute(
                    new CreateIndex(new IndexPlanned("plan", "id", List.of("id"), Layout.SORTED, 0, List.of("leg"))));
            story.awaitIndexes();
            Condition key = Condition.equalTo("p");
            IntStream.range(0, 1000).forEach(_ -> count(story, "id", key, LAG));

            List<Hold> indexing = hold(story, "worker", ".run");
            writer.appendForNow();
            story.client.execute(new FollowCommand.CatchUp());
            assertThat(countAtOnce(story, "id", key, LAG)).isOne();
            story.client.process().sleep(Duration.ofSeconds(1));
            assertThat(countAtOnce(story, "id", key, LAG)).isEqualTo(2);

            writer.appendForNow();
            story.client.process().sleep(LAG);
            assertThat(count(story, "id", key, LAG)).isEqualTo(3);
            indexing.forEach(Hold::release);
        });
    }

    private static List<Hold> hold(Story story, String node, String extension) {
        return Stream.generate(() -> story.hold(
                        call -> call.from().startsWith(node) && call.subject().endsWith(extension)))
                .limit(32)
                .toList();
    }

    private static long countAtOnce(Story story, String index, Condition condition, Duration lag) {
        long startNanos = story.client.process().nanoTime();
        long count = count(story, index, condition, lag);
        assertThat(story.client.process().since(startNanos)).isLessThan(Duration.ofSeconds(1));
        return count;
    }

    private static long count(Story story, String index, Condition condition, Duration lag) {
        String table = story.state().name();
        return story.client.ask("count", (server, _) -> {
            server.source(table).catchUpWithin(lag);
            return server.reader(table)
                    .count(index, _ -> condition, ReadOptions.LATEST.withMaxLag(lag))
                    .count();
        });
    }
}
