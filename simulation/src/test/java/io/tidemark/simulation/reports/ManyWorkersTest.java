package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Oddity;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManyWorkersTest {
    private static final int ROWS_PER_FILE = 64;
    private static final Predicate<Call> TO_THE_STORE = call -> call.to().equals(Call.STORE);
    private static final Predicate<Call> INTRODUCTIONS = call -> call.subject().equals("introduction");
    private static final Predicate<Call> FOR_PIECES = call -> call.subject().equals("piece");

    @Test
    void storeRequestsAndIntroductionsGrowInStepWithTheWorkers() {
        List<Call> ofFew = callsToJoinAndBuild(8, 8);
        List<Call> ofMany = callsToJoinAndBuild(32, 32);

        assertThat(count(ofMany, FOR_PIECES)).isGreaterThan(8 * count(ofFew, FOR_PIECES));
        assertThat(count(ofMany, TO_THE_STORE)).isLessThan(5 * count(ofFew, TO_THE_STORE));
        assertThat(count(ofMany, INTRODUCTIONS)).isLessThan(5 * count(ofFew, INTRODUCTIONS));
    }

    /** A process's warming up is most of what it adds to a build's CPU, so the workers that take part stand for that. */
    @Test
    void tenTimesTheWorkersCostABuildAtMostHalfAsMuchAgain() {
        Predicate<Call> ofTheBuild = FOR_PIECES.or(
                call -> call.subject().endsWith(".run") || call.subject().endsWith(".parquet"));
        List<Call> ofFew =
                callsToJoinAndBuild(8, 16).stream().filter(ofTheBuild).toList();
        List<Call> ofMany =
                callsToJoinAndBuild(80, 16).stream().filter(ofTheBuild).toList();

        assertThat(ofMany.size()).isLessThanOrEqualTo(ofFew.size() * 3 / 2);
        assertThat(ofMany.stream().map(Call::from).distinct().count()).isBetween(8L, 12L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIdleWorkerAsksNoMoreOfManyStoresThanOfFew(boolean hasAServer) {
        assertThat(requestsInAnIdleMinute(12, hasAServer)).isLessThan(requestsInAnIdleMinute(2, hasAServer) * 5 / 4);
    }

    private static long requestsInAnIdleMinute(int dataStores, boolean hasAServer) {
        Cluster cluster = newCluster();
        cluster.addStores(dataStores, 0);
        AtomicLong requests = new AtomicLong();
        List<Call> calls = new ArrayList<>();
        Story.tell(cluster, 1, story -> {
            story.client.process().sleep(Duration.ofSeconds(20));
            if (!hasAServer) {
                cluster.servers().getFirst().crash();
            }
            collectWorkersCalls(story, calls);
            story.client.process().sleep(Duration.ofMinutes(1));
            requests.set(count(calls, TO_THE_STORE));
            if (!hasAServer) {
                cluster.servers().getFirst().restart();
            }
        });
        return requests.get();
    }

    /** Of the workers. */
    private static List<Call> callsToJoinAndBuild(int workers, int files) {
        Cluster cluster = newCluster();
        List<Call> calls = new ArrayList<>();
        Story.tell(cluster, 2, story -> {
            IntStream.range(0, files)
                    .forEach(file -> story.write(IntStream.range(0, ROWS_PER_FILE)
                            .mapToObj(row -> Story.row(row * files + file))
                            .toArray(Object[][]::new)));
            collectWorkersCalls(story, calls);
            IntStream.range(0, workers).forEach(_ -> cluster.addWorker(Oddity.NONE, 1));
            story.client.process().sleep(Duration.ofSeconds(1));
            story.build(Layout.SORTED, "n");
        });
        return calls;
    }

    private static Cluster newCluster() {
        Settings settings = Settings.DEFAULT.with(Map.of("task_rows", "64", "upkeep_millis", "86400000"));
        Cluster cluster =
                new Cluster(new World(1, null), Story.schema(List.of(), "n int"), Retention.DEFAULT, settings);
        cluster.makeNodesQuick();
        return cluster;
    }

    private static void collectWorkersCalls(Story story, List<Call> calls) {
        story.hold(call -> call.from().startsWith("worker") && !calls.add(call));
    }

    private static long count(List<Call> calls, Predicate<Call> which) {
        return calls.stream().filter(which).count();
    }
}
