package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.cluster.Oddity;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under {@code --trust-clocks}, reads learn the log's end from other nodes. */
class PanelTest {
    private static final Duration FAULT = Duration.ofSeconds(15);
    private static final Duration FOR_GOOD = Duration.ofHours(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void aCachedLookupMakesNoRequestToTheStore(int servers) {
        tell(servers, story -> {
            List<Call> requests = new ArrayList<>();
            // Nodes find each other and keep their seats at a pace of their own.
            watchStore(story, call -> !call.subject().matches("(nodes/|catalog/@(agenda|panel)/).*"), requests);
            for (Machine server : story.cluster.servers()) {
                IntStream.range(0, 20)
                        .forEach(_ -> assertThat(tagsOn(story, server, ReadOptions.LATEST))
                                .containsExactly("old"));
            }
            assertThat(requests).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lookupsOfAKeyThatIsWrittenAgainAndAgainReadNothingOfTheStore(int servers) {
        tell(servers, story -> {
            Machine asked = servers == 1 ? story.cluster.sequencer() : followerIn(story);
            IntStream.range(0, 200).forEach(_ -> tagsOn(story, asked, ReadOptions.LATEST));
            List<Call> requests = new ArrayList<>();
            watchStore(
                    story,
                    call -> call.from().equals(asked.name())
                            && !call.writes()
                            && !call.subject().matches("(nodes/|catalog/@(agenda|panel)/).*"),
                    requests);
            for (int version = 0; version < 3; version++) {
                story.client.through(story.cluster.sequencer());
                story.write(row(2, "other"), row(1, "first"), row(1, "v" + version));
                if (servers == 1) {
                    // Those were the commit's own.
                    requests.clear();
                }
                assertThat(tagsOn(story, asked, ReadOptions.LATEST)).containsExactly("v" + version);
                assertThat(requests).isEmpty();
            }
        });
    }

    @Test
    void aFollowerGetsNewSlotsFromTheSequencer() {
        tell(2, story -> {
            Machine follower = followerIn(story);
            List<Call> requests = new ArrayList<>();
            watchStore(
                    story,
                    call -> call.from().equals(follower.name())
                            && call.subject().matches("(log|witness)/.*"),
                    requests);
            story.client.through(story.cluster.sequencer());
            story.write(row(1, "new"));
            assertThat(tagsOn(story, follower, ReadOptions.LATEST)).containsExactly("new");
            assertThat(requests).isEmpty();
        });
    }

    @Test
    void aSequencerThatIsCutOffShowsNothingOldThoughEveryClockOfItsOwnStands() {
        tell(3, story -> {
            Machine old = story.cluster.sequencer();
            Machine next = followerIn(story);
            old.process().stopClocksFor(FOR_GOOD, FOR_GOOD);
            story.cluster.machines().forEach(other -> cut(story, old.name(), other.name()));
            writeThrough(story, next);
            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void serversThatWereAllSuspendedSeeWhatANewcomerCommittedBeforeItDied(boolean alone) {
        tell(alone ? 1 : 2, story -> {
            Machine old = story.cluster.sequencer();
            old.process().stopClocksFor(FAULT, FOR_GOOD);
            story.cluster.servers().forEach(server -> server.process().pauseFor(FAULT));
            Machine newcomer = story.cluster.addServer();
            story.cluster.servers().forEach(server -> cut(story, server.name(), newcomer.name()));
            writeThrough(story, newcomer);
            newcomer.crash();
            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new");
        });
    }

    @Test
    void aPanelOnOneMachineVouchesForNothing() {
        tell(1, Cluster::putOnOneMachine, story -> {
            Machine old = story.cluster.sequencer();
            List<Machine> suspended = story.cluster.machines();
            suspended.forEach(node -> {
                node.process().stopClocksFor(FAULT, FOR_GOOD);
                node.process().pauseFor(FAULT);
            });
            // Or else they might learn of it from the store before the read comes.
            story.cluster
                    .faults()
                    .refuse(
                            call -> suspended.stream()
                                    .anyMatch(node -> node.name().equals(call.from())),
                            _ -> ErrorCode.UNAVAILABLE.error("Away"),
                            FAULT.plusSeconds(1));
            Machine newcomer = story.cluster.addServer();
            suspended.forEach(node -> cut(story, node.name(), newcomer.name()));
            writeThrough(story, newcomer);
            story.await("a read", () -> Client.succeeds(() -> tagsOn(story, old, ReadOptions.LATEST)));
        });
    }

    @Test
    void aNewcomerOutwaitsAPanelWhoseRecordIsLostWithItsWitness() {
        tell(1, story -> {
            Machine old = story.cluster.sequencer();
            List<Machine> seated = story.cluster.machines();
            Hold look = story.hold(
                    call -> call.from().equals("server-1") && call.subject().contains("@panel"));
            Machine newcomer = story.cluster.addServer();
            seated.forEach(node -> cut(story, node.name(), newcomer.name()));
            story.reach(look);
            story.cluster.harmFirstIn("catalog/@panel/", true);
            story.cluster.harmFirstIn("catalog/@panel/", true);
            look.release();
            writeThrough(story, newcomer);
            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new");
        });
    }

    @Test
    void aNewPanelDoesNotVouchForWhatCameBeforeIt() {
        tell(1, story -> {
            Machine old = story.cluster.sequencer();
            old.process().pauseFor(FAULT);
            // Or else its own upkeep would find the fence.
            Duration blindness = Duration.ofMinutes(2);
            String log = TableLog.folderOf(story.state().id());
            story.cluster
                    .faults()
                    .refuse(
                            call -> call.from().equals(old.name())
                                    && call.subject().startsWith(log),
                            _ -> ErrorCode.UNAVAILABLE.error("Away"),
                            blindness);
            Machine newcomer = story.cluster.addServer();
            cut(story, old.name(), newcomer.name());
            writeThrough(story, newcomer);
            newcomer.crash();
            restartWorkers(story);
            story.client.process().sleep(Duration.ofMinutes(1));
            // Reads of another table get the new panel its leases.
            story.client.through(old);
            story.client.ask(
                    "create",
                    (server, _) -> server.createTable(new TableDefinition("other", Story.TAGGED, Retention.DEFAULT)));
            IntStream.range(0, 200).forEach(_ -> story.client.ask("table", (server, _) -> server.table("other")));
            assertThat(Client.succeeds(() -> tagsOn(story, old, ReadOptions.LATEST)))
                    .isFalse();
            story.client.process().sleep(blindness);
            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new");
        });
    }

    @Test
    void aServerThatAsksNoPanelStillTellsItOfATakeover() {
        tell(1, story -> {
            Machine old = story.cluster.sequencer();
            Machine newcomer = story.cluster.addServer(Oddity.NEAR_STORE);
            cut(story, old.name(), newcomer.name());
            writeThrough(story, newcomer);
            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aServerThatTrustsNoClockHonoursThePanelOfOthers(boolean reachesIt) {
        tell(1, story -> {
            Machine old = story.cluster.sequencer();
            List<Machine> unreachable = reachesIt ? List.of(old) : story.cluster.machines();
            story.cluster.trustClocksOn(_ -> false);
            Machine newcomer = story.cluster.addServer();
            unreachable.forEach(node -> cut(story, node.name(), newcomer.name()));
            writeThrough(story, newcomer);
            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new");
        });
    }

    @Test
    void aPanelThatNobodyKeepsIsAwaitedOnlyOnce() {
        tell(1, story -> {
            story.cluster.trustClocksOn(_ -> false);
            List<Call> toPanel = new ArrayList<>();
            for (int restart = 0; restart < 3; restart++) {
                toPanel.clear();
                story.cluster.machines().forEach(Machine::crash);
                story.cluster.machines().forEach(Machine::restart);
                if (restart == 1) {
                    story.hold(call -> isToASeatedWorker(call) && !toPanel.add(call));
                }
                story.write(row(1, "new"));
                story.client.process().sleep(FAULT);
            }
            assertThat(toPanel).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewcomerEndsAPanelWhoseRecordIsUnreadableBeforeItCommits(boolean lost) {
        tell(1, story -> {
            Machine old = story.cluster.sequencer();
            story.cluster.harmFirstIn("catalog/@panel/", lost);
            story.cluster
                    .faults()
                    .refuse(
                            call -> call.writes() && call.subject().contains("@panel"),
                            _ -> ErrorCode.UNAVAILABLE.error("Away"),
                            FAULT);
            Machine newcomer = story.cluster.addServer();
            cut(story, old.name(), newcomer.name());
            writeThrough(story, newcomer);
            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new");
        });
    }

    @Test
    void aSequencerThatTellsOfNoTermVouchesForNoEnd() {
        tell(1, story -> {
            Machine reader = story.cluster.sequencer();
            Machine sequencer = story.cluster.addServer(Oddity.NEAR_STORE);
            reader.shutDown();
            writeThrough(story, sequencer);
            reader.restart();
            story.client.process().sleep(FAULT);
            for (int round = 0; round < 20; round++) {
                story.client.through(sequencer);
                story.write(row(1, "round " + round));
                assertThat(tagsOn(story, reader, ReadOptions.LATEST)).containsExactly("round " + round);
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void aCommitThatWasReadFromItsCopyAloneStaysOnEveryServer(Story.Log log) {
        tell(3, log::in, story -> {
            Machine sequencer = story.cluster.sequencer();
            Machine cutOff = followerIn(story);
            Write write = story.request(story.upload(story.spec(), row(1, "new")));
            story.cluster.faults().refuse(Story.PUT_OF_A_SLOT, _ -> ErrorCode.UNAVAILABLE.error("Away"), FAULT);
            story.meanwhile(writer -> writer.through(sequencer).commit(write));
            story.await(
                    "the copy",
                    () -> story.cluster.oracle().model().instantOf(write).isPresent());
            story.cluster.faults().cut(cutOff.name(), sequencer.name(), FAULT);

            assertThat(tagsOn(story, cutOff, ReadOptions.LATEST)).containsExactly("new");
            for (Machine server : story.cluster.servers()) {
                assertThat(tagsOn(story, server, ReadOptions.LATEST)).containsExactly("new");
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void aReadThatIsPausedBeforeItsLookForACopyDoesNotGoBack(boolean trimmed, boolean lists) {
        tell(3, Story.Log.NUMBERED::in, story -> {
            Machine sequencer = story.cluster.sequencer();
            List<Machine> others = story.cluster.servers().stream()
                    .filter(server -> !server.equals(sequencer))
                    .toList();
            Machine late = others.getLast();
            Write write = story.request(story.upload(story.spec(), row(1, "new")));
            Hold put = story.hold(Story.PUT_OF_A_SLOT);
            story.meanwhile(writer -> writer.through(sequencer).commit(write));
            story.await(
                    "the copy",
                    () -> story.cluster.oracle().model().instantOf(write).isPresent());
            others.forEach(
                    server -> story.cluster.faults().cut(server.name(), sequencer.name(), Duration.ofMillis(500)));
            long shown = story.client.through(others.getFirst()).table().instant();

            Hold look = story.hold(
                    call -> call.from().equals(late.name()) && call.subject().contains("/copies/"));
            CompletableFuture<Long> read =
                    story.meanwhile(reader -> reader.through(late).table().instant());
            look.awaitCaught(story.client.process());
            story.client.process().sleep(Duration.ofMillis(100));
            late.process().pause();
            put.release();
            story.client.through(sequencer);
            IntStream.range(2, 70).forEach(id -> story.write(row(id, "later")));
            if (trimmed) {
                story.client.execute(new Clean(null, false));
            }
            story.client.process().sleep(Duration.ofSeconds(3));
            // Another of its threads would otherwise learn the end from a listing, and so save the read.
            story.cluster
                    .faults()
                    .refuse(
                            call -> call.from().equals(late.name())
                                    && call.subject().matches("(witness/[^/]*|.*/slots)/"),
                            _ -> ErrorCode.UNAVAILABLE.error("Away"),
                            lists ? Duration.ZERO : Duration.ofSeconds(1));
            look.release();
            late.process().resume();

            assertThat(story.outcomeOf(read)).isGreaterThanOrEqualTo(shown);
        });
    }

    @Test
    void aRestartedPanelistDoesNotVouchForWhatItHasForgotten() {
        tell(1, story -> {
            Machine old = story.cluster.sequencer();
            old.process().stopClocksFor(FAULT, FOR_GOOD);
            old.process().pauseFor(FAULT);
            story.cluster
                    .faults()
                    .refuse(
                            call -> call.writes() && call.subject().contains("@panel"),
                            _ -> ErrorCode.UNAVAILABLE.error("Away"),
                            FOR_GOOD);
            Machine newcomer = story.cluster.addServer();
            cut(story, old.name(), newcomer.name());
            writeThrough(story, newcomer);
            restartWorkers(story);
            IntStream.range(0, 20)
                    .forEach(_ ->
                            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new"));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void noReadIsVouchedForWhileTheStoreIsAway(int servers) {
        tell(servers, story -> {
            ReadOptions known = ReadOptions.LATEST.withAt(story.client.table().instant());
            story.cluster.machines().forEach(node -> cut(story, node.name(), Call.STORE));
            story.client.process().sleep(FAULT);
            for (Machine server : story.cluster.servers()) {
                assertThat(Client.succeeds(() -> tagsOn(story, server, known))).isFalse();
                assertThat(Client.succeeds(() -> tagsOn(story, server, ReadOptions.LATEST)))
                        .isFalse();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aServerWithNoStoreShowsNoKnownInstantOfADroppedTable(boolean hasPeers) {
        tell(3, story -> {
            Machine blind = followerIn(story);
            TableState table = story.client.table();
            cut(story, blind.name(), Call.STORE);
            if (!hasPeers) {
                story.cluster.machines().forEach(other -> cut(story, blind.name(), other.name()));
            }
            story.client.through(story.cluster.sequencer()).execute(new DropTable());
            assertThatThrownBy(() -> tagsOn(story, blind, ReadOptions.LATEST.withAt(table.instant())))
                    .isInstanceOf(TidemarkException.class);
            story.await(
                    "the files to go",
                    () -> table.retainedFiles()
                            .noneMatch(
                                    file -> story.cluster.stores(file.source().location())));
        });
    }

    @Test
    void aServerWithNoStoreDoesNotSayThatAnIndexIsStillBuilding() {
        tell(2, story -> {
            story.cluster.machines().stream()
                    .filter(node -> node.name().startsWith("worker"))
                    .forEach(worker -> cut(story, worker.name(), Call.STORE));
            story.plan(Layout.SORTED, "tag");
            ReadOptions known = ReadOptions.LATEST.withAt(story.client.table().instant());
            story.cluster.servers().forEach(server -> cut(story, server.name(), Call.STORE));
            story.client.process().sleep(FAULT);
            assertThatThrownBy(() -> story.read("tag", Condition.equalTo("old"), known))
                    .isInstanceOfSatisfying(
                            TidemarkException.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        });
    }

    private static void tell(int servers, Consumer<Story> script) {
        tell(servers, _ -> {}, script);
    }

    /** Each server has looked the row up under the final panel. */
    static void tell(int servers, Consumer<Cluster> setUp, Consumer<Story> script) {
        for (int seed = 1; seed <= 3; seed++) {
            Cluster cluster = Story.ofQuickNodes(seed, Story.TAGGED);
            cluster.trustClocksOn(_ -> true);
            setUp.accept(cluster);
            Story.tell(cluster, servers, story -> {
                story.write(row(1, "old"));
                story.client.execute(new CreateIndex(
                        new IndexPlanned("plan", "id", List.of("id"), Layout.SORTED, 0, List.of("tag"))));
                story.awaitIndexes();
                for (int round = 0; round < 6; round++) {
                    story.client.process().sleep(Duration.ofSeconds(10));
                    story.cluster.servers().forEach(server -> tagsOn(story, server, ReadOptions.LATEST));
                }
                script.accept(story);
            });
        }
    }

    /** Workers get no other message from a server. */
    static boolean isToASeatedWorker(Call call) {
        return call.to().startsWith("worker") && call.subject().equals("message");
    }

    private static void restartWorkers(Story story) {
        story.cluster.machines().stream()
                .filter(node -> node.name().startsWith("worker"))
                .forEach(worker -> {
                    worker.crash();
                    worker.restart();
                });
    }

    static void writeThrough(Story story, Machine server) {
        story.await("a takeover", () -> story.state().leader().lastTakeover() != null);
        story.client.through(server);
        story.write(row(1, "new"));
    }

    static List<Object> tagsOn(Story story, Machine server, ReadOptions options) {
        story.client.through(server);
        return story.read("id", Condition.equalTo(1), options).rows().stream()
                .map(List::getLast)
                .toList();
    }

    static Machine followerIn(Story story) {
        return story.cluster.servers().stream()
                .filter(server -> !server.equals(story.cluster.sequencer()))
                .findFirst()
                .orElseThrow();
    }

    static void cut(Story story, String one, String other) {
        story.cluster.faults().cut(one, other, FOR_GOOD);
        story.cluster.faults().cut(other, one, FOR_GOOD);
    }

    /** As they are sent, since the spare copy of a commit's read may arrive after its reply. */
    static void watchStore(Story story, Predicate<Call> counted, List<Call> into) {
        story.hold(call -> call.to().equals(Call.STORE) && counted.test(call) && !into.add(call));
    }
}
