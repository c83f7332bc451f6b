package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.command.Compact;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.cluster.Oddity;
import io.tidemark.timeline.state.DataFile;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LostOutputTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsRecordedOfAWorkerWhoseOutputsAreNotInTheStore(boolean keyed) {
        Story.tell(keyed ? Story.TAGGED : Story.schema(List.of(), "id int", "tag string"), story -> {
            List<Machine> workers = workersOf(story);
            workers.forEach(Machine::crash);
            story.cluster.addWorker(Oddity.LOST_WRITES, 1);
            story.write(row(1, "a"), row(2, "b"));
            long last = story.write(row(1, "c"));

            assertThat(Client.succeeds(() -> story.client.execute(new Compact(true))))
                    .isFalse();
            assertThat(story.state().snapshots().lastKey()).isEqualTo(last);

            workers.forEach(Machine::restart);
            story.await("compaction", () -> story.state().files().live().files() == 1);
            story.cleanAll();
            assertThat(story.client
                            .read(null, ReadOptions.LATEST, Duration.ZERO)
                            .rows())
                    .hasSize(keyed ? 2 : 3);
        });
    }

    @Test
    void cleanupLeavesNoDeletingToWorkers() {
        Story.tell(Story.TAGGED, story -> {
            String input = story.fileOf(story.write(row(1, "a")));
            story.write(row(2, "b"));
            story.compact();
            workersOf(story).forEach(Machine::crash);
            story.cleanAll();
            assertThat(story.cluster.stores(input)).isFalse();
        });
    }

    @Test
    void cleanupKeepsTheInputsOfACompactionWhoseOutputIsLost() {
        assertInputsOutlive((story, output) -> story.cluster.oracle().sabotage(output.location()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cleanupKeepsTheInputsOfACompactionWhoseOutputHasOneWrongByte(boolean inFooter) {
        assertInputsOutlive((story, output) -> {
            // Servers now have the sound file in their caches.
            story.client.read(null, ReadOptions.LATEST, Duration.ZERO);
            int inFirstPage = 12;
            story.cluster.oracle().corrupt(output.location(), inFooter ? (int) output.size() - 20 : inFirstPage);
        });
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void cleanupGoesBackThroughLostOutputsToTheLastSoundRows(boolean firstLost, boolean secondLost) {
        Story.tell(Story.TAGGED, story -> {
            story.write(row(1, "a"));
            List<DataFile> outputs = Stream.of(2, 3)
                    .map(id -> {
                        story.write(row(id, "b"));
                        story.compact();
                        return story.state()
                                .filesAt(story.state().instant())
                                .findFirst()
                                .orElseThrow();
                    })
                    .toList();
            assertThat(outputs).extracting(DataFile::rows).containsExactly(2, 3);
            outputs.subList(firstLost ? 0 : 1, secondLost ? 2 : 1)
                    .forEach(output ->
                            story.cluster.oracle().sabotage(output.source().location()));

            story.cleanAll();

            ReadOptions oldest = ReadOptions.LATEST.withAt(story.state().horizon());
            assertThat(story.client.read(null, oldest, Duration.ZERO).rows()).hasSize(firstLost && secondLost ? 2 : 3);
        });
    }

    private static void assertInputsOutlive(BiConsumer<Story, ParquetSource> harmToOutput) {
        Story.tell(Story.TAGGED, story -> {
            long first = story.write(row(1, "a"));
            long last = story.write(row(2, "b"));
            story.compact();
            DataFile output =
                    story.state().filesAt(story.state().instant()).findFirst().orElseThrow();
            harmToOutput.accept(story, output.source());

            story.cleanAll();

            assertThat(story.state().horizon()).isGreaterThan(first);
            assertThat(story.client
                            .read(null, ReadOptions.LATEST.withAt(last), Duration.ZERO)
                            .rows())
                    .hasSize(2);
        });
    }

    private static List<Machine> workersOf(Story story) {
        return story.cluster.machines().stream()
                .filter(machine -> !story.cluster.servers().contains(machine))
                .toList();
    }
}
