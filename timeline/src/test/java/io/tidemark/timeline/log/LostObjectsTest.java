package io.tidemark.timeline.log;

import static io.tidemark.timeline.Fixtures.commit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.NearStore;
import io.tidemark.timeline.Fixtures;
import io.tidemark.timeline.change.LevelRaised;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.pcollections.TreePMap;

/** Of a numbered log. Slot 1 creates the table and slot 2 is the first fence, so the first commit is in slot 3. */
class LostObjectsTest {
    private static final String WITNESS = "witness/t1/";

    private final SystemScheduler threads = new SystemScheduler();
    private final AtomicLong nanos = new AtomicLong();
    private final ObjectStore store = new MemoryStore();

    /** Its time passes only when a test says so, and its waits do not run out on a busy machine. */
    private final Scheduler scheduler = new Scheduler() {
        @Override
        public long nowMillis() {
            return threads.nowMillis();
        }

        @Override
        public long nanoTime() {
            return nanos.get();
        }

        @Override
        public RandomGenerator random() {
            return threads.random();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return threads.fork(work);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return threads.awaitDone(future, timeout.multipliedBy(100));
        }
    };

    @BeforeEach
    void createTable() {
        new TableLog(store, "t1").create(Fixtures.HEADER, 0);
    }

    @AfterEach
    void stop() {
        threads.close();
    }

    @Test
    void theNewestSlotIsMissedUntilItIsBack() {
        record(lead(store), "a");
        byte[] lost = store.get(slot(3));
        store.delete(List.of(slot(3)));
        Timeline restarted = follower(store);

        assertMisses(slot(3), restarted::fresh);
        assertThat(restarted.loaded()).isFalse();

        store.put(slot(3), lost);
        assertThat(restarted.fresh().slot()).isEqualTo(3);
    }

    @Test
    void anOperatorCanGiveUpTheLostSlots() {
        record(lead(store), "a");
        store.delete(List.of(slot(3)));
        assertThatThrownBy(follower(store)::fresh).hasMessageContaining("--cut-log t1");

        LogCut.plan(store, "t1", scheduler).apply();

        assertThat(record(lead(store), "b")).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyStandsInForASlotThatIsLostOrRotten(boolean rotten) {
        Sequencer sequencer = lead(store);
        scheduler.await(sequencer.submit(new LevelRaised(FeatureLevel.LEAST), Duration.ZERO));
        record(sequencer, "a");
        long latest = record(sequencer, "b");
        store.delete(List.of(slot(4)));
        if (rotten) {
            store.put(slot(4), new byte[99]);
        }

        assertThat(follower(store).fresh().state().instant()).isEqualTo(latest);
        assertThat(record(lead(store), "c")).isGreaterThan(latest);
    }

    @Test
    void aWitnessThatIsGoneShowsALossToo() {
        Sequencer sequencer = lead(store);
        scheduler.await(sequencer.submit(new LevelRaised(FeatureLevel.LEAST), Duration.ZERO));
        Timeline paused = follower(store);
        paused.fresh();
        record(sequencer, "a");
        // A commit with a copy does not wait for its entry, which would bring the witness back after its loss.
        await().atMost(Duration.ofMinutes(1)).until(() -> isWitnessed(3) && isWitnessed(4));
        store.delete(List.of(slot(4)));
        lose(WITNESS);
        pause();

        assertMisses(WITNESS, follower(store)::fresh);
        assertMisses(WITNESS, paused::fresh);
        assertMisses(WITNESS, paused::freshAndWhole);
    }

    @Test
    void aReaderThatWasAwayMissesSlotsThatItNeverSaw() {
        Sequencer sequencer = lead(store);
        Timeline paused = follower(store);
        paused.fresh();
        record(sequencer, "a");
        store.delete(List.of(slot(3)));
        pause();

        assertMisses(slot(3), paused::fresh);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderWithNoPauseMissesASlotThatIsLostAtOnce(boolean near) {
        Sequencer sequencer = lead(store);
        Timeline follower = follower(near ? new NearStore(store) : store);
        follower.fresh();
        record(sequencer, "a");
        long latest = record(sequencer, "b");
        byte[] lost = store.get(slot(4));
        store.delete(List.of(slot(4)));

        assertMisses(slot(4), follower::fresh);

        store.put(slot(4), lost);
        assertThat(follower.fresh().state().instant()).isEqualTo(latest);
    }

    @Test
    void aSlotThatIsWrittenJustBehindAReaderIsNotTakenForLost() {
        Sequencer sequencer = lead(store);
        AtomicBoolean commits = new AtomicBoolean();
        Timeline follower = follower(new ForwardingStore(store) {
            @Override
            public Optional<ObjectInfo> stat(String location) {
                if (location.matches(WITNESS + "[0-9]+") && commits.get()) {
                    record(sequencer, scheduler.uniqueName());
                }
                return inner.stat(location);
            }
        });
        follower.fresh();
        commits.set(true);

        assertThat(follower.fresh().slot()).isEqualTo(3);
        assertThat(follower.fresh().slot()).isEqualTo(5);
    }

    @Test
    void aTrimLeavesTheWitnessesOfLaterSlots() {
        Sequencer sequencer = lead(store);
        Timeline follower = follower(store);
        Head checkpointed = follower.fresh();
        record(sequencer, "a");
        record(sequencer, "b");
        follower.log().writeCheckpoint(checkpointed);
        follower.log().trimThrough(checkpointed.slot());
        store.delete(List.of(slot(3)));

        assertMisses(slot(3), follower::fresh);
    }

    @Test
    void tidyingLeavesTheWitnessesThatAReaderMayStillNeed() {
        Sequencer sequencer = lead(store);
        Timeline follower = follower(store);
        follower.fresh();
        IntStream.range(0, 200).forEach(file -> record(sequencer, "f" + file));
        store.delete(List.of(slot(3)));

        assertMisses(slot(3), follower::fresh);
    }

    @Test
    void nobodyTakesOverInAHoleEvenWithNoWitness() {
        Sequencer sequencer = lead(store);
        Timeline behind = follower(store);
        behind.fresh();
        List.of("a", "b", "c").forEach(file -> record(sequencer, file));
        store.delete(List.of(slot(3), slot(4)));
        lose(WITNESS);

        assertMisses(slot(3), behind::freshAndWhole);
        assertMisses(slot(3), behind::fresh);
    }

    @Test
    void onlyAServerThatHasKeptInStepTakesOverWithoutTheWitnessOfASeparateLogStore() {
        AtomicBoolean mainIsAway = new AtomicBoolean();
        Sequencer sequencer = lead(store);
        Timeline follower = follower(new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                if (folder.startsWith(WITNESS) && mainIsAway.get()) {
                    throw ErrorCode.UNAVAILABLE.error("The main store is away");
                }
                return inner.list(folder, limit);
            }

            @Override
            public String uriOf(String location) {
                return (location.startsWith("log/") ? "logs:" : "main:") + location;
            }
        });
        follower.reach(record(sequencer, "a"));
        mainIsAway.set(true);

        for (int round = 0; round < 5; round++) {
            pause();
            assertThat(follower.freshAndWhole().slot()).isEqualTo(3);
        }

        record(sequencer, "b");
        store.delete(List.of(slot(4)));
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        assertThatThrownBy(follower::freshAndWhole).hasMessageContaining("away");
        mainIsAway.set(false);
        assertMisses(slot(4), follower::freshAndWhole);
    }

    @Test
    void aSeparateLogStoreShowsASlotThatIsLostAtOnceWithoutTheMainStore() {
        ObjectStore apart = new ForwardingStore(store) {
            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                if (location.startsWith(WITNESS)) {
                    throw ErrorCode.UNAVAILABLE.error("The main store is full");
                }
                return inner.putIfAbsent(location, bytes);
            }

            @Override
            public String uriOf(String location) {
                return (location.startsWith("log/") ? "logs:" : "main:") + location;
            }
        };
        Sequencer sequencer = lead(apart);
        Timeline follower = follower(apart);
        follower.fresh();
        record(sequencer, "a");
        store.delete(List.of(slot(3)));

        assertMisses(slot(3), follower::fresh);
        assertMisses(slot(3), follower(apart)::fresh);
    }

    @Test
    void listingsOfSlotsPassOverThoseThatWereTrimmed() {
        Sequencer sequencer = lead(store);
        record(sequencer, "a");
        trimToTheEnd();
        record(sequencer, "b");
        List<String> starts = new CopyOnWriteArrayList<>();
        Timeline timeline = follower(new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                return listAfter(folder, folder, limit);
            }

            @Override
            public List<ObjectInfo> listAfter(String folder, String after, int limit) {
                if (folder.endsWith("/slots/")) {
                    starts.add(after);
                }
                return inner.listAfter(folder, after, limit);
            }
        });

        Head end = timeline.freshAndWhole();
        assertThat(timeline.log().oldestSlotMillis()).isPresent();
        timeline.log().writeCheckpoint(end);
        timeline.log().trimFromBoundaryThrough(end.slot());

        assertThat(starts).isNotEmpty().allMatch(after -> after.compareTo(slot(3)) >= 0);
        assertThat(store.list("log/t1/slots/", 9)).isEmpty();
    }

    @Test
    void aListingThatNeverEndsStopsNoLogThatHasAWitness() {
        long latest = record(lead(store), "a");
        CompletableFuture<?> never = new CompletableFuture<>();
        AtomicLong listings = new AtomicLong();
        ObjectStore stuck = new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> listAfter(String folder, String after, int limit) {
                listings.incrementAndGet();
                threads.await(never);
                return List.of();
            }
        };
        Timeline timeline = new Timeline(new TableLog(stuck, "t1"), threads);

        assertThat(timeline.fresh().state().instant()).isEqualTo(latest);
        assertThat(timeline.freshAndWhole().state().instant()).isEqualTo(latest);
        assertThat(listings.get()).isLessThanOrEqualTo(1);
        never.complete(null);
    }

    @Test
    void aLogThatCannotBeReadSaysSoUntilItCan() {
        record(lead(store), "a");
        byte[] lost = store.get(slot(3));
        store.delete(List.of(slot(3)));
        Timeline timeline = follower(store);
        assertMisses(slot(3), timeline::fresh);
        assertThat(timeline.isUnreadable()).isFalse();

        nanos.addAndGet(Duration.ofSeconds(10).toNanos());
        assertMisses(slot(3), timeline::fresh);
        assertThat(timeline.isUnreadable()).isTrue();

        store.put(slot(3), lost);
        timeline.fresh();
        assertThat(timeline.isUnreadable()).isFalse();
    }

    @Test
    void aDeposedSequencerAcknowledgesNothingInThePlaceOfALostFence() {
        Sequencer paused = lead(store);
        record(lead(store), "kept");
        store.delete(List.of(slot(3)));
        lose(WITNESS);
        pause();

        assertThatThrownBy(() -> record(paused, "lost")).hasMessageContaining("unknown");
    }

    @Test
    void aDeposedSequencerDoesNotWriteOverTheLostSlotsOfItsSuccessor() {
        Sequencer paused = lead(store);
        record(lead(store), "kept");
        store.delete(List.of(slot(3), slot(4)));
        pause();

        assertThatThrownBy(() -> record(paused, "lost")).hasMessageContaining("unknown");
        assertMisses(slot(3), follower(store)::fresh);
    }

    @Test
    void aDeposedSequencerLeavesALostFenceEmptyThoughItWasTheLastSlot() {
        Sequencer paused = lead(store);
        lead(store);
        store.delete(List.of(slot(3)));
        pause();

        assertThatThrownBy(() -> record(paused, "lost")).hasMessageContaining("unknown");
        assertMisses(slot(3), follower(store)::fresh);
    }

    @Test
    void aSequencerThatIsPausedInItsPutAcknowledgesNothingInThePlaceOfALostFence() {
        AtomicBoolean pauses = new AtomicBoolean();
        Sequencer paused = lead(new ForwardingStore(store) {
            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                if (location.equals(slot(3)) && !pauses.getAndSet(true)) {
                    lead(store);
                    store.delete(List.of(slot(3)));
                    pause();
                }
                return inner.putIfAbsent(location, bytes);
            }
        });

        assertThatThrownBy(() -> record(paused, "lost")).hasMessageContaining("unknown");
    }

    @Test
    void aDamagedFirstCheckpointIsReplayedPastAndWrittenAgainBeforeATrim() {
        long latest = record(lead(store), "a");
        Timeline writer = follower(store);
        writer.log().writeCheckpoint(writer.fresh());
        damageNewestCheckpoint();
        assertThat(follower(store).fresh().state().instant()).isEqualTo(latest);

        trimToTheEnd();

        assertThat(follower(store).fresh().state().instant()).isEqualTo(latest);
    }

    /** A folder, and MinIO, read the names first and leave out those that have gone since. */
    @Test
    void aListingBesideATrimHidesNoLog() {
        Sequencer sequencer = lead(store);
        AtomicBoolean trims = new AtomicBoolean();
        ObjectStore listsInTwoSteps = new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                List<ObjectInfo> names = inner.list(folder, limit);
                if (folder.endsWith("/checkpoints/") && trims.getAndSet(false)) {
                    record(sequencer, scheduler.uniqueName());
                    trimToTheEnd();
                }
                return names.stream()
                        .filter(name -> inner.stat(name.location()).isPresent())
                        .toList();
            }
        };
        Timeline behind = follower(listsInTwoSteps);
        behind.fresh();
        record(sequencer, "a");
        trimToTheEnd();

        trims.set(true);
        assertThat(behind.fresh().slot()).isEqualTo(4);
        trims.set(true);
        assertThat(new TableLog(listsInTwoSteps, "t1").started()).isTrue();
    }

    @Test
    void aLostBoundaryHidesNoTrim() {
        Sequencer paused = lead(store);
        Timeline lagging = follower(store);
        Head old = lagging.fresh();
        long kept = record(lead(store), "kept");
        trimToTheEnd();
        lagging.log().writeCheckpoint(old);
        lose("log/t1/boundaries/");
        pause();

        assertThatThrownBy(() -> record(paused, "lost")).hasMessageContaining("unknown");
        assertThat(lagging.fresh().state().instant()).isEqualTo(kept);
    }

    @Test
    void aBoundaryThatIsLostAtOnceHidesNoTrim() {
        Sequencer sequencer = lead(store);
        Timeline follower = follower(store);
        follower.fresh();
        record(sequencer, "a");
        long latest = record(sequencer, "b");
        trimToTheEnd();
        lose("log/t1/boundaries/");

        assertThat(follower.fresh().state().instant()).isEqualTo(latest);
    }

    @Test
    void aDeposedSequencersSlotAndCheckpointHideNoTrim() {
        Sequencer paused = lead(store);
        Timeline lagging = follower(store);
        Head old = lagging.fresh();
        Sequencer next = lead(store);
        trimToTheEnd();
        long kept = record(next, "kept");
        lose("log/t1/boundaries/");
        pause();

        assertThatThrownBy(() -> record(paused, "lost")).hasMessageContaining("unknown");
        lagging.log().writeCheckpoint(old);

        assertThat(lagging.fresh().state().instant()).isEqualTo(kept);
    }

    @Test
    void aLostBoundaryHidesNoLaterOne() {
        Sequencer sequencer = lead(store);
        trimToTheEnd();
        Timeline knowsIt = follower(store);
        knowsIt.fresh();
        lose("log/t1/boundaries/");
        Timeline neverSawIt = follower(store);
        neverSawIt.fresh();

        long latest = record(sequencer, "a");
        trimToTheEnd();

        assertThat(knowsIt.fresh().state().instant()).isEqualTo(latest);
        assertThat(neverSawIt.fresh().state().instant()).isEqualTo(latest);
    }

    @Test
    void aCommitGoesOnWhileItsWitnessCannotBeWritten() {
        Sequencer sequencer = lead(new ForwardingStore(store) {
            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                if (location.startsWith(WITNESS)) {
                    throw ErrorCode.UNAVAILABLE.error("It is full");
                }
                return inner.putIfAbsent(location, bytes);
            }
        });

        assertThat(record(sequencer, "a")).isEqualTo(3);
    }

    @Test
    void aRestingTableKeepsOnlyTheNewestWitness() {
        record(lead(store), "a");
        Timeline resting = follower(store);
        resting.keepOnlyACheckpoint(resting.fresh());
        assertThat(store.list(WITNESS, 9)).hasSize(1);

        lose("log/t1/");
        new TableLog(store, "t1").create(Fixtures.HEADER, 0);
        assertMisses(slot(2), follower(store)::fresh);
    }

    @Test
    void aDamagedCheckpointIsMadeUpForOnlyByTheOneBeforeAndEverySlotBetween() {
        Sequencer sequencer = lead(store);
        trimToTheEnd();
        record(sequencer, "a");
        record(sequencer, "b");
        Timeline writer = follower(store);
        writer.log().writeCheckpoint(writer.fresh());
        long latest = record(sequencer, "c");
        String newest = damageNewestCheckpoint();

        assertThat(follower(store).fresh().state().instant()).isEqualTo(latest);

        lose(WITNESS);
        store.delete(List.of(slot(4), slot(5)));
        assertMisses(newest, follower(store)::fresh);
    }

    @Test
    void aCheckpointThatWasNotStoredIsNoGroundForTrimming() {
        Timeline timeline = follower(new ForwardingStore(store) {
            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                return true;
            }
        });

        assertThatThrownBy(() -> timeline.log().writeCheckpoint(timeline.fresh()))
                .hasMessageContaining("is missing");
    }

    @Test
    void theNewestChangeOfNamespacesIsMissed() {
        Namespaces namespaces = new Namespaces(store, scheduler);
        namespaces.update(all -> all.plus("a", TreePMap.empty()));
        namespaces.update(all -> all.plus("b", TreePMap.empty()));
        String newest = store.list("catalog/@namespaces/", 1).getFirst().location();
        store.delete(List.of(newest));

        assertMisses(newest, namespaces::all);
    }

    private static void assertMisses(String location, Runnable read) {
        assertThatThrownBy(read::run)
                .isInstanceOfSatisfying(
                        DamagedObjectException.class,
                        damage -> assertThat(damage.location()).isEqualTo(location));
    }

    private String damageNewestCheckpoint() {
        String newest = store.list("log/t1/checkpoints/", 1).getFirst().location();
        byte[] bytes = store.get(newest);
        bytes[bytes.length / 2] ^= 1;
        store.put(newest, bytes);
        return newest;
    }

    private boolean isWitnessed(long slot) {
        return store.stat(WITNESS + (9_999_999_999_999_999L - slot)).isPresent();
    }

    private void pause() {
        nanos.addAndGet(LossCheck.GAP.toNanos());
    }

    private void lose(String folder) {
        store.delete(store.list(folder, 99).stream().map(ObjectInfo::location).toList());
    }

    private void trimToTheEnd() {
        Timeline timeline = follower(store);
        Head end = timeline.fresh();
        timeline.log().writeCheckpoint(end);
        timeline.log().trimThrough(end.slot());
    }

    private static String slot(int number) {
        return "log/t1/slots/000000000000000" + number;
    }

    private Timeline follower(ObjectStore view) {
        return new Timeline(new TableLog(view, "t1"), scheduler);
    }

    private Sequencer lead(ObjectStore view) {
        Timeline timeline = follower(view);
        return Sequencer.takeOver(timeline, scheduler, timeline.fresh(), "server");
    }

    private long record(Sequencer sequencer, String file) {
        return scheduler.await(sequencer.submit(commit(file), Duration.ZERO)).instant();
    }
}
