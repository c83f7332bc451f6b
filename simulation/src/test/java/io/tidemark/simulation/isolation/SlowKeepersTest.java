package io.tidemark.simulation.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.build.PieceExchange;
import io.tidemark.format.run.Prefetch;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.World;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first wave of a large merge, in which keepers answer late. */
class SlowKeepersTest {
    private static final int SLICES_PER_KEEPER = 25;
    private static final List<String> KEEPERS =
            IntStream.range(0, 50).mapToObj(keeper -> "keeper-" + keeper).toList();

    private final World world = new World(1, null);
    private final SimulatedProcess process = new SimulatedProcess(world, new Faults(world), "merger");
    private final Map<String, Duration> delays = new HashMap<>();
    private final Map<String, Integer> calls = new HashMap<>();
    private int inFlight;
    private int mostInFlight;

    private final Transport keepers = new Transport() {
        @Override
        public byte[] call(String server, byte[] message, Duration timeout) {
            throw new AssertionError("A task called a server");
        }

        @Override
        public byte[] askWorker(String keeper, byte[] message, Duration timeout) {
            Duration delay = delays.getOrDefault(keeper, Duration.ofMillis(100));
            calls.merge(keeper, 1, Integer::sum);
            mostInFlight = Math.max(mostInFlight, ++inFlight);
            process.sleep(delay.compareTo(timeout) < 0 ? delay : timeout);
            inFlight--;
            if (delay.compareTo(timeout) >= 0) {
                throw ErrorCode.UNAVAILABLE.error("No reply");
            }
            byte[] bytesAndFlags = new byte[2 * SLICES_PER_KEEPER];
            Arrays.fill(bytesAndFlags, (byte) 1);
            return bytesAndFlags;
        }
    };

    private final NodeContext node = new NodeContext(
                    process,
                    new MemoryStore(),
                    new ReadCache(process, 1 << 20),
                    keepers,
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT)
            .reachableAt("merger");

    SlowKeepersTest() {
        node.pieces().notePresent(KEEPERS);
    }

    @Test
    void slowKeepersThatAServerHearsFromLeaveNoReadToTheStore() {
        KEEPERS.subList(0, 20).forEach(keeper -> delays.put(keeper, Duration.ofSeconds(8)));

        world.runUntil(process.launch(() -> assertThat(fetchARange()).allMatch(Prefetch.Read::filled)));
    }

    @Test
    void theStoreTakesTheCallsThatASlowKeeperHasNoTimeFor() {
        String slow = KEEPERS.getFirst();
        delays.put(slow, Duration.ofSeconds(8));
        IntStream.range(0, SLICES_PER_KEEPER).forEach(piece -> node.store().put(slow + "/" + piece, new byte[] {1}));

        world.runUntil(process.launch(() -> process.map(
                KEEPERS.subList(0, 8), 8, _ -> assertThat(fetchARange()).allMatch(Prefetch.Read::filled))));

        assertThat(calls.get(slow)).isLessThanOrEqualTo(3);
    }

    @Test
    void aSlowKeeperIsAskedForWhatTheStoreDoesNotGive() {
        delays.put(KEEPERS.getFirst(), Duration.ofSeconds(8));

        world.runUntil(process.launch(() -> process.map(
                KEEPERS.subList(0, 8), 8, _ -> assertThat(fetchARange()).allMatch(Prefetch.Read::filled))));

        assertThat(calls.get(KEEPERS.getFirst())).isEqualTo(8);
    }

    @Test
    void theWaitForAKeeperEndsWhenTheServerMissesIt() {
        delays.put(KEEPERS.getFirst(), Duration.ofDays(1));
        process.after(Duration.ofSeconds(3), () -> node.pieces().notePresent(KEEPERS.subList(1, KEEPERS.size())));

        world.runUntil(process.launch(this::fetchARange));

        assertThat(Duration.ofNanos(world.nanos())).isLessThan(Duration.ofSeconds(4));
    }

    @Test
    void aKeeperThatPausedIsAskedAgainOnceTheServerHearsFromIt() {
        delays.put(KEEPERS.getFirst(), Duration.ofSeconds(5));
        process.after(Duration.ofSeconds(1), () -> node.pieces().notePresent(KEEPERS.subList(1, KEEPERS.size())));
        world.runUntil(process.launch(this::fetchARange));

        node.pieces().notePresent(KEEPERS);

        assertThat(node.pieces().isThere(KEEPERS.getFirst())).isTrue();
    }

    @Test
    void aKeeperThatMissesACallIsAskedAgainSoonButOnlyOnce() {
        String keeper = KEEPERS.getFirst();
        world.runUntil(process.launch(() -> {
            fetchARange();
            delays.put(keeper, Duration.ofDays(1));
            fetchARange();
            assertThat(node.pieces().isThere(keeper)).isFalse();
            process.sleep(Duration.ofSeconds(3));
            assertThat(node.pieces().isThere(keeper)).isTrue();

            fetchARange();
            process.sleep(Duration.ofSeconds(3));
            assertThat(node.pieces().isThere(keeper)).isFalse();
        }));
    }

    @Test
    void aWorkersMergesFetchAFewAtATime() {
        world.runUntil(process.launch(() -> process.map(KEEPERS.subList(0, 8), 8, _ -> fetchARange())));

        assertThat(mostInFlight).isLessThanOrEqualTo(4 * 16);
    }

    private List<Prefetch.Read> fetchARange() {
        Map<String, String> byPiece = new HashMap<>();
        List<Prefetch.Read> reads = new ArrayList<>();
        for (String keeper : KEEPERS) {
            for (int piece = 0; piece < SLICES_PER_KEEPER; piece++) {
                byPiece.put(keeper + "/" + piece, keeper);
                reads.add(new Prefetch.Read(new Slice(keeper + "/" + piece, 0, 1), new byte[1], 0));
            }
        }
        return PieceExchange.merge(node, byPiece, (_, prefetch) -> {
            prefetch.fill(reads);
            return reads;
        });
    }
}
