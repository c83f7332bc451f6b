package io.tidemark.simulation.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Errand;
import io.tidemark.core.Urgency;
import io.tidemark.engine.Lifetime;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.World;
import io.tidemark.store.Capabilities;
import io.tidemark.store.gate.Gate;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.gate.Prefix;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers read a table whose partitions share one limit for each second, beside writers who read there too. */
class PrefixLimitTest {
    private static final String TABLE = "s3://lake/table/";

    private final World world = new World(1, null);
    private final SimulatedProcess process = new SimulatedProcess(world, new Faults(world), "all");
    private final Map<String, Integer> answered = new HashMap<>();
    private final Map<String, Integer> refused = new HashMap<>();
    private final Map<Long, Integer> usedBySecond = new HashMap<>();
    private int limit = 800;
    private double refusedByChance;

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void aBuildStaysNearTheLimitAndLeavesWritersRoom(int workers) {
        for (int worker = 0; worker < workers; worker++) {
            read(newNode(), Urgency.BUILD, TABLE, "build", 256 / workers);
            pass(0.13);
        }
        read(newNode(), Urgency.COMMIT, TABLE, "writer", 2);
        pass(5);

        assertThat(perSecond("build", 60)).isGreaterThan(0.8 * (limit - 60));
        assertThat(shareRefused("writer")).isLessThan(0.01);
    }

    @Test
    void withNoPaceWritersAreRefusedAllTheTime() {
        read(newNode(), Urgency.COMMIT, TABLE, "build", 256);
        read(newNode(), Urgency.COMMIT, TABLE, "writer", 2);
        pass(20);

        assertThat(shareRefused("writer")).isGreaterThan(0.3);
    }

    @Test
    void anotherTableIsNotSlowed() {
        Gate node = newNode();
        limit = 50;
        read(node, Urgency.BUILD, TABLE, "build", 32);
        read(node, Urgency.BUILD, "s3://lake/other/", "other", 32);
        pass(3);

        assertThat(perSecond("other", 5)).isGreaterThan(950);
    }

    @Test
    void thePaceFollowsALimitThatFallsAndRises() {
        read(newNode(), Urgency.BUILD, TABLE, "build", 64);
        pass(5);
        limit = 200;
        pass(5);
        assertThat(perSecond("build", 20)).isGreaterThan(160);
        assertThat(shareRefused("build")).isLessThan(0.02);

        limit = 800;
        pass(25);
        assertThat(perSecond("build", 10)).isGreaterThan(640);
    }

    @Test
    void neitherRareRefusalsNorAnOutageLeaveAPace() {
        read(newNode(), Urgency.BUILD, "s3://lake/other/", "build", 32);
        refusedByChance = 1;
        pass(5);
        refusedByChance = 0.001;
        pass(5);

        assertThat(perSecond("build", 10)).isGreaterThan(950);
    }

    /** The case of journal/bugs/lookups-behind-upkeep.md: upkeep that always has more, and lookups that want 60 reads a second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 8})
    void lookupsAreAnsweredWhateverUpkeepDoes(int workers) {
        limit = 165;
        Gate server = newNode();
        read(server, Urgency.UPKEEP, TABLE, "upkeep", 64);
        for (int worker = 0; worker < workers; worker++) {
            Gate node = newNode();
            read(node, Urgency.SETTLING, TABLE, "upkeep", 64);
            read(node, Urgency.BUILD, TABLE, "build", 64);
        }
        pass(5);
        new Lifetime(process).repeat("Looking up", Duration.ofSeconds(1).dividedBy(60), () -> {
            var unused = process.launch(() -> get(server, Urgency.READ, TABLE + "lookup"));
        });
        pass(15);

        assertThat(perSecond("lookup", 60)).isGreaterThan(58);
        assertThat(shareRefused("lookup")).isLessThan(0.2);
        assertThat(answered.get("upkeep") + answered.getOrDefault("build", 0)).isGreaterThan(60 * 50);
        assertThat(answered.containsKey("build")).isEqualTo(workers > 0);
    }

    @Test
    void lookupsThatWantMoreThanTheLimitGetItAndWasteLittle() {
        limit = 165;
        read(newNode(), Urgency.READ, TABLE, "lookup", 500);
        read(newNode(), Urgency.UPKEEP, TABLE, "upkeep", 64);
        pass(30);

        assertThat(perSecond("lookup", 20)).isGreaterThan(0.9 * limit);
        assertThat(shareRefused("lookup")).isLessThan(0.25);
    }

    @Test
    void aStoreThatRefusesEverythingGetsNoMoreThanBefore() {
        limit = 100;
        read(newNode(), Urgency.BUILD, TABLE, "build", 2048);
        pass(10);
        refusedByChance = 1;
        pass(40);

        assertThat(perSecond("build", 10)).isZero();
        assertThat(refused.get("build")).isLessThan(10 * limit);
    }

    private Gate newNode() {
        return new Gates(process).of(Capabilities.AWS);
    }

    private void read(Gate node, Urgency urgency, String table, String who, int threads) {
        for (int thread = 0; thread < threads; thread++) {
            var unused = process.launch(() -> {
                while (process.alive()) {
                    get(node, urgency, table + "day=" + world.dice().nextInt(1000) + "/" + who);
                }
            });
        }
    }

    /** It tries again for ever, with the pauses of background work. */
    private void get(Gate node, Urgency urgency, String location) {
        String who = location.substring(location.lastIndexOf('/') + 1);
        try (Gate.Request request = node.request(Prefix.of(location, false), 0, Errand.of(urgency))) {
            for (int backoff = 200; ; backoff = Math.min(4000, 2 * backoff)) {
                try (var _ = request.enter()) {
                    boolean admitted = !world.dice().chance(refusedByChance)
                            && (!location.startsWith(TABLE)
                                    || usedBySecond.merge(world.nanos() / 1_000_000_000, 1, Integer::sum) <= limit);
                    process.sleep(world.dice().millis(15, 60));
                    (admitted ? answered : refused).merge(who, 1, Integer::sum);
                    if (admitted) {
                        request.answered();
                        return;
                    }
                }
                request.refused();
                process.sleep(Duration.ofMillis(world.dice().nextInt(backoff)));
            }
        }
    }

    private double perSecond(String who, int seconds) {
        answered.clear();
        refused.clear();
        pass(seconds);
        return answered.getOrDefault(who, 0) / (double) seconds;
    }

    private double shareRefused(String who) {
        double count = refused.getOrDefault(who, 0);
        return count / (count + answered.getOrDefault(who, 0));
    }

    private void pass(double seconds) {
        world.runUntil(process.start(() -> process.sleep(Duration.ofMillis((long) (1000 * seconds)))));
    }
}
