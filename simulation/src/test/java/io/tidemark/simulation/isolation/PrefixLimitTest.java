package io.tidemark.simulation.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.isolation.PacedStore;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.World;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.s3.Refusals;
import io.tidemark.store.wrapper.ForwardingStore;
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

    /** It tries again as the SDK does. */
    private final ObjectStore s3 = new ForwardingStore(new MemoryStore()) {
        @Override
        public byte[] get(String location) {
            Runnable listener = Refusals.listener();
            String who = location.substring(location.lastIndexOf('/') + 1);
            for (int backoff = 200; ; backoff = Math.min(4000, 2 * backoff)) {
                boolean admitted = !world.dice().chance(refusedByChance)
                        && (!location.startsWith(TABLE)
                                || usedBySecond.merge(world.nanos() / 1_000_000_000, 1, Integer::sum) <= limit);
                process.sleep(world.dice().millis(15, 60));
                (admitted ? answered : refused).merge(who, 1, Integer::sum);
                if (admitted) {
                    return new byte[0];
                }
                listener.run();
                process.sleep(Duration.ofMillis(world.dice().nextInt(backoff)));
            }
        }
    };

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void aBuildStaysNearTheLimitAndLeavesWritersRoom(int workers) {
        for (int worker = 0; worker < workers; worker++) {
            read(new PacedStore(s3, process), TABLE, "build", 256 / workers);
            pass(0.13);
        }
        read(s3, TABLE, "writer", 2);
        pass(5);

        assertThat(perSecond("build", 60)).isGreaterThan(0.8 * (limit - 60));
        assertThat(shareRefused("writer")).isLessThan(0.01);
    }

    @Test
    void withNoPaceWritersAreRefusedAllTheTime() {
        read(s3, TABLE, "build", 256);
        read(s3, TABLE, "writer", 2);
        pass(20);

        assertThat(shareRefused("writer")).isGreaterThan(0.3);
    }

    @Test
    void anotherTableIsNotSlowed() {
        ObjectStore paced = new PacedStore(s3, process);
        limit = 50;
        read(paced, TABLE, "build", 32);
        read(paced, "s3://lake/other/", "other", 32);
        pass(3);

        assertThat(perSecond("other", 5)).isGreaterThan(950);
    }

    @Test
    void thePaceFollowsALimitThatFallsAndRises() {
        read(new PacedStore(s3, process), TABLE, "build", 64);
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
        read(new PacedStore(s3, process), "s3://lake/other/", "build", 32);
        refusedByChance = 1;
        pass(5);
        refusedByChance = 0.001;
        pass(5);

        assertThat(perSecond("build", 10)).isGreaterThan(950);
    }

    private void read(ObjectStore store, String table, String who, int threads) {
        for (int thread = 0; thread < threads; thread++) {
            var unused = process.launch(() -> {
                while (process.alive()) {
                    store.get(table + "day=" + world.dice().nextInt(1000) + "/" + who);
                }
            });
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
