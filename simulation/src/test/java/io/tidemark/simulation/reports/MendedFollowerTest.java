package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.FurtherStores;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.store.ClusterStore;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.Retention;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MendedFollowerTest {
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(16);

    @Test
    void aDifferenceThatNobodyAsksAboutIsMendedAndAnIdleTableIsLeftAlone() {
        Story.tell(1, Story.schema(List.of(), "id string", "leg long"), Retention.DEFAULT, Settings.DEFAULT, story -> {
            ModelSource source = story.cluster.source();
            SourceWriter writer =
                    new SourceWriter(source, story.cluster.world(), () -> List.<Object[]>of(row("a", 1L)));
            story.cluster.oracle().follow(source);
            writer.appendForNow();
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            writer.amend();
            long wrong = story.state().instant();

            story.client.process().sleep(LONGEST_PAUSE);
            assertThat(story.state().horizon()).isGreaterThan(wrong);

            story.client.process().sleep(LONGEST_PAUSE);
            long compared = story.state().following().comparedAt();
            assertThat(compared).isGreaterThan(wrong);

            story.client.process().sleep(LONGEST_PAUSE);
            assertThat(story.state().following().comparedAt()).isEqualTo(compared);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVectorThatHasLostBothCopiesIsReadFromTheSourceAgain(boolean oneByRetirement) {
        Cluster cluster = Story.ofQuickNodes(1, Story.schema(List.of(), "id string", "leg long"));
        FurtherStores stores = cluster.addStores(1, 0);
        Story.tell(cluster, 2, story -> {
            SourceWriter writer = new SourceWriter(
                    cluster.source(),
                    cluster.world(),
                    () -> LongStream.range(0, 64)
                            .mapToObj(i -> Story.row("id" + i, 0L))
                            .toList());
            writer.appendForNow();
            cluster.oracle().follow(cluster.source());
            story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
            Supplier<String> vector =
                    () -> story.state().file(0).vector().slice().location();
            int deletes = 0;
            do {
                writer.deleteEverywhere(List.of("id" + deletes++));
                story.client.execute(new FollowCommand.CatchUp());
                story.cleanAll();
            } while (!stores.homeOf(vector.get()).equals(FurtherStores.MAIN));
            String lost = vector.get();

            (oneByRetirement ? List.of(lost) : List.of(lost, Twins.of(lost)))
                    .forEach(copy -> cluster.faults().hide(copy, Duration.ofDays(1)));
            cluster.machines().forEach(Machine::crash);
            cluster.machines().forEach(Machine::restart);
            if (oneByRetirement) {
                URI other = stores.homeOf(Twins.of(lost));
                stores.takeAway(other, _ -> true, FurtherStores.Absence.REFUSES);
                ((ClusterStore) story.client.store()).retire(other);
            } else {
                story.client.execute(new Repair(List.of(), false, false));
            }

            story.await("a whole table", () -> NamedObjects.of(story.state()).noneMatch(lost::equals));
            story.build(Layout.HASH, "id");
            assertThat(story.equalTo("id", "id0")).isEmpty();
            assertThat(story.equalTo("id", "id63")).hasSize(1);
        });
    }
}
