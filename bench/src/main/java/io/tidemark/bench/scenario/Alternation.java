package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Rise;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.StolenTime;
import io.tidemark.bench.measure.Window;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Idle windows by turns with windows of some treatment, so that drift in the table or the machine falls on both alike. */
final class Alternation {
    /** On both sides of an idle window. A treatment that slowed its writes would seem milder for it. */
    private static final Duration MARGIN = Duration.ofSeconds(1);

    /** @param control the same between the halves of the idle windows */
    record Comparison(Latency idle, Latency treated, Rise rise, Rise control) {}

    record StolenPercent(@Nullable Double idle, @Nullable Double treated) {}

    private final Trial trial;
    private final List<Rise.Cycle> cycles = new ArrayList<>();
    private final StolenTime stolenWhileIdle = new StolenTime();
    private final StolenTime stolenWhileTreated = new StolenTime();

    Alternation(Trial trial) {
        this.trial = trial;
    }

    /** Runs an idle window and then the treatment, which returns the windows that count. */
    Rise.Cycle cycle(Duration idleLength, Supplier<List<Window>> treatment) {
        trial.idle(MARGIN);
        Window idle = stolenWhileIdle.during(() -> trial.idle(idleLength));
        io.tidemark.core.Trace.note("idle", "", idle.fromNanos(), 0, 0);
        trial.idle(MARGIN.dividedBy(2));
        cycles.add(new Rise.Cycle(idle, stolenWhileTreated.during(treatment)));
        return cycles.getLast();
    }

    List<Window> idle() {
        return cycles.stream().map(Rise.Cycle::idle).toList();
    }

    List<Window> treated() {
        return cycles.stream().flatMap(cycle -> cycle.treated().stream()).toList();
    }

    /** The writes on the side that has fewer. */
    int fewestWrites() {
        Samples writes = trial.ingest().writes();
        return Math.min(writes.within(idle()).count(), writes.within(treated()).count());
    }

    Comparison compare(Samples samples) {
        return new Comparison(
                samples.within(idle()),
                samples.within(treated()),
                Rise.of(samples, cycles),
                Rise.of(samples, cycles.stream().map(Rise.Cycle::control).toList()));
    }

    StolenPercent stolenPercent() {
        return new StolenPercent(stolenWhileIdle.percent(), stolenWhileTreated.percent());
    }
}
