package io.tidemark.timeline.log;

import static io.tidemark.timeline.Fixtures.commit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.Fixtures;
import io.tidemark.timeline.change.BackfillDivided;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.PieceSorted;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
    private static final String SLOT_3 = "log/t1/slots/0000000000000003";

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();

    @BeforeEach
    void createTable() {
        new TableLog(store, "t1").create(Fixtures.HEADER, 0);
    }

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlotThatLandsAfterItsTrimStillCountsAsPartOfTheLog(boolean logGoesOn) {
        ObjectStore alone = new MemoryStore();
        TableLog log = new TableLog(alone, "t1");
        log.create(Fixtures.HEADER, 0);
        byte[] first = alone.get(log.numbered().slot(1));
        Timeline timeline = new Timeline(log, scheduler);
        Sequencer sequencer = Sequencer.takeOver(timeline, scheduler, timeline.fresh(), "server");
        scheduler.await(sequencer.submit(Fixtures.commit("a"), Duration.ZERO));
        log.writeCheckpoint(timeline.fresh());
        log.trimThrough(timeline.fresh().slot());
        if (logGoesOn) {
            scheduler.await(sequencer.submit(Fixtures.commit("b"), Duration.ZERO));
        }
        assertThat(log.holdsOnly(_ -> true, 9)).isTrue();

        log.numbered().tryWrite(1, first);

        assertThat(log.holdsOnly(_ -> true, 9)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "drafts/token-"})
    void aCopyOrDraftThatOutlivesItsSlotStillCountsAsPartOfTheLog(String kind) {
        ObjectStore alone = new MemoryStore();
        TableLog log = new TableLog(alone, "t1");
        log.create(Fixtures.HEADER, 0);
        Head head = new Timeline(log, scheduler).fresh();
        log.writeCheckpoint(head);
        alone.put(
                log.nearWitness().folder() + Witness.COPIES + LogNames.digits(0),
                new Envelope("TMCL", 1).seal(new byte[0]));
        log.trimThrough(head.slot());
        assertThat(log.holdsOnly(_ -> false, 9)).isTrue();

        alone.put(log.nearWitness().folder() + Witness.COPIES + kind + LogNames.digits(head.slot()), new byte[99]);

        assertThat(log.holdsOnly(_ -> false, 9)).isFalse();
        log.trimThrough(head.slot());
        assertThat(log.holdsOnly(_ -> false, 9)).isTrue();
    }

    @Test
    void aBatchIsDecidedAgainstItsOwnEarlierRecords() {
        Sequencer sequencer = lead(store);
        CompletableFuture<Outcome> first = sequencer.submit(commit("a"), Duration.ofHours(1));
        assertThat(record(sequencer, commit("a")))
                .isEqualTo(scheduler.await(first).instant());
        assertThat(follower(store).fresh().state().files().live().files()).isEqualTo(1);
    }

    @Test
    void otherServersCanLearnOfABatchBeforeAnyCommandSeesIt() {
        AtomicReference<Sequencer> sequencer = new AtomicReference<>();
        List<Long> seenBeforeTelling = new ArrayList<>();
        Timeline timeline = new Timeline(new TableLog(store, "t1"), scheduler, _ -> {}, new Timeline.SlotListener() {
            @Override
            public void published(Head head, byte[] batch) {
                if (sequencer.get() instanceof Sequencer leading) {
                    seenBeforeTelling.add(leading.state().instant());
                }
            }
        });
        sequencer.set(Sequencer.takeOver(timeline, scheduler, timeline.fresh(), "server"));
        long instant = record(sequencer.get(), commit("a"));
        assertThat(seenBeforeTelling).containsExactly(instant - 1);
    }

    @Test
    void aLargeCommitTakesItsTurnInASlotOfItsOwnAndUsesUpEachFile() {
        Sequencer sequencer = lead(store);
        List<String> files =
                IntStream.range(0, 5000).mapToObj(i -> "s3://lake/" + i).toList();
        Committed large = new Committed(
                new Ledger.Claim("large", List.of(), files),
                files.stream().flatMap(file -> commit(file).parts().stream()).toList(),
                false);

        sequencer.submit(commit("a"), Duration.ofHours(1));
        Author.actingAs("ana", () -> sequencer.submit(large, Duration.ofHours(1)));
        sequencer.submit(large, Duration.ofHours(1));
        record(sequencer, commit("b"));

        assertThat(TableLog.decode(store.get("log/t1/slots/0000000000000004"), "slot")
                        .changes())
                .containsExactly(large);
        TableState replayed = follower(store).fresh().state();
        assertThat(replayed.history().tailMap(3L).values())
                .extracting(Event::detail, Event::caller)
                .containsExactly(tuple("a", null), tuple("large", "ana"), tuple("b", null));
        assertThat(replayed.files().all())
                .extracting(file -> file.source().location())
                .containsExactlyElementsOf(Stream.of(List.of("a"), files, List.of("b"))
                        .flatMap(List::stream)
                        .toList());
        assertThat(files).noneMatch(replayed.ledger()::canStillCommit);
        assertThatThrownBy(() ->
                        replayed.ledger().judge(new Ledger.Claim("again", List.of(), List.of("new", files.get(77)))))
                .hasMessageContaining(files.get(77) + " was already committed");
    }

    @Test
    void eachChangeKeepsItsOwnCaller() {
        Sequencer sequencer = lead(store);
        Author.actingAs("ana", () -> sequencer.submit(commit("a"), Duration.ofHours(1)));
        Author.actingAs("repeat", () -> sequencer.submit(commit("a"), Duration.ofHours(1)));
        sequencer.submit(commit("b"), Duration.ofHours(1));
        Author.actingAs("bo", () -> record(sequencer, commit("c")));
        assertThat(follower(store).fresh().state().history().tailMap(3L).values())
                .extracting(Event::caller)
                .containsExactly("ana", null, "bo");
    }

    @Test
    void aPutWhoseReplyIsLostIsRecognised() {
        Set<String> tried = ConcurrentHashMap.newKeySet();
        Sequencer sequencer = lead(new ForwardingStore(store) {
            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                boolean won = inner.putIfAbsent(location, bytes);
                if (tried.add(location)) {
                    throw ErrorCode.UNAVAILABLE.error("timed out");
                }
                return won;
            }
        });
        assertThat(record(sequencer, commit("a")))
                .isEqualTo(3)
                .isEqualTo(follower(store).fresh().state().instant());
    }

    @Test
    void aFencedSequencerThatWinsADeletedSlotAcknowledgesNothing() {
        Timeline lagging = follower(store);
        Sequencer paused = lead(store);
        lagging.fresh();
        record(lead(store), commit("kept"));
        trimToTheEnd();

        assertThatThrownBy(() -> record(paused, commit("lost"))).hasMessageContaining("unknown");
        assertThat(store.stat(SLOT_3)).isPresent();
        assertThat(lagging.fresh()
                        .state()
                        .retainedFiles()
                        .map(file -> file.source().location()))
                .containsExactly("kept");
    }

    @Test
    void aReadOvertakesAStuckConfirmationAndSeesLaterCommits() {
        AtomicBoolean stickOnce = new AtomicBoolean();
        CompletableFuture<Boolean> stuck = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        Timeline timeline = follower(new ForwardingStore(store) {
            @Override
            public Optional<ObjectInfo> stat(String location) {
                if (stickOnce.getAndSet(false)) {
                    stuck.complete(true);
                    scheduler.await(released);
                }
                return inner.stat(location);
            }
        });
        Sequencer sequencer = lead(store);
        timeline.fresh();
        stickOnce.set(true);
        CompletableFuture<Head> first = scheduler.fork(timeline::fresh);
        scheduler.await(stuck);

        long instant = record(sequencer, commit("a"));

        assertThat(timeline.fresh().state().instant()).isEqualTo(instant);
        released.complete(true);
        scheduler.await(first);
        assertThat(timeline.known().state().instant()).isEqualTo(instant);
    }

    @Test
    void aPreviewListenerHearsOfACommitOnceAndBeforeAnyReadSeesIt() {
        Sequencer sequencer = lead(store);
        List<Change> sighted = new ArrayList<>();
        CompletableFuture<Head> whenSighted = new CompletableFuture<>();
        AtomicReference<Timeline> timeline = new AtomicReference<>();
        timeline.set(new Timeline(new TableLog(store, "t1"), scheduler, changes -> {
            if (changes.get().get(0) instanceof Committed commit) {
                sighted.add(commit);
                whenSighted.complete(timeline.get().known());
            }
        }));
        Head before = timeline.get().fresh();

        record(sequencer, commit("a"));
        timeline.get().fresh();
        timeline.get().fresh();

        assertThat(sighted).hasSize(1);
        assertThat(whenSighted).isCompletedWithValue(before);
    }

    @Test
    void aCheckpointHoldsTheWholeState() {
        Sequencer sequencer = lead(store);
        record(sequencer, commit("a"));
        long index = record(sequencer, new IndexPlanned("plan", "by_id", List.of("id"), null, 5));
        record(sequencer, commit("straggler"));
        record(sequencer, new BackfillDivided(index, List.of()));
        record(sequencer, new PieceSorted(index, 0, new Segment.Piece(0, 1, Fixtures.run(0))));
        record(sequencer, new PinTaken(Pin.Kind.SETTLE));
        trimToTheEnd();

        TableState loaded = follower(store).fresh().state();
        assertThat(Smile.write(loaded)).isEqualTo(Smile.write(sequencer.state()));
        assertThat(record(lead(store), commit("a"))).isEqualTo(3);
    }

    @Test
    void aLostOrCorruptSlotIsNamed() {
        Sequencer sequencer = lead(store);
        record(sequencer, commit("a"));
        record(sequencer, commit("b"));
        byte[] bytes = store.get(SLOT_3);
        store.delete(List.of(SLOT_3));
        assertThatThrownBy(() -> follower(store).fresh())
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining(SLOT_3);
        bytes[bytes.length / 2] ^= 1;
        store.put(SLOT_3, bytes);
        assertThatThrownBy(() -> follower(store).fresh())
                .hasMessageContaining(SLOT_3)
                .hasMessageContaining("checksum");
    }

    private void trimToTheEnd() {
        Timeline timeline = follower(store);
        Head end = timeline.fresh();
        timeline.log().writeCheckpoint(end);
        timeline.log().trimThrough(end.slot());
    }

    private Timeline follower(ObjectStore view) {
        return new Timeline(new TableLog(view, "t1"), scheduler);
    }

    private Sequencer lead(ObjectStore view) {
        Timeline timeline = follower(view);
        return Sequencer.takeOver(timeline, scheduler, timeline.fresh(), "server");
    }

    private long record(Sequencer sequencer, Change change) {
        return scheduler.await(sequencer.submit(change, Duration.ZERO)).instant();
    }
}
