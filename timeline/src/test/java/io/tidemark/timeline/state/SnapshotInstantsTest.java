package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.IndexesPlanned;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.SourceCompared;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.change.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotInstantsTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    private final TableState first = follow(
            apply(TableState.UNBORN, new FollowingBegun(new SourceName("lake", "db.events"), "uuid")),
            1,
            SnapshotInstants.ANEW);

    @Test
    void aSnapshotGetsItsInstantWhateverIsRecordedBeforeIt() {
        long named = follow(follow(first, 2, 1), 5, 3).instant();

        TableState busy = follow(withOtherRecords(follow(withOtherRecords(first, 1000), 2, 1), 2000), 5, 3);

        assertThat(SnapshotInstants.mayNameNext(first)).isTrue();
        assertThat(busy.instant()).isEqualTo(named);
        busy.checkReadable(named);
        busy.checkReadable(named - 1);
    }

    @Test
    void anInstantThatOtherRecordsHavePassedStillStandsForItsSnapshot() {
        List<Long> named = List.of(
                follow(first, 2, 1).instant(), follow(follow(first, 2, 1), 3, 1).instant());
        TableState passed = withOtherRecords(first, 3000);
        assertThat(SnapshotInstants.mayNameNext(passed)).isFalse();
        assertExpired(passed, named.getFirst());
        assertThat(SnapshotInstants.mayAwaitItsSnapshot(passed, named.getFirst()))
                .isTrue();

        TableState late = follow(follow(passed, 2, 1), 3, 1);

        named.forEach(late::checkReadable);
        assertThat(named.stream()
                        .map(instant -> late.snapshots().get(SnapshotInstants.resolve(late, instant)))
                        .map(Snapshot::id))
                .containsExactly(2L, 3L);
        assertExpired(late, follow(first, 7, 1).instant());
        assertThat(SnapshotInstants.mayNameNext(late)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {SnapshotInstants.ANEW, SnapshotInstants.UNCOUNTED, SnapshotInstants.REACH + 1})
    void aSnapshotThatIsFollowedInAnotherWayPassesAllThatReadsMayHaveNamed(int distance) {
        TableState other = follow(first, 2, distance);

        assertExpired(other, follow(first, 2, 1).instant());
        assertExpired(other, follow(first, 9, SnapshotInstants.REACH).instant());
        other.checkReadable(other.instant() - 1);
    }

    @Test
    void aRestartKeepsTheInstantsThatReadsGaveOutAndNoLaterOnes() {
        TableState read = first;
        TableState restarted = apply(first, new Fenced("server", first.instant(), NOW_MILLIS * 1000 - 100_000_000));
        for (int id = 2; id < 2 + SnapshotInstants.REACH + 2; id++) {
            read = follow(read, id, 1);
            restarted = follow(restarted, id, 1);
            if (id < 2 + SnapshotInstants.REACH) {
                assertThat(SnapshotInstants.resolve(restarted, read.instant())).isEqualTo(restarted.instant());
                restarted.checkReadable(read.instant());
            } else {
                assertExpired(restarted, read.instant());
            }
        }
    }

    @Test
    void restartsInTheMiddleOfABacklogKeepTheInstantsThatReadsGaveOutBeforeEach() {
        List<Long> namesOfTheLast = new ArrayList<>();
        TableState recorded = first;
        for (int next = 2; next < 5; next++) {
            TableState read = recorded;
            for (int id = next; id <= 5; id++) {
                read = follow(read, id, 1);
            }
            namesOfTheLast.add(read.instant());
            long skipTo = NOW_MILLIS * 1000 - (10 - next) * 100_000_000L;
            recorded = follow(apply(recorded, new Fenced("server", recorded.instant(), skipTo)), next, 1);
        }
        TableState behind = recorded;
        TableState level = follow(behind, 5, 1);

        assertThat(namesOfTheLast).doesNotHaveDuplicates().allSatisfy(name -> {
            assertThat(SnapshotInstants.mayAwaitItsSnapshot(behind, name)).isTrue();
            assertThat(SnapshotInstants.mayAwaitItsSnapshot(level, name)).isFalse();
            assertThat(SnapshotInstants.resolve(level, name)).isEqualTo(level.instant());
            level.checkReadable(name);
        });
    }

    @Test
    void theInstantOfASnapshotThatWasTakenBackIsExpiredAlsoBeforeTheLogPassesIt() {
        long named = follow(first, 2, 1).instant();

        assertExpired(first, named);
        assertThatThrownBy(() -> first.checkReadable(named + 1)).hasMessageContaining("Invalid instant");
    }

    @Test
    void anotherCommitOfTheSameNumberDoesNotTakeTheInstant() {
        TableState restored = withOtherRecords(follow(first, 7, 1), 1);

        assertExpired(restored, follow(first, 2, 1).instant());
    }

    @Test
    void instantsNeverOutrunTheClock() {
        TableState state = apply(first, new Fenced("server", first.instant(), NOW_MILLIS * 1000 - 10_000_000));
        for (int id = 2; id < 5000; id++) {
            state = follow(state, id, id % 100 == 0 ? SnapshotInstants.ANEW : 1);
        }
        assertThat(state.instant()).isLessThan(NOW_MILLIS * 1000 + 5000);
    }

    @Test
    void aSourceThatDoesNotCountItsCommitsSkipsNoInstant() {
        TableState uncounted = follow(first, 2, SnapshotInstants.UNCOUNTED);

        assertThat(SnapshotInstants.mayNameNext(uncounted)).isFalse();
        assertThat(follow(uncounted, 3, SnapshotInstants.UNCOUNTED).instant()).isEqualTo(uncounted.instant() + 1);
    }

    @Test
    void eachIndexOfAPlanGetsAnInstantThatIsNoName() {
        Schema schema = Schemas.create(List.of(new ColumnDefinition("n", "long", false)), List.of());
        TableState created = apply(
                TableState.UNBORN, new TableCreated(new TableHeader("id", "t", schema, Retention.DEFAULT, false)));
        TableState state = follow(
                apply(
                        apply(created, new LevelRaised(6)),
                        new FollowingBegun(new SourceName("lake", "db.events"), "uuid")),
                1,
                SnapshotInstants.ANEW);
        List<IndexPlanned> plans = Stream.of("a", "b", "c", "d")
                .map(name -> new IndexPlanned("request", name, List.of("n"), null, 0))
                .toList();
        state = withOtherRecords(state, 2040);

        List<Integer> leftByOldRecords = new ArrayList<>();
        for (int i = 0; i < 10; i++, state = withOtherRecords(state, 1)) {
            TableState before = state;
            TableState planned = apply(before, new IndexesPlanned(plans, true));
            assertThat(planned.indexes().values()).hasSize(4).allSatisfy(index -> {
                assertThat(index.id() % 4096).isGreaterThanOrEqualTo(2048);
                assertThat(index.plan().sharedInstant()).isEqualTo(planned.instant());
            });

            IndexesPlanned old = new IndexesPlanned(plans, false);
            leftByOldRecords.add(apply(before, old).indexes().size());
            if (planned.instant() - planned.index("a").id() == 3) {
                assertThat(old.decide(before)).isEqualTo(Verdict.RECORD);
            } else {
                assertThatThrownBy(() -> old.decide(before)).hasMessageContaining("one at a time");
            }
        }
        assertThat(leftByOldRecords).containsSequence(4, 3, 2, 4);
    }

    private static void assertExpired(TableState state, long instant) {
        assertThatThrownBy(() -> state.checkReadable(instant))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.EXPIRED));
    }

    private static TableState withOtherRecords(TableState before, int count) {
        TableState state = before;
        for (int i = 0; i < count; i++) {
            state = apply(state, new SourceCompared(1));
            state.checkReadable(state.instant());
        }
        return state;
    }

    private static TableState follow(TableState state, long id, int distance) {
        SourceSnapshot snapshot = new SourceSnapshot(id, id - 1, id, "append", "list-" + id);
        return apply(
                state,
                new SnapshotsFollowed(
                        List.of(new SnapshotsFollowed.Step(snapshot, id, List.of(), List.of())
                                .after(distance, Naming.of(snapshot.listing()))),
                        null));
    }

    private static TableState apply(TableState state, Change change) {
        return StateMachine.apply(state, change, NOW_MILLIS);
    }
}
