package io.tidemark.engine.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.job.Effort;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.Part;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactionPlanTest {
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final int FULL = (int) Settings.DEFAULT.fileRows();

    private final List<Part> parts = new ArrayList<>();
    private final Map<Integer, VectorRef> vectors = new TreeMap<>();

    private void add(int count, int rows, int deadRows) {
        for (int i = 0; i < count; i++) {
            if (deadRows > 0) {
                vectors.put(parts.size(), new VectorRef(new Slice("vectors", 0, 1), deadRows));
            }
            parts.add(new Part(
                    new ParquetSource("f" + parts.size(), rows, null, 1, 0, rows, Binding.BY_FIELD_ID),
                    null,
                    Map.of()));
        }
    }

    private TableState table() {
        Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());
        TableState created = StateMachine.apply(
                TableState.UNBORN, new TableCreated(new TableHeader("id", "t", schema, Retention.DEFAULT, false)), 0);
        return StateMachine.apply(
                created,
                new Committed(new Ledger.Claim("r", List.of(), List.of()), parts, false, vectors, SnapshotTerms.NONE),
                0);
    }

    private List<List<DataFile>> plan(long nowMillis, int slots) {
        return new CompactionPlan(table(), Settings.DEFAULT, Effort.BACKGROUND, nowMillis)
                .choose(CompactionPlan.Stretch.ALL, _ -> true, _ -> false, slots);
    }

    @Test
    void filesThatAnInterruptedRoundOfTheFirstReleaseFoldedWaitForTheirOwnCommits() {
        TableState state = upsert(upsert(keyed()));
        state = apply(state, new PinTaken(Pin.Kind.SETTLE));
        state = apply(state, new VectorsGrown(state.instant(), state.instant(), List.of(0L, 1L), Map.of()));
        assertThat(purge(state)).isEmpty();
        assertThat(purge(settle(state)))
                .singleElement()
                .satisfies(group -> assertThat(group).hasSize(2));
    }

    @Test
    void anOutputThatMissedARoundIsCompactedAgainUnlessThatRoundHadCommits() {
        TableState settled = settle(upsert(keyed()));
        assertThat(purge(compactDuringARound(settled))).hasSize(1);
        assertThat(purge(compactDuringARound(upsert(settled)))).isEmpty();
    }

    private static TableState keyed() {
        Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of("id"));
        return apply(TableState.UNBORN, new TableCreated(new TableHeader("id", "t", schema, Retention.DEFAULT, false)));
    }

    private static TableState upsert(TableState state) {
        String name = "f" + state.instant();
        Part part = new Part(file(name), new KeysRef(new Slice(name, 0, 1), 2), Map.of());
        return apply(state, new Committed(new Ledger.Claim(name, List.of(), List.of()), List.of(part), false));
    }

    private static TableState settle(TableState state) {
        TableState pinned = apply(state, new PinTaken(Pin.Kind.LOG));
        return apply(pinned, new DeletesLogged(pinned.instant(), pinned.instant(), List.of(), List.of()));
    }

    /** The first file's copy has a dead row. */
    private static TableState compactDuringARound(TableState state) {
        TableState pinned = apply(state, new PinTaken(Pin.Kind.LOG));
        long pin = pinned.instant();
        VectorRef vector = new VectorRef(new Slice("vectors", 0, 1), 1);
        TableState compacted = apply(
                pinned, new Compacted(pin, List.of(0L), state.tail().log().through(), file("copy"), Map.of(), vector));
        return apply(compacted, new DeletesLogged(pin, pin, List.of(), List.of()));
    }

    private static ParquetSource file(String name) {
        return new ParquetSource(name, 2, null, 1, 0, 2, Binding.BY_FIELD_ID);
    }

    private static TableState apply(TableState state, Change change) {
        return StateMachine.apply(state, change, 0);
    }

    private static List<List<DataFile>> purge(TableState state) {
        return new CompactionPlan(state, Settings.DEFAULT, Effort.PURGE, 0)
                .choose(CompactionPlan.Stretch.ALL, _ -> true, _ -> false, 1);
    }

    @Test
    void rowsThatDiedByAClockFarAheadAreErasedAtOnce() {
        add(1, FULL, 1);
        assertThat(plan(-1000, 1)).isEmpty();
        assertThat(plan(-365 * DAY, 1)).hasSize(1);
    }

    @Test
    void filesWhoseRowsDiedTogetherAreErasedEvenlyOverThePeriod() {
        add(100, FULL, 1);
        assertThat(LongStream.of(0, 1, 5, 9, 10)
                        .mapToObj(day -> plan(day * DAY + 1, 1000).size()))
                .containsExactly(0, 10, 50, 90, 100);
    }

    @Test
    void aLoneDeadRowWaitsForItsDeadline() {
        add(100, FULL, 0);
        add(1, FULL, 1);
        assertThat(plan(10 * DAY - 1, 1)).isEmpty();
        assertThat(plan(10 * DAY, 1)).hasSize(1);
    }

    @Test
    void aRoundKeepsToItsBudgetAndBeginsWithTheMostUsefulWork() {
        add(50, FULL, FULL / 4);
        add(1, FULL, FULL / 2);
        add(10, 100, 0);

        List<List<DataFile>> groups = plan(0, 1);

        assertThat(groups).hasSizeBetween(8, 9);
        assertThat(groups.get(0)).hasSize(10);
        assertThat(groups.get(1)).map(DataFile::id).containsExactly(50L);
    }

    @Test
    void overdueErasureComesAfterJoinsButIsNotStarved() {
        add(50, FULL, 1);
        add(1600, FULL / 16, 0);

        assertThat(plan(20 * DAY, 1)).map(List::size).containsExactly(16, 16, 16, 16, 16, 16, 1, 1);
    }
}
