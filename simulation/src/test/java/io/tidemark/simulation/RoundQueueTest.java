package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Lifetime;
import io.tidemark.engine.RoundQueue;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.World;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundQueueTest {
    private static final int PLACES = 4;
    private static final int MOST_AT_ONCE = 10;

    private final World world = new World(1, null);
    private final Faults faults = new Faults(world);
    private final SimulatedProcess user = new SimulatedProcess(world, faults, "user");
    private final SimulatedProcess server = new SimulatedProcess(world, faults, "server");
    private final Lifetime rounds = new Lifetime(server).timedBy(new RoundQueue(server, PLACES, MOST_AT_ONCE));
    private int mostThreads;

    @Test
    void tablesThatWantMoreThanThereIsGetEqualTurns() {
        int[] turns = new int[200];
        IntStream.range(0, turns.length)
                .forEach(table -> rounds.repeat("Table " + table, Duration.ofMillis(1 + table), () -> {
                    server.sleep(Duration.ofMillis(100));
                    turns[table]++;
                }));
        run(Duration.ofSeconds(100));

        IntSummaryStatistics each = Arrays.stream(turns).summaryStatistics();
        assertThat(each.getMin()).isGreaterThanOrEqualTo(19);
        assertThat(each.getMax()).isLessThanOrEqualTo(21);
        assertThat(mostThreads).isBetween(PLACES, PLACES + 2);
    }

    @Test
    void roundsThatHangLeaveTheirPlacesUpToALimit() {
        int[] turns = new int[1];
        hang(MOST_AT_ONCE - 1);
        rounds.repeat("A sound table", Duration.ofSeconds(1), () -> turns[0]++);
        run(Duration.ofSeconds(100));
        assertThat(turns[0]).isGreaterThan(75);

        hang(100);
        run(Duration.ofHours(1));
        assertThat(mostThreads).isBetween(MOST_AT_ONCE, MOST_AT_ONCE + 2);
    }

    @Test
    void aLifeThatHasEndedKeepsNothingInMemory() {
        WeakReference<Object> table = heldByALaterRound();
        System.gc();
        assertThat(table.get()).isNotNull();

        rounds.end();
        System.gc();
        assertThat(table.get()).isNull();
    }

    private WeakReference<Object> heldByALaterRound() {
        StringBuilder table = new StringBuilder();
        rounds.after(Duration.ofHours(1), table::reverse);
        return new WeakReference<>(table);
    }

    private void hang(int tables) {
        IntStream.range(0, tables).forEach(_ -> rounds.after(Duration.ZERO, () -> server.sleep(Duration.ofDays(1))));
    }

    private void run(Duration time) {
        server.afterEachStep(() -> mostThreads = Math.max(mostThreads, server.threads()));
        world.runUntil(user.launch(() -> user.sleep(time)));
    }
}
