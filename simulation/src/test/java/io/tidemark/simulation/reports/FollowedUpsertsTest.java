package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a source's equality deletes cost in reads of its data files. */
class FollowedUpsertsTest {
    private static final int FILES = 12;
    private static final int ROWS_PER_FILE = 500;
    private static final Settings SMALL_TASKS = Settings.DEFAULT.with(Map.of("task_rows", "1000"));

    private int nextId;
    private int rowsInAWrite = ROWS_PER_FILE;

    @Test
    void aHashIndexLeavesOneFileToReadAndOnlyWorkersReadIt() {
        tell((story, writer) -> {
            story.build(Layout.HASH, "id");
            Set<String> old = locations(story);
            List<Call> reads = new ArrayList<>();
            story.hold(call -> old.contains(call.subject()) && !reads.add(call));
            upsertOneRow(writer);
            story.client.execute(new FollowCommand.CatchUp());

            assertThat(reads).isNotEmpty().allMatch(call -> call.from().startsWith("worker"));
            assertThat(reads.stream().map(Call::subject).distinct()).hasSize(1);
        });
    }

    @Test
    void noScanBeginsByItselfWhileTheIndexIsBuilt() {
        tell((story, writer) -> {
            upsertOneRow(writer);
            story.client.execute(new FollowCommand.CatchUp());
            Hold build = story.hold(Story.workerStores(".run"));
            story.plan(Layout.HASH, "id");
            story.reach(build);
            long followed = story.state().snapshots().lastKey();
            upsertOneRow(writer);
            story.client.process().sleep(Duration.ofMillis(1500));
            assertThat(story.state().snapshots().lastKey()).isEqualTo(followed);

            build.release();
            story.await("the snapshot", () -> story.state().snapshots().lastKey() > followed);
            assertThat(story.state().index("id").ready()).isTrue();
        });
    }

    private void tell(BiConsumer<Story, SourceWriter> script) {
        Story.tell(1, Story.schema(List.of(), "id string", "leg long"), Retention.DEFAULT, SMALL_TASKS, story -> {
            SourceWriter writer = new SourceWriter(
                    story.cluster.source(),
                    story.cluster.world(),
                    () -> Stream.generate(() -> row("p" + nextId++, 1L))
                            .limit(rowsInAWrite)
                            .toList());
            story.cluster.oracle().follow(story.cluster.source());
            IntStream.range(0, FILES).forEach(_ -> writer.appendForNow());
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            script.accept(story, writer);
        });
    }

    private void upsertOneRow(SourceWriter writer) {
        nextId = 0;
        rowsInAWrite = 1;
        writer.upsert();
    }

    private static Set<String> locations(Story story) {
        return story.state()
                .retainedFiles()
                .map(file -> file.source().location())
                .collect(Collectors.toSet());
    }
}
