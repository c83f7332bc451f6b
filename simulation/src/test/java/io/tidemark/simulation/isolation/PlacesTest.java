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
import io.tidemark.store.gate.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Background work has two places at a quick store. */
class PlacesTest {
    private static final Duration FOR_EVER = Duration.ofHours(1);
    private static final Duration BRIEF = Duration.ofMillis(10);

    private final World world = new World(1, null);
    private final SimulatedProcess process = new SimulatedProcess(world, new Faults(world), "all");
    private final Gates gates = new Gates(process);
    private final Gate gate = gates.of(Capabilities.selfHosted("store"));
    private final Lifetime server = new Lifetime(process);
    private final List<String> sent = new ArrayList<>();

    PlacesTest() {
        server.repeat(
                "Telling",
                Duration.ofMillis(100),
                () -> gates.heed("server", Map.of("store", new Room(0, 1_000_000, false))));
        pass(0.1);
    }

    @Test
    void aStoreThatAnswersNothingGetsNoMoreUntilTheServerFallsSilent() {
        send(50, Urgency.BUILD, "a/build", 0, FOR_EVER);
        pass(20);
        assertThat(sent).hasSize(2);

        server.end();
        pass(4);
        assertThat(sent).hasSize(50);
    }

    @Test
    void requestsThatHangKeepNeitherOtherClassesNorOtherTablesOut() {
        send(50, Urgency.BUILD, "a/build", 0, FOR_EVER);
        pass(0.1);
        for (Urgency urgency :
                List.of(Urgency.COMMIT, Urgency.READ, Urgency.AWAITED, Urgency.SETTLING, Urgency.UPKEEP)) {
            send(10, urgency, "a/other", 0, BRIEF);
        }
        send(10, Urgency.BUILD, "b/build", 0, BRIEF);
        pass(1);
        assertThat(Collections.frequency(sent, "a/other")).isEqualTo(50);

        pass(2);
        assertThat(Collections.frequency(sent, "b/build")).isEqualTo(10);
        assertThat(Collections.frequency(sent, "a/build")).isEqualTo(2);
    }

    @Test
    void largePutsGoOneAtATime() {
        send(3, Urgency.BUILD, "a/part", 5 << 20, FOR_EVER);
        pass(1);

        assertThat(sent).hasSize(1);
    }

    @Test
    void onlyBackgroundWorkNeedsASparePlaceForACopy() {
        Prefix prefix = Prefix.of("a/x", false);
        assertThat(gate.hasSpareRoom(prefix, Urgency.BUILD)).isTrue();
        send(2, Urgency.BUILD, "a/build", 0, FOR_EVER);
        pass(1);

        assertThat(gate.hasSpareRoom(prefix, Urgency.BUILD)).isFalse();
        assertThat(gate.hasSpareRoom(prefix, Urgency.READ)).isTrue();
    }

    private void send(int count, Urgency urgency, String location, long bytes, Duration takes) {
        for (int i = 0; i < count; i++) {
            var unused = process.launch(() -> {
                try (Gate.Request request = gate.request(Prefix.of(location, false), bytes, Errand.of(urgency));
                        var _ = request.enter()) {
                    sent.add(location);
                    process.sleep(takes);
                }
            });
        }
    }

    private void pass(double seconds) {
        world.runUntil(process.start(() -> process.sleep(Duration.ofMillis((long) (1000 * seconds)))));
    }
}
