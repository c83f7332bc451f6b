package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Lookups of a busy index do not wait for what has just been written, and are right all the same. */
class BusyIndexTest {
    private static final Duration LAG = Duration.ofSeconds(4);
    private static final int TAGGED_ROWS = 5;

    private int nextId;

    @Test
    void theInputsOfAMergeAnswerUntilItsOutputIsLoaded() {
        Story.tellOfQuickNodes(1, 2, story -> {
            story.build(Layout.SORTED, "tag");
            Machine follower = followerIn(story);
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
    void lookupsAskForNoneOfTheDeletesThatSettlingAndFoldingHaveJustWritten() {
        tellOfBusyTag((story, follower) -> {
            story.delete(0);
            assertTagged(story, 1);
            List<Call> reads = new ArrayList<>();
            List<Hold> held = Stream.generate(() -> story.hold(call -> readsDeletes(call, follower) && reads.add(call)))
                    .limit(32)
                    .toList();

            story.client.execute(new Settle(story.state().instant(), true));
            assertThat(story.state().tail().commits()).isEmpty();
            assertTagged(story, 1);
            assertThat(reads).as("the loader's read of the log").hasSize(1);
            held.getFirst().release();
            story.client.process().sleep(Duration.ofSeconds(1));

            story.client.execute(new Compact(false));
            assertThat(story.state().filesAt(story.state().instant())).anyMatch(file -> file.deadRows() == 1);
            assertTagged(story, 1);
            story.write(Story.row(1, "b"));
            assertTagged(story, 2);
            // The loader may also meet the state in which the log was merged and not yet folded.
            assertThat(reads).extracting(Call::subject).doesNotHaveDuplicates().hasSizeBetween(2, 3);
            assertThat(reads)
                    .as("its read of the vector")
                    .filteredOn(read -> read.subject().endsWith(".vectors"))
                    .hasSize(1);
            held.forEach(Hold::release);
        });
    }

    @Test
    void earlierDeletesDoNotStandInAfterADeletionByCondition() {
        tellOfBusyTag((story, follower) -> {
            Hold vector = story.hold(call -> readsDeletes(call, follower));
            story.client.deleteWhere(
                    "first", Question.of(story.state().schema(), story.state().index("id"), Condition.equalTo(0)));
            story.client.process().after(Duration.ofMillis(300), vector::release);
            assertTagged(story, 1);
            story.reach(vector);
        });
    }

    @Test
    void norAfterACommitWasSettledUnseen() {
        tellOfBusyTag((story, follower) -> {
            Hold log = story.hold(call -> readsDeletes(call, follower));
            story.client.execute(new Settle(story.delete(0), true));
            story.client.process().after(Duration.ofMillis(300), log::release);
            assertTagged(story, 1);
            story.reach(log);
        });
    }

    private static void tellOfBusyTag(BiConsumer<Story, Machine> script) {
        Settings noFileIsSmall = Settings.DEFAULT.with(
                Map.of("upkeep_millis", "86400000", "clean_millis", "86400000", "file_rows", "1"));
        Cluster cluster = new Cluster(new World(1, null), Story.TAGGED, Retention.DEFAULT, noFileIsSmall);
        cluster.makeNodesQuick();
        Story.tell(cluster, 2, story -> {
            story.client.execute(
                    new CreateIndex(new IndexPlanned("plan", "tag", List.of("tag"), Layout.SORTED, 0, List.of("id"))));
            story.build(Layout.HASH, "id");
            story.write(IntStream.range(0, 100)
                    .mapToObj(id -> Story.row(id, id < TAGGED_ROWS ? "a" : "b"))
                    .toArray(Object[][]::new));
            Machine follower = followerIn(story);
            story.client.through(follower);
            for (int round = 0; round < 6; round++) {
                story.client.process().sleep(Duration.ofSeconds(10));
                story.equalTo("tag", "a");
            }
            IntStream.range(0, 200).forEach(_ -> story.equalTo("tag", "a"));
            script.accept(story, follower);
        });
    }

    private static Machine followerIn(Story story) {
        return story.cluster.servers().stream()
                .filter(server -> !server.equals(story.cluster.sequencer()))
                .findFirst()
                .orElseThrow();
    }

    private static boolean readsDeletes(Call call, Machine server) {
        return call.from().startsWith(server.name()) && call.subject().matches(".*[.](deaths|vectors)");
    }

    private static void assertTagged(Story story, int firstId) {
        for (int i = 0; i < 20; i++) {
            long startNanos = story.client.process().nanoTime();
            assertThat(story.equalTo("tag", "a"))
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(firstId, TAGGED_ROWS).boxed().toList());
            assertThat(story.client.process().since(startNanos)).isLessThan(Duration.ofSeconds(1));
        }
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
