package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.PanelTest.cut;
import static io.tidemark.simulation.reports.PanelTest.followerIn;
import static io.tidemark.simulation.reports.PanelTest.tagsOn;
import static io.tidemark.simulation.reports.PanelTest.watchStore;
import static io.tidemark.simulation.reports.PanelTest.writeThrough;
import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.query.Query;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.world.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With no {@code --trust-clocks}, a read asks the store unless it allows a lag. */
class DefaultReadsTest {
    private static final String FIRST_PANEL = "catalog/@panel/9999999999998";
    private static final Duration FAULT = Duration.ofSeconds(15);
    private static final Duration FOR_GOOD = Duration.ofHours(1);

    @Test
    void serversWhoseMachinesWereAllSuspendedShowNothingOld() {
        tell(2, story -> {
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
            story.await(
                    "a read",
                    () -> Client.succeeds(() ->
                            assertThat(tagsOn(story, old, ReadOptions.LATEST)).containsExactly("new")));
        });
    }

    @Test
    void aServerThatIsCutOffShowsNoInstantOfATableThatANewcomerDropped() {
        tell(1, story -> {
            Machine old = story.cluster.sequencer();
            ReadOptions known = ReadOptions.LATEST.withAt(story.client.table().instant());
            cut(story, old.name(), Call.STORE);
            Machine newcomer = story.cluster.addServer();
            story.cluster.machines().forEach(node -> cut(story, node.name(), old.name()));
            writeThrough(story, newcomer);
            story.client.execute(new DropTable());
            assertThat(Client.succeeds(() -> story.client
                            .through(old)
                            .ask(
                                    "scan",
                                    (server, _) -> Reply.drain(
                                            server.reader(Cluster.TABLE).scan(known), () -> {}))))
                    .isFalse();
            story.client.process().sleep(Duration.ofMinutes(1));
        });
    }

    @Test
    void noPanelIsSeatedOrCalled() {
        tell(3, story -> {
            List<Call> ofPanel = new ArrayList<>();
            story.hold(call -> PanelTest.isToASeatedWorker(call) && !ofPanel.add(call));
            Machine next = followerIn(story);
            story.cluster.sequencer().crash();
            writeThrough(story, next);
            assertThat(tagsOn(story, next, ReadOptions.LATEST)).containsExactly("new");
            story.client.process().sleep(FAULT);
            assertThat(ofPanel).isEmpty();
            assertThat(story.cluster.stores(FIRST_PANEL)).isFalse();
        });
    }

    @Test
    void concurrentLookupsShareTheirRequests() {
        tell(1, story -> {
            List<Call> slots = new ArrayList<>();
            watchStore(story, call -> !call.writes() && call.subject().contains("/terms/"), slots);
            story.client.ask(
                    "lookups",
                    (server, scheduler) -> scheduler.map(
                            IntStream.range(0, 100).boxed().toList(),
                            100,
                            _ -> Reply.drain(
                                    server.reader(Cluster.TABLE)
                                            .lookup("id", _ -> Condition.equalTo(1), ReadOptions.LATEST),
                                    () -> {})));
            assertThat(slots).hasSizeBetween(1, 8);
        });
    }

    @Test
    void aReadThatAllowsALagAsksOnlyOnceThatHasPassed() {
        tell(2, story -> {
            Machine follower = followerIn(story);
            ReadOptions lagging = ReadOptions.LATEST.withMaxLag(FAULT);
            tagsOn(story, follower, ReadOptions.LATEST);
            cut(story, follower.name(), Call.STORE);
            assertThat(tagsOn(story, follower, lagging)).containsExactly("old");
            story.client.process().sleep(FAULT);
            assertThat(Client.succeeds(() -> tagsOn(story, follower, lagging))).isFalse();
            story.cluster.faults().heal();
            story.client.through(story.cluster.sequencer());
            story.write(row(1, "new"));
            assertThat(tagsOn(story, follower, lagging)).containsExactly("new");
        });
    }

    @Test
    void aQueryThatAllowsALagFindsAnIndexThatHasBecomeReadyMeanwhile() {
        tell(2, story -> {
            Machine follower = followerIn(story);
            tagsOn(story, follower, ReadOptions.LATEST);
            story.client.through(story.cluster.sequencer());
            cut(story, follower.name(), Call.STORE);
            story.cluster.machines().forEach(node -> cut(story, node.name(), follower.name()));
            story.build(Layout.SORTED, "tag");
            Filter old = new Filter.Comparison(
                    IndexTerms.parse(story.state().schema(), List.of("tag"), "filter by"), Condition.equalTo("old"));
            story.cluster.faults().heal();

            Count count = story.client
                    .through(follower)
                    .ask(
                            "query",
                            (server, _) -> Query.count(
                                    server.reader(Cluster.TABLE),
                                    ReadOptions.LATEST.withMaxLag(FOR_GOOD),
                                    _ -> new Query(old, List.of(), null, false),
                                    Query.Memory.UNCOUNTED));

            assertThat(count.count()).isOne();
        });
    }

    private static void tell(int servers, Consumer<Story> script) {
        PanelTest.tell(servers, cluster -> cluster.trustClocksOn(_ -> false), script);
    }
}
