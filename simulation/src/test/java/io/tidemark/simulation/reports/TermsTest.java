package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.simulation.Turns;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.Rested;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.Sequencer;
import io.tidemark.timeline.log.SlotNotes;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.Vouch;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log by terms alone, in the races and losses that its model has. Each record sets a property of the table. */
class TermsTest {
    private static final TableHeader HEADER = new TableHeader("t", "t", Story.TAGGED, Retention.DEFAULT, false);
    private static final Duration REQUEST = Duration.ofMillis(10);

    private final Turns world = new Turns(Turns.StoreKind.AWS);
    private final Scheduler scheduler = world.user();
    private final List<String> rewritten = new ArrayList<>();
    private ObjectStore objects = new MemoryStore();

    @Test
    void aDeposedSequencerAcknowledgesNothingAndItsSlotIsLeftOut() {
        tell(first -> {
            Server reader = new Server().loaded();
            first.record("early");
            Server second = new Server().lead();

            assertThatThrownBy(() -> first.record("late")).hasMessageContaining("unknown");
            second.record("kept");

            assertThat(reader.read()).containsOnly("early", "kept");
            assertThat(new Server().read()).containsOnly("early", "kept");
        });
    }

    @Test
    void aSuccessorKeepsWhatWasAcknowledgedJustBeforeItsBallot() {
        tell(first -> {
            Server second = new Server();
            second.before("put .*ballot.*a", () -> first.record("kept"));
            second.before("put .*ballot.*b", () -> scheduler.sleep(Duration.ofMillis(100)));

            assertThat(second.lead().read()).containsOnly("kept");
        });
    }

    @Test
    void aReaderDoesNotShowASlotThatTheSuccessorHasMissed() {
        tell(first -> {
            Server reader = new Server().loaded();
            Server second = new Server();
            List<CompletableFuture<Set<String>>> reads = new ArrayList<>();
            second.before("put .*opening.*fence.b", () -> scheduler.sleep(Duration.ofMillis(200)));
            second.before("put .*opening.*fence.a", () -> {
                assertThatThrownBy(() -> first.record("late")).hasMessageContaining("unknown");
                reads.add(scheduler.fork(reader::read));
                scheduler.sleep(Duration.ofMillis(100));
            });

            second.lead();

            assertThat(scheduler.await(reads.getFirst())).isEmpty();
        });
    }

    @Test
    void readsGoOnWhileASuccessorIsLostAfterItsBallot() {
        tell(first -> {
            first.record("kept");
            new Server().getLostAfterTheBallot();
            Server reader = new Server();
            reader.takesWrites = false;

            assertThat(timeOf(() -> assertThat(reader.read()).containsOnly("kept")))
                    .isLessThan(REQUEST.multipliedBy(10));
        });
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 180"})
    void slowPutsOfThePastDoNotDelayATakeover(int slowSlots, int secondsSince) {
        tell(first -> {
            first.record("quick");
            first.putDelay = Duration.ofSeconds(20);
            for (int slot = 0; slot < slowSlots; slot++) {
                first.record("slow" + slot);
            }
            first.putDelay = Duration.ZERO;
            scheduler.sleep(Duration.ofSeconds(secondsSince));
            new Server().getLostAfterTheBallot();

            assertThat(timeOf(first::lead)).isLessThan(Duration.ofSeconds(1));
        });
    }

    @Test
    void aReaderDecidesALastSlotThatNobodyElseWill() {
        tell(first -> {
            new Server().getLostAfterTheBallot();
            assertThatThrownBy(() -> first.record("late")).hasMessageContaining("unknown");

            Set<String> shown = new Server().read();

            assertThat(shown).containsOnly("late");
            assertThat(new Server().lead().read()).isEqualTo(shown);
        });
    }

    @Test
    void rivalsWhosePutsAreSlowDoNotDeposeEachOtherForEver() {
        tell(first -> {
            List<CompletableFuture<?>> tries = new ArrayList<>();
            for (int i = 0; i < 3; i++) {
                Server rival = new Server();
                rival.putDelay = Duration.ofMillis(1300);
                tries.add(scheduler.start(() -> {
                    while (rival.timeline.fresh().state().leader().url().equals("creator")) {
                        Client.succeeds(rival::lead);
                    }
                }));
                scheduler.sleep(Duration.ofMillis(1500));
            }

            assertThat(tries).allMatch(tried -> scheduler.awaitDone(tried, Duration.ofSeconds(10)));
        });
    }

    @Test
    void aReadThatAsksTheSequencerDoesNotGoBackOnOneThatDidNot() {
        tell(first -> {
            Server cutOff = new Server().loaded();
            Server asking = new Server(first).loaded();
            first.before("list .*/terms/", () -> scheduler.sleep(Duration.ofMillis(200)));
            scheduler.start(() -> first.record("shown"));
            scheduler.sleep(REQUEST.multipliedBy(2));

            assertThat(cutOff.read()).containsOnly("shown");
            assertThat(asking.read()).containsOnly("shown");
            assertThat(first.read()).containsOnly("shown");
        });
    }

    @Test
    void aDeposedSequencersWordCountsForNothing() {
        tell(first -> {
            Server asking = new Server(first).loaded();
            new Server().lead().record("kept");
            lose("witness/.*");
            Witness.beginWhereMissing(objects, objects, scheduler);

            assertThat(asking.read()).containsOnly("kept");
            assertThat(first.read()).containsOnly("kept");
        });
    }

    /** It sees the reader's own last slot, and then neither the next, which is trimmed, nor the new segment. */
    @Test
    void aListingBesideATrimHidesNoCommit() {
        tell(first -> {
            first.record("old");
            Server reader = new Server().loaded();
            List<ObjectInfo> torn = objects.list("log/t/terms/", Integer.MAX_VALUE);
            first.record("kept");
            first.trim();
            scheduler.sleep(REQUEST.multipliedBy(2));
            lose("witness/.*");
            Witness.beginWhereMissing(objects, objects, scheduler);
            reader.nextListing = torn;

            assertThat(reader.read()).containsOnly("old", "kept");
        });
    }

    @Test
    void aRestingTableKeepsNoSlotButItsFirstAndIsReadInOneRoundTrip() {
        tell(first -> {
            Server behind = new Server().loaded();
            first.record("kept");
            first.submit(new Rested(null));
            first.sequencer().close();
            first.timeline.keepOnlyACheckpoint(first.timeline.known());

            assertThat(names(".*-slot-.*")).isEmpty();
            assertThat(behind.read()).containsOnly("kept");
            assertThat(timeOf(behind::read)).isLessThan(REQUEST.multipliedBy(2));
            new Server().lead().record("later");
            lose("witness/.*");
            Witness.beginWhereMissing(objects, objects, scheduler);
            assertThat(behind.read()).containsOnly("kept", "later");
        });
    }

    @Test
    void aLateCopyOfAFencesPutBringsNoKeyBack() {
        tell(first -> {
            first.record("a");
            first.trim();
            List<BooleanSupplier> puts = List.copyOf(first.putsOfFences);
            first.record("b");
            first.trim();

            assertThat(puts.subList(0, 4)).noneMatch(BooleanSupplier::getAsBoolean);

            assertThat(objects.list("log/t/terms/", 99).stream().skip(4))
                    .isNotEmpty()
                    .allMatch(found -> found.size() == Envelope.OVERHEAD_BYTES);
        });
    }

    /** Each put in turn is overdue, or lands and fails. Level 6 has nodes that know only the pair of a slot's names. */
    @ParameterizedTest
    @CsvSource({"6, false", "6, true", "7, false", "7, true"})
    void noNameIsWrittenTwiceButAFenceThatATrimHasPassed(int level, boolean fails) {
        world.run(_ -> {
            for (String step :
                    List.of("origin", "ballot", "opening.*fence", "-slot-3", "-slot-4", "witness/", "checkpoints/")) {
                objects = new MemoryStore();
                Server first = new Server();
                Server second = new Server();
                for (Server server : List.of(first, second)) {
                    for (int put = 0; put < 2; put++) {
                        if (!fails) {
                            server.before("put .*" + step + ".*", () -> scheduler.sleep(Duration.ofSeconds(1)));
                        } else if (step.matches("ballot|opening.*|-slot-.*")) {
                            server.repliesToLose.add(".*" + step + ".*");
                        }
                    }
                }
                first.create(level).record("a");
                second.lead().record("b");
                assertThat(names(".*-slot-[234].[ab]").stream().map(name -> name.replaceFirst(".*-slot-(.)..", "$1")))
                        .as(step)
                        .containsAll(level == 6 ? List.of("2", "3", "4") : List.of());
                assertThat(new Server().read()).containsOnly("a", "b");
                scheduler.sleep(Duration.ofSeconds(2));
                assertThat(rewritten).as(step).isEmpty();

                second.trim();

                assertThat(rewritten).isNotEmpty().allMatch(name -> name.matches(".*(sequel-2|opening-3)/0-fence.."));
                rewritten.clear();
            }
        });
    }

    @Test
    void aSuccessorCopiesALastSlotThatHasOneName() {
        tell(first -> {
            first.before("put .*-slot-2.b", () -> first.requestsLeft = 0);
            scheduler.start(() -> first.record("kept"));
            scheduler.sleep(REQUEST.multipliedBy(5));
            assertThat(names(".*-slot-2.*")).hasSize(1);

            assertThat(new Server().lead().read()).containsOnly("kept");
            lose(".*-slot-2.a");

            assertThat(new Server().read()).containsOnly("kept");
        });
    }

    /** A sequencer of release 0.6.0 puts a slot again, which can hide it. */
    @Test
    void aSuccessorContinuesFromASlotThatItKnowsAndItsListingLacks() {
        tell(first -> {
            first.record("old");
            first.trim();
            first.record("kept");
            Server second = new Server();
            Head seen = second.timeline.freshAndWhole();
            second.nextViews.add(name -> !name.contains("-slot-3"));

            Sequencer.takeOver(second.timeline, scheduler, seen, "successor");

            assertThat(new Server().read()).containsOnly("old", "kept");
        });
    }

    /** Its listings miss the newest segment, and each fence that a trim overwrites meanwhile. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderSeesPastFencesThatATrimHides(boolean rested) {
        tell(first -> {
            first.record("old");
            if (rested) {
                first.submit(new Rested(null));
                first.sequencer().close();
                first.timeline.keepOnlyACheckpoint(first.timeline.known());
            }
            Server reader = new Server().loaded();
            List<String> earlier = names(".*/terms/.*");
            Server second = new Server().lead();
            second.record("kept");
            second.trim();
            scheduler.sleep(REQUEST.multipliedBy(2));
            lose("witness/.*");
            Witness.beginWhereMissing(objects, objects, scheduler);
            Predicate<String> lasting = name -> earlier.contains(name) || name.contains("ballot");
            reader.nextViews.addAll(List.of(lasting, lasting.or(name -> name.endsWith("kept"))));

            assertThat(reader.read()).containsOnly("old", "kept");
        });
    }

    @Test
    void aSweepDestroysTheKeyOfASegmentThatASuccessorHasPassedOver() {
        tell(first -> {
            first.record("old");
            first.trim();
            Server second = new Server().lead();
            TableLog log = second.timeline.log();
            Head cut = second.sequencer().cut();
            log.writeCheckpoint(cut);
            log.trimFromBoundaryThrough(cut.slot());
            assertThat(new TableLog(objects, "t").holdsOnly(_ -> true, 9)).isFalse();
            for (int segment = 0; segment < 400; segment++) {
                second.record("new");
                cut = second.sequencer().cut();
                log.writeCheckpoint(cut);
                log.trimFromBoundaryThrough(cut.slot());
            }

            second.trim();

            assertThat(new TableLog(objects, "t").holdsOnly(_ -> true, 9)).isTrue();
            assertThat(termsThat(name -> name.contains("fence")))
                    .filteredOn(found -> found.size() > Envelope.OVERHEAD_BYTES)
                    .hasSize(2);
            assertThat(names(".*swept")).hasSize(1);
        });
    }

    /** Its writer is held before one of its puts, until a successor has trimmed the log. */
    @ParameterizedTest
    @ValueSource(strings = {"keys/", "keys/.*twin", "checkpoints/"})
    void aCheckpointThatLandsAfterATrimCannotBeRead(String held) {
        tell(first -> {
            first.record("erased");
            Head cut = first.sequencer().cut();
            TableLog log = new TableLog(objects, "t");
            first.before("put log/t/" + held + ".*", () -> {
                Server second = new Server().lead();
                second.trim();
                assertThat(log.holdsOnly(_ -> true, 9)).isTrue();
            });

            assertThatThrownBy(() -> {
                        first.timeline.log().writeCheckpoint(cut);
                        log.checkpoints().read(cut.slot(), TableState.UNBORN, scheduler);
                    })
                    .hasMessageMatching(".*(/keys/.*missing|there is a later checkpoint).*");
            assertThat(names(".*/checkpoints/.*")).hasSize(held.startsWith("keys/") ? 1 : 2);
            assertThat(new Server().read()).containsOnly("erased");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"terms", "keys"})
    void anyOneObjectMayBeLostOrRotten(String folder) {
        tell(first -> {
            first.record("a");
            if (folder.equals("keys")) {
                first.trim();
            }
            new Server().lead().record("b");
            assertThat(names("log/t/" + folder + "/.*")).isNotEmpty();
            for (String name : names("log/t/" + folder + "/.*")) {
                byte[] bytes = objects.get(name);
                objects.delete(List.of(name));
                assertThat(new Server().read()).as(name).containsOnly("a", "b");
                objects.put(name, new byte[bytes.length]);
                assertThat(new Server().read()).as(name).containsOnly("a", "b");
                objects.put(name, bytes);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ".*-slot-3.*",
                ".*-slot-[23].*",
                ".*-slot-2.*",
                ".*fence.*",
                ".*sequel.*",
                ".*/terms/.*",
                "witness/.*"
            })
    void anyOtherLossIsNoticedUntilItIsMadeGood(String lost) {
        tell(first -> {
            Server inStep = new Server().loaded();
            first.record("a");
            first.record("b");
            scheduler.sleep(REQUEST.multipliedBy(2));
            Runnable restore = lose(lost);
            Server restarted = new Server();

            if (lost.startsWith("witness")) {
                scheduler.sleep(Duration.ofSeconds(1));
            }
            for (Server server : List.of(inStep, restarted)) {
                assertThatThrownBy(server::read).isInstanceOf(DamagedObjectException.class);
                assertThatThrownBy(server::lead).isInstanceOf(DamagedObjectException.class);
            }

            restore.run();
            assertThat(restarted.lead().read()).containsOnly("a", "b");
        });
    }

    @Test
    void anOperatorCanGiveUpLostSlotsAndALostOrigin() {
        tell(first -> {
            first.record("kept");
            first.record("lost");
            scheduler.sleep(REQUEST.multipliedBy(2));
            lose(".*-slot-3.*|witness/.*|.*origin.*");

            Witness.beginWhereMissing(objects, objects, scheduler);

            assertThat(new Server().lead().read()).containsOnly("kept");
        });
    }

    @Test
    void aServersNoteShowsASlotThatWasLostWithItsWitnessAndFilledAgain() {
        tell(first -> {
            first.record("lost");
            Head seen = first.timeline.known();
            scheduler.sleep(REQUEST.multipliedBy(2));
            lose(".*-slot-2.*|witness/.*7");
            SlotNotes notes = new SlotNotes() {
                @Override
                public Optional<Note> newest(String tableId) {
                    return Optional.of(
                            new Note(seen.slot(), seen.token(), seen.state().instant()));
                }
            };
            Timeline restarted =
                    new Timeline(new TableLog(objects, "t", FeatureLevel.NEWEST, new LogMemory(0, notes)), scheduler);
            assertThatThrownBy(restarted::fresh).hasMessageContaining("had reached slot 2");

            new Server().lead().record("other");

            assertThatThrownBy(restarted::fresh).hasMessageContaining("not the slot that this server saw");
        });
    }

    @Test
    void aDeposedSequencerNeitherAcknowledgesNorHidesTheLossOfItsSuccessorsTerm() {
        tell(first -> {
            new Server().lead();
            scheduler.sleep(Duration.ofSeconds(1));
            lose(".*(ballot|opening).*");

            assertThatThrownBy(() -> first.record("lost")).hasMessageContaining("unknown");
            assertThatThrownBy(new Server()::read).isInstanceOf(DamagedObjectException.class);
        });
    }

    @Test
    void aNewSegmentDoesNotSpareADeposedSequencerItsLookAtTheWitness() {
        tell(first -> {
            first.record("kept");
            new Server().lead();
            scheduler.sleep(Duration.ofSeconds(1));
            lose(".*(ballot|opening).*");
            first.sequencer().cut();

            assertThatThrownBy(() -> first.record("lost")).hasMessageContaining("unknown");
            assertThatThrownBy(new Server()::read).isInstanceOf(DamagedObjectException.class);
        });
    }

    @Test
    void aFailedRequestDoesNotMakeADeposedSequencerForgetTheWitness() {
        tell(first -> {
            new Server().lead();
            scheduler.sleep(Duration.ofSeconds(1));
            lose(".*(ballot|opening).*");
            first.before("list .*/terms/", () -> {});
            first.before("list .*/terms/", () -> {
                throw ErrorCode.UNAVAILABLE.error("Slow down");
            });

            assertThatThrownBy(() -> first.record("lost")).hasMessageContaining("unknown");
            assertThatThrownBy(new Server()::read).isInstanceOf(DamagedObjectException.class);
        });
    }

    @Test
    void aFailedLookAtTheWitnessIsNoAnswer() {
        tell(first -> {
            new Server().lead();
            scheduler.sleep(Duration.ofSeconds(1));
            lose(".*(ballot|opening).*");
            first.before("list witness/.*", () -> {
                throw ErrorCode.UNAVAILABLE.error("Slow down");
            });

            assertThatThrownBy(() -> first.record("lost")).hasMessageContaining("unknown");
            assertThatThrownBy(new Server()::read).isInstanceOf(DamagedObjectException.class);
        });
    }

    @Test
    void anOverdueLookAtTheWitnessIsNoAnswer() {
        tell(first -> {
            new Server().lead();
            scheduler.sleep(Duration.ofSeconds(1));
            lose(".*(ballot|opening).*");
            first.slowDownLooksAtTheWitness();

            assertThatThrownBy(() -> first.record("lost")).hasMessageContaining("unknown");
            assertThatThrownBy(new Server()::read).isInstanceOf(DamagedObjectException.class);
        });
    }

    @Test
    void aSuccessorWaitsForAWitnessThatIsSlowOrFails() {
        tell(first -> {
            Server second = new Server();
            Head seen = second.timeline.freshAndWhole();
            first.record("lost");
            scheduler.sleep(REQUEST.multipliedBy(2));
            lose(".*-slot-2.*");
            second.before("list witness/.*", () -> {
                throw ErrorCode.UNAVAILABLE.error("Slow down");
            });
            second.slowDownLooksAtTheWitness();

            assertThatThrownBy(() -> Sequencer.takeOver(second.timeline, scheduler, seen, "successor"))
                    .isInstanceOf(DamagedObjectException.class);
            assertThat(names(".*opening.*")).isEmpty();
        });
    }

    /** The entry of the reader's next slot has been tidied away, so only a listing shows the loss. */
    @Test
    void aReaderAfterAGapWaitsForASlowWitness() {
        tell(first -> {
            Server reader = new Server().loaded();
            first.record("lost");
            first.record("lost too");
            scheduler.sleep(Duration.ofSeconds(1));
            lose(".*-slot-[23].*|" + names("witness/t/.*").get(1));
            reader.slowDownLooksAtTheWitness();

            assertThatThrownBy(reader::read).isInstanceOf(DamagedObjectException.class);
        });
    }

    @Test
    void oneStalledLookAtTheWitnessHoldsUpNoCommitOrRead() {
        tell(first -> {
            Server reader = new Server().loaded();
            scheduler.sleep(Duration.ofSeconds(1));
            List.of(first, reader)
                    .forEach(server -> server.before("list witness/.*", () -> scheduler.sleep(Duration.ofMinutes(1))));

            assertThat(timeOf(() -> first.record("kept"))).isLessThan(Duration.ofMillis(400));
            assertThat(timeOf(reader::read)).isLessThan(Duration.ofMillis(400));
        });
    }

    @Test
    void aBlankBucketIsNoLog() {
        tell(first -> {
            Server reader = new Server().loaded();
            first.record("kept");
            ObjectStore real = objects;
            objects = new MemoryStore();

            assertThatThrownBy(reader::read).hasMessageContaining("origin");
            assertThatThrownBy(() -> first.record("stray")).hasMessageContaining("unknown");

            objects = real;
            assertThat(reader.read()).containsOnly("kept");
        });
    }

    @Test
    void aDamagedCheckpointIsMadeUpForOnlyByTheOneBeforeAndEverySlotBetween() {
        tell(first -> {
            first.record("a");
            first.trim();
            first.record("b");
            first.timeline.log().writeCheckpoint(first.sequencer().cut());
            String newest = names(".*/checkpoints/.*").getFirst();
            objects.put(newest, new byte[99]);
            assertThat(new Server().read()).containsOnly("a", "b");

            lose(".*-slot-.*");
            assertThatThrownBy(new Server()::read).hasMessageContaining(newest);
        });
    }

    @Test
    void ofTwoCreationsOneGetsTheId() {
        tell(first -> {
            assertThatThrownBy(() -> new Server().create(FeatureLevel.NEWEST)).hasMessageContaining("in use");
            first.record("a");
            first.trim();
            assertThatThrownBy(() -> new Server().create(FeatureLevel.LEAST)).hasMessageContaining("in use");
            assertThat(new Server().read()).containsOnly("a");
        });
    }

    /** Its sequencer is lost after each number of requests in turn. */
    @Test
    void aNumberedLogGoesOnByTermsWhereverItsSealingStops() {
        world.run(_ -> {
            boolean finished = false;
            for (int requests = 0; !finished; requests++) {
                objects = new MemoryStore();
                Server old = new Server().create(FeatureLevel.LEAST);
                old.record("numbered");
                Server behind = new Server().loaded();
                Server sealing = new Server().lead();
                sealing.requestsLeft = requests;
                CompletableFuture<?> done = scheduler.start(() -> {
                    sealing.submit(new LevelRaised(FeatureLevel.NEWEST));
                    sealing.record("acknowledged");
                    sealing.trim();
                });
                finished = scheduler.awaitDone(done, Duration.ofSeconds(5));
                Set<String> owed = propertiesOf(sealing.timeline.known());
                sealing.sequencer().close();

                Server next = new Server().lead();
                next.submit(new LevelRaised(FeatureLevel.NEWEST));
                next.record("by terms");
                assertThat(new Server().read()).containsAll(owed).contains("by terms");
                next.trim();

                assertThatThrownBy(() -> old.record("late")).hasMessageContaining("unknown");
                assertThat(behind.read()).containsAll(owed).isEqualTo(next.read());
                next.trim();
                assertThat(names(".*(/slots/|-slot-).*")).isEmpty();
                assertThatThrownBy(new Timeline(new TableLog(objects, "t", FeatureLevel.LEAST), scheduler)::fresh)
                        .hasMessageContaining("Upgrade");
            }
        });
    }

    private void tell(Consumer<Server> script) {
        world.run(_ -> {
            Server first = new Server().create(FeatureLevel.NEWEST);
            scheduler.sleep(REQUEST.multipliedBy(5));
            script.accept(first);
        });
    }

    private static Set<String> propertiesOf(Head head) {
        return head.state().header().properties().keySet().stream()
                .filter(name -> !name.startsWith("tidemark."))
                .collect(Collectors.toSet());
    }

    private Duration timeOf(Runnable work) {
        long startNanos = scheduler.nanoTime();
        work.run();
        return scheduler.since(startNanos);
    }

    private List<String> names(String pattern) {
        return objects.list("", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(name -> name.matches(pattern))
                .toList();
    }

    private List<ObjectInfo> termsThat(Predicate<String> test) {
        return objects.list("log/t/terms/", Integer.MAX_VALUE).stream()
                .filter(found -> test.test(found.location()))
                .toList();
    }

    /** Returns what puts them back. */
    private Runnable lose(String pattern) {
        List<String> names = names(pattern);
        assertThat(names).isNotEmpty();
        List<byte[]> contents = names.stream().map(objects::get).toList();
        objects.delete(names);
        return () -> names.forEach(name -> objects.put(name, contents.get(names.indexOf(name))));
    }

    private final class Server extends ForwardingStore {
        private record Hook(String request, Runnable work) {}

        final Timeline timeline;
        final List<BooleanSupplier> putsOfFences = new ArrayList<>();
        List<ObjectInfo> nextListing = List.of();
        final List<String> repliesToLose = new ArrayList<>();
        /** What its next looks at the terms show. One that is too short goes on with a longer listing. */
        final Deque<Predicate<String>> nextViews = new ArrayDeque<>();

        private Predicate<String> view = _ -> true;
        boolean takesWrites = true;
        Duration putDelay = Duration.ZERO;
        int requestsLeft = Integer.MAX_VALUE;
        private final List<Hook> hooks = new ArrayList<>();
        private final List<Sequencer> terms = new ArrayList<>();

        Server() {
            this(() -> CompletableFuture.completedFuture(Optional.empty()));
        }

        /** Its reads ask that one. */
        Server(Server sequencer) {
            this(sequencer.timeline::vouch);
        }

        private Server(Supplier<CompletableFuture<Optional<Vouch>>> word) {
            super(objects);
            timeline = new Timeline(new TableLog(this, "t"), scheduler, _ -> {}, new Timeline.SlotListener() {
                @Override
                public CompletableFuture<Optional<Vouch>> askSequencer(Head from) {
                    return word.get();
                }
            });
        }

        Server create(int level) {
            terms.add(Sequencer.create(timeline, scheduler, new TableCreated(HEADER.atLevel(level)), "creator"));
            return this;
        }

        Server loaded() {
            timeline.fresh();
            return this;
        }

        Server lead() {
            terms.add(Sequencer.takeOver(timeline, scheduler, timeline.freshAndWhole(), "successor"));
            return this;
        }

        void getLostAfterTheBallot() {
            before("put .*opening.*a", () -> requestsLeft = 0);
            before("put .*opening.*b", () -> requestsLeft = 0);
            scheduler.start(this::lead);
            scheduler.sleep(REQUEST.multipliedBy(20));
        }

        void slowDownLooksAtTheWitness() {
            for (int look = 0; look < 9; look++) {
                before("list witness/.*", () -> scheduler.sleep(Duration.ofSeconds(2)));
            }
        }

        Sequencer sequencer() {
            return terms.getLast();
        }

        void submit(Change change) {
            scheduler.await(sequencer().submit(change, Duration.ZERO));
        }

        void record(String property) {
            submit(new TableAltered(null, Map.of(property, ""), List.of()));
        }

        void trim() {
            Head cut = sequencer().cut();
            timeline.log().writeCheckpoint(cut);
            timeline.log().trimThrough(cut.slot());
        }

        Set<String> read() {
            return propertiesOf(timeline.fresh());
        }

        void before(String request, Runnable work) {
            hooks.add(new Hook(request, work));
        }

        @Override
        protected ObjectStore holder(String location) {
            return objects;
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            return send(request);
        }

        @Override
        public List<ObjectInfo> list(String folder, int limit) {
            runHook("list " + folder);
            if (folder.endsWith("/terms/") && !nextListing.isEmpty()) {
                List<ObjectInfo> given = nextListing.stream().limit(limit).toList();
                nextListing = List.of();
                return given;
            }
            if (folder.endsWith("/terms/") && limit <= 12) {
                view = Objects.requireNonNullElse(nextViews.poll(), _ -> true);
            }
            Predicate<String> shown = folder.endsWith("/terms/") ? view : _ -> true;
            return send(() -> objects.list(folder, Integer.MAX_VALUE).stream()
                    .filter(found -> shown.test(found.location()))
                    .limit(limit)
                    .toList());
        }

        @Override
        public List<ObjectInfo> listAfter(String folder, String after, int limit) {
            return send(() -> objects.listAfter(folder, after, limit));
        }

        @Override
        public void delete(List<String> locations) {
            write("", () -> {
                objects.delete(locations);
                return true;
            });
        }

        @Override
        public void put(String location, byte[] bytes) {
            write(location, () -> {
                objects.stat(location).ifPresent(_ -> rewritten.add(location));
                objects.put(location, bytes);
                return true;
            });
        }

        @Override
        public boolean putIfAbsent(String location, byte[] bytes) {
            return write(location, () -> objects.putIfAbsent(location, bytes));
        }

        private boolean write(String location, BooleanSupplier request) {
            runHook("put " + location);
            scheduler.sleep(putDelay);
            if (!takesWrites) {
                throw ErrorCode.UNAVAILABLE.error("The store is full");
            }
            if (location.contains("fence")) {
                putsOfFences.add(request);
            }
            boolean answer = send(request::getAsBoolean);
            if (repliesToLose.stream()
                    .filter(location::matches)
                    .findFirst()
                    .filter(repliesToLose::remove)
                    .isPresent()) {
                throw ErrorCode.UNAVAILABLE.error("No reply");
            }
            return answer;
        }

        private <T> T send(Supplier<T> request) {
            if (requestsLeft-- <= 0) {
                scheduler.await(new CompletableFuture<>());
            }
            scheduler.sleep(REQUEST);
            return request.get();
        }

        private void runHook(String request) {
            hooks.stream()
                    .filter(hook -> request.matches(hook.request))
                    .findFirst()
                    .filter(hooks::remove)
                    .ifPresent(hook -> hook.work.run());
        }
    }
}
