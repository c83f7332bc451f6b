package io.tidemark.timeline.change;

import static io.tidemark.timeline.Fixtures.commit;
import static io.tidemark.timeline.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.run.Run;
import io.tidemark.format.schema.Partition;
import io.tidemark.timeline.Fixtures;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.Stamp;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StateMachineTest {
    private TableState state = StateMachine.apply(TableState.UNBORN, new TableCreated(Fixtures.HEADER), 0);

    @Test
    void aRepeatGetsTheFirstInstantAndAPartCommitsOnce() {
        List<UploadName> upload = List.of(new UploadName(1, "a".repeat(32)));
        long first = record(commit(new Ledger.Claim("a", upload, List.of()), Map.of()));
        assertThat(record(commit("a"))).isEqualTo(first);
        assertThat(state.files().live().files()).isEqualTo(1);
        assertFails(commit(new Ledger.Claim("b", upload, List.of()), Map.of()), ErrorCode.REFUSED);
    }

    @Test
    void aRetryTooOldToJudgeIsExpired() {
        Committed ofPart =
                commit(new Ledger.Claim("a", List.of(new UploadName(1, "a".repeat(32))), List.of()), Map.of());
        Committed ofFile = commit(new Ledger.Claim("b", List.of(), List.of("file:///x")), Map.of());
        record(ofPart);
        record(ofFile);
        record(new Cleaned(1, record(commit("c")), List.of(), List.of()));
        assertFails(ofPart, ErrorCode.EXPIRED);
        assertFails(ofFile, ErrorCode.EXPIRED);
    }

    @Test
    void aFileThatWasWrittenAgainLosesItsPartition() {
        record(new Committed(
                new Ledger.Claim("a", List.of(), List.of()),
                List.of(new Part(Fixtures.file("a"), null, Map.of())),
                true));
        record(new FilesWithdrawn(
                List.of(0L), Map.of(0L, Fixtures.file("a").inPartition(new Partition(List.of("1"))))));
        assertThat(state.filesAt(state.instant()).map(file -> file.partition()))
                .containsOnlyNulls()
                .hasSize(1);
    }

    @Test
    void aVoidedFileCannotCommit() {
        record(new Cleaned(0, 0, List.of(), List.of("incoming/t/late")));
        assertFails(
                commit(new Ledger.Claim("late", List.of(), List.of("incoming/t/late")), Map.of()), ErrorCode.REFUSED);
    }

    @Test
    void theSnapshotInForceAtTheHorizonOutlivesIt() {
        record(commit("a"));
        long last = record(commit("b"));
        record(new Cleaned(plan(), 0, List.of(), List.of()));
        assertThat(state.snapshots()).containsOnlyKeys(last);
    }

    @Test
    void theFinalCheckWaitsForTheBackfillAndTheDebt() {
        record(commit("before"));
        long index = plan();
        record(commit(new Ledger.Claim("aware", List.of(), List.of()), Map.of(index, Fixtures.shards("own"))));
        record(commit("straggler"));
        assertThat(state.index(index).coverage().debt()).containsExactly(2L);
        assertFails(IndexReadied.whole(index), ErrorCode.REFUSED);
        backfill(index);
        assertFails(IndexReadied.whole(index), ErrorCode.REFUSED);
        record(new FilesCovered(record(new PinTaken(Pin.Kind.INDEX)), index, run(1, 2)));
        record(IndexReadied.whole(index));

        assertThat(state.index(index).ready()).isTrue();
        assertThat(state.index(index).coverage().runs().values().stream()
                        .flatMapToLong(stored -> Arrays.stream(stored.run().fileIds())))
                .containsExactlyInAnyOrder(0L, 1L, 2L, Run.DROPPED);
        record(new IndexFailed(index, "too late"));
        assertThat(state.index(index).ready()).isTrue();
    }

    @Test
    void theFinalCheckAllowsDebtOnlyAfterItsCut() {
        record(commit("before"));
        long index = plan();
        backfill(index);
        long first = record(commit("first"));
        long second = record(commit("second"));
        assertFails(new IndexReadied(index, first), ErrorCode.REFUSED);
        record(new FilesCovered(record(new PinTaken(Pin.Kind.INDEX)), index, run(1)));
        assertFails(new IndexReadied(index, second), ErrorCode.REFUSED);
        record(new IndexReadied(index, first));

        assertThat(state.index(index).ready()).isTrue();
        assertThat(state.index(index).coverage().debt()).containsExactly(2L);
    }

    @Test
    void theFinalCheckAllowsOnlyALittleDebtAfterItsCut() {
        record(commit("before"));
        long index = plan();
        backfill(index);
        IndexReadied check = new IndexReadied(index, state.instant());
        for (int file = 0; file < 1024; file++) {
            record(commit("straggler-" + file));
        }
        assertThat(StateMachine.decide(state, check)).isEqualTo(Verdict.RECORD);
        record(commit("one too many"));

        assertFails(check, ErrorCode.REFUSED);
    }

    @Test
    void aRangeFromBeforeAResetIsRefused() {
        record(commit("before"));
        long index = plan();
        record(new BackfillDivided(index, List.of()));
        long staleCut = sortAndCut(index);
        record(new SegmentReset(index, 0));
        assertThat(state.index(index).rowsDone()).isZero();
        sortAndCut(index);
        assertFails(new RangeMerged(index, 0, staleCut, 0, Fixtures.shards("stale")), ErrorCode.REFUSED);
    }

    @Test
    void theTailKeepsKeysThatARunningCompactionNeeds() {
        record(commit("a"));
        long firstRound = settle();
        long compaction = record(new PinTaken(Pin.Kind.COMPACT));
        long upsert = record(commit("b"));
        settle();
        assertThat(state.tail().commits()).containsOnlyKeys(upsert);

        record(new Compacted(compaction, List.of(0L), firstRound, Fixtures.file("output"), Map.of(), null));
        record(new PinEnded(compaction));
        assertThat(state.file(2).foldedThrough()).isEqualTo(firstRound);
        settle();
        assertThat(state.tail().commits()).isEmpty();
        assertThat(state.tail().keyCount()).isZero();
    }

    @Test
    void aCompactionThatTheTailHasOvertakenIsRefused() {
        record(commit("a"));
        long firstRound = settle();
        long rewrite = record(new PinTaken(Pin.Kind.REWRITE));
        record(commit("b"));
        settle();

        assertFails(
                new Compacted(rewrite, List.of(0L), firstRound, Fixtures.file("output"), Map.of(), null),
                ErrorCode.REFUSED);
    }

    @Test
    void aRoundThatAnotherHasOvertakenIsRefused() {
        record(commit("a"));
        long slow = record(new PinTaken(Pin.Kind.LOG));
        settle();

        assertFails(new DeletesLogged(slow, slow, List.of(), List.of()), ErrorCode.REFUSED);
    }

    @Test
    void aFenceEndsJobsButNotBuilds() {
        record(commit("a"));
        long index = plan();
        long compaction = record(new PinTaken(Pin.Kind.COMPACT));
        record(new Fenced("other"));
        assertFails(new Compacted(compaction, List.of(0L), 0, null, Map.of(), null), ErrorCode.REFUSED);
        assertThat(state.pinned(index)).isTrue();
    }

    @Test
    void expiringAFileRemovesItsDebt() {
        long index = plan();
        record(commit("a"));
        long settled = settle();
        long removed = record(
                new Compacted(record(new PinTaken(Pin.Kind.COMPACT)), List.of(0L), settled, null, Map.of(), null));
        assertFails(new Cleaned(removed - 1, 0, List.of(0L), List.of()), ErrorCode.REFUSED);
        record(new Cleaned(removed, 0, List.of(0L), List.of()));
        assertThat(state.index(index).coverage().debt()).isEmpty();
    }

    @Test
    void aFirstImportForgetsEarlierDeletes() {
        Part delete = new Part(null, commit("unused").parts().getFirst().keys(), Map.of());
        record(new Committed(new Ledger.Claim("delete", List.of(), List.of()), List.of(delete), false));
        Part imported = new Part(Fixtures.file("imported"), null, Map.of());
        record(new Committed(new Ledger.Claim("import", List.of(), List.of()), List.of(imported), true));
        assertThat(state.tail().commits()).isEmpty();
    }

    @Test
    void aBadPlanChangesNothing() {
        plan();
        assertFails(new IndexPlanned("other", "by_postcode", List.of("postcode"), null, 0), ErrorCode.EXISTS);
        assertFails(new IndexPlanned("other", "x", List.of("absent"), null, 0), ErrorCode.INVALID);
        assertFails(new IndexPlanned("other", "../x", List.of("id"), null, 0), ErrorCode.INVALID);
    }

    @Test
    void aSlowerClockDoesNotPutACommitIntoThePast() {
        state = StateMachine.apply(state, commit("a"), 10);
        state = StateMachine.apply(state, commit("b"), 50);
        state = StateMachine.apply(state, commit("behind"), 20);
        assertThat(state.instantAt(30)).hasValue(2);
        assertThat(state.instantAt(50)).hasValue(4);
        assertThat(state.history().values()).extracting(Event::timeMillis).containsExactly(0L, 10L, 50L, 50L);
        assertThat(state.lastStampedBy(30)).hasValue(new Stamp(4, 20));

        state = StateMachine.apply(state, new Cleaned(4, 0, List.of(), List.of()), 30);
        state = StateMachine.apply(state, commit("still behind"), 40);
        assertThat(state.history().values()).extracting(Event::timeMillis).containsExactly(50L, 50L);
        assertThat(state.instantAt(45)).isEmpty();
    }

    private long plan() {
        return record(new IndexPlanned("plan", "by_postcode", List.of("postcode"), null, 0));
    }

    private void backfill(long index) {
        record(new BackfillDivided(index, List.of()));
        record(new RangeMerged(index, 0, sortAndCut(index), 0, Fixtures.shards("merged")));
    }

    private long sortAndCut(long index) {
        record(new PieceSorted(index, 0, new Segment.Piece(0, 1, run(0))));
        return record(new SegmentCut(index, 0, List.of()));
    }

    private long settle() {
        long pin = record(new PinTaken(Pin.Kind.LOG));
        record(new DeletesLogged(pin, pin, List.of(), List.of()));
        record(new PinEnded(pin));
        return pin;
    }

    private long record(Change change) {
        if (StateMachine.decide(state, change) instanceof Verdict.AlreadyDone done) {
            return done.instant();
        }
        state = StateMachine.apply(state, change, 0);
        return state.instant();
    }

    private void assertFails(Change change, ErrorCode code) {
        assertThatThrownBy(() -> StateMachine.decide(state, change))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
