package io.tidemark.timeline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.FeatureLevel;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.Fixtures;
import io.tidemark.timeline.LargeTables;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Draft;
import io.tidemark.timeline.change.FilesPacked;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.change.Verdict;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.pcollections.TreePMap;

/** Whatever the log takes, it gives back. */
class ReadBackTest {
    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final ObjectStore store = new MemoryStore();

    static Stream<Named<String>> extremeTexts() {
        return Stream.of(
                Named.of("too long for a name", "€".repeat(60_000)),
                Named.of("too long for a value", "x".repeat(20_000_001)),
                Named.of("empty", ""),
                Named.of("odd", "\0\uffff😀".repeat(20)));
    }

    @ParameterizedTest
    @MethodSource("extremeTexts")
    void slotsCheckpointsPagesAndNamespacesGiveAnyTextBack(String text) {
        TreePMap<String, String> properties = TreePMap.singleton(text, text);
        try (Sequencer sequencer = lead()) {
            record(sequencer, new TableAltered(null, properties, List.of()));
        }
        Head replayed = reopened().fresh();
        assertThat(replayed.state().header().properties().equals(properties)).isTrue();
        reopened().keepOnlyACheckpoint(replayed);
        assertThat(reopened().fresh().state().header().properties().equals(properties))
                .isTrue();

        ParquetSource file = new ParquetSource("file", 100, null, 10, 0, 10, new Binding(true, Map.of(3, text)));
        TableState loose = LargeTables.apply(
                LargeTables.empty(),
                LargeTables.followed(List.of(new SnapshotsFollowed.Added(file, new Provenance(1, ""))), List.of()));
        new TableLog(store, "t2")
                .writeCheckpoint(new Head(1, "", LargeTables.apply(loose, FilesPacked.of(loose, 0, 1))));
        assertThat(new TableLog(store, "t2")
                        .readCheckpoint(1, scheduler)
                        .state()
                        .file(0)
                        .source()
                        .equals(file))
                .isTrue();

        new Namespaces(store, scheduler)
                .update(all -> all.plus("n", text.length() < 1 << 19 ? properties : TreePMap.empty()));
        assertThat(new Namespaces(store, scheduler).all()).containsOnlyKeys("n");
    }

    @Test
    void aRecordThatCannotBeReadIsRefusedAndTheNextIsTaken() {
        record Unlisted() implements Change {
            @Override
            public Verdict decide(TableState state) {
                return Verdict.RECORD;
            }

            @Override
            public void apply(Draft draft) {}
        }
        try (Sequencer sequencer = lead()) {
            assertThatThrownBy(() -> record(sequencer, new Unlisted())).hasMessageContaining("read back");
            assertThat(record(sequencer, Fixtures.commit("a")))
                    .isEqualTo(reopened().fresh().state().instant());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/checkpoints/9", "/checkpoints/part-", "/pages/"})
    void aCheckpointThatIsStoredWithOtherBytesIsWrittenAgain(String place) {
        TableLog log = new TableLog(
                new ForwardingStore(store) {
                    @Override
                    public boolean putIfAbsent(String location, byte[] bytes) {
                        return inner.putIfAbsent(location, location.contains(place) ? new byte[bytes.length] : bytes);
                    }
                },
                "t1");

        log.writeCheckpoint(new Head(1, "", LargeTables.of(4, 2)), 1);

        assertThat(new TableLog(store, "t1")
                        .readCheckpoint(1, scheduler)
                        .state()
                        .files()
                        .nextId())
                .isEqualTo(4);
    }

    private Sequencer lead() {
        Timeline timeline = reopened();
        timeline.log().create(Fixtures.HEADER.atLevel(FeatureLevel.NEWEST), 0);
        return Sequencer.takeOver(timeline, scheduler, timeline.fresh(), "server");
    }

    private Timeline reopened() {
        return new Timeline(new TableLog(store, "t1"), scheduler);
    }

    private long record(Sequencer sequencer, Change change) {
        return scheduler.await(sequencer.submit(change, Duration.ZERO)).instant();
    }
}
