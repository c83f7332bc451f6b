package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Settle;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Segment;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StalledWorkTest {
    @Test
    void settlingGoesOnPastAKeeperThatHangsOnItsRange() {
        Story.tell(Story.TAGGED, story -> {
            story.write(row(1, "first"));
            story.build(Layout.HASH, "id");
            story.compact();
            Hold forGood = story.hold(Story.workerStores(".deaths"));

            long instant = story.write(row(1, "second"));
            story.meanwhile(client -> client.execute(new Settle(instant, true)));
            story.reach(forGood);

            story.await("settling", () -> !story.state().tail().unsettledBy(instant));
            assertThat(story.equalTo("id", 1)).containsExactly(1);
        });
    }

    @Test
    void aLostShardOfAPieceWithSeveralCostsNoOtherPiece() {
        Settings settings = Settings.DEFAULT.with(Map.of("task_rows", "8", "upkeep_millis", "86400000"));
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, settings, story -> {
            story.write(
                    IntStream.range(0, 100).mapToObj(id -> row(id, "tag " + id)).toArray(Object[][]::new));
            long sound = story.write(row(100, "a"), row(101, "b"));
            story.client.execute(new Settle(sound, true));
            Hold merging = story.hold(call -> call.subject().endsWith(".run") && isCut(story));
            story.plan(Layout.SORTED, "tag");
            story.reach(merging);
            Segment.Piece stepped =
                    segments(story).getFirst().pieces().firstEntry().getValue();
            assertThat(stepped.run().shards()).hasSizeGreaterThan(1);
            story.cluster
                    .oracle()
                    .sabotage(stepped.run().shards().getFirst().slice().location());
            int[] readsOfSound = {0};
            story.hold(Story.workerReads(story.fileOf(sound)).and(_ -> ++readsOfSound[0] < 0));

            List<Machine> workers = story.cluster.machines().stream()
                    .filter(machine -> machine.name().startsWith("worker"))
                    .toList();
            workers.forEach(Machine::crash);
            workers.forEach(Machine::restart);
            story.awaitIndexes();

            assertThat(readsOfSound[0]).isZero();
            assertThat(story.equalTo("tag", "tag 0")).containsExactly(0);
        });
    }

    private static boolean isCut(Story story) {
        return segments(story).stream().anyMatch(segment -> segment.cuts() != null);
    }

    private static List<Segment> segments(Story story) {
        return story.state().indexes().values().stream()
                .flatMap(index -> index.backfill().segments().values().stream())
                .toList();
    }
}
