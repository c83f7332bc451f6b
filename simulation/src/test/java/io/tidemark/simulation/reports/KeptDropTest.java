package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.timeline.catalog.Catalog;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptDropTest {
    private static final int ERASE_SECONDS = 1_400;

    @ParameterizedTest
    @ValueSource(ints = {-2, 0, 2})
    void oneWrongClockNeitherShortensNorLengthensThePeriod(int daysWrong) {
        Story.tell(1, Story.TAGGED, new Retention(60, 60, ERASE_SECONDS), Settings.DEFAULT, story -> {
            String file = story.fileOf(story.write(Story.row(1, "a")));
            Catalog.asStored(story.client.store(), story.client.process())
                    .record(new NameChange.DropMissed(Cluster.TABLE));
            story.cluster
                    .servers()
                    .forEach(server -> story.client.through(server).table());
            story.cluster.servers().getFirst().setClockError(Duration.ofDays(daysWrong));

            story.client.through(story.cluster.servers().getLast()).ask("drop", (server, _) -> {
                server.dropTable(server.tableToDrop(Cluster.TABLE), false, Caller.PRESENT);
                return true;
            });

            story.client.process().sleep(Duration.ofSeconds(ERASE_SECONDS / 2));
            assertThat(story.cluster.stores(file)).isTrue();
            story.client.process().sleep(Duration.ofSeconds(ERASE_SECONDS / 2));
            assertThat(story.cluster.stores(file)).isFalse();
        });
    }

    @Test
    void aCheckpointThatFallsDueWithTheDropTakesNoRows() {
        Settings settings = Settings.DEFAULT.with(Map.of("checkpoint_slots", "1", "page_files", "2"));
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, settings, story -> {
            story.commit(IntStream.range(0, 6)
                    .mapToObj(id -> story.client.writeFile(Story.TAGGED, List.<Object[]>of(Story.row(id, "a"))))
                    .toArray(Cargo[]::new));
            story.client.process().sleep(Duration.ofSeconds(5));
            Catalog.asStored(story.client.store(), story.client.process())
                    .record(new NameChange.DropMissed(Cluster.TABLE));
            story.client.ask("drop", (server, _) -> {
                server.dropTable(server.tableToDrop(Cluster.TABLE), false, Caller.PRESENT);
                return true;
            });
            story.client.process().sleep(Duration.ofSeconds(5));

            Timeline restarted = new Timeline(
                    new TableLog(story.client.store(), story.state().id()), story.client.process());
            assertThat(restarted.fresh().state().files().live().rows()).isEqualTo(6);
        });
    }
}
