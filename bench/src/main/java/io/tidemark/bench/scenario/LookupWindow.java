package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Usage;
import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.Rig;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The conditions under which lookups are timed. A run times several in turn, on one table. */
public enum LookupWindow {
    /** Keys and postcodes together. */
    MIXED,
    KEYS,
    POSTCODES,
    /** Keys of the first rows, each as likely as any other. */
    UNIFORM,
    /** Keys that writers keep replacing. */
    HOT,
    /** Keys at six times the rate, a thousand in each request. */
    BATCHES,
    /** Hot keys at fifty times the rate, or as many as 2,000 callers can ask for. */
    OVERLOAD,
    /** Keys, and a third of the way in the sequencer is frozen until the end. */
    FREEZE,
    /** Keys, and a third of the way in the sequencer is killed. It is started again afterwards. */
    KILL,
    /** Keys at a fiftieth of the rate, just after each server was restarted with empty caches. */
    COLD;

    private static final int COLD_SLOWDOWN = 50;
    private static final int BATCH_SPEEDUP = 6;
    private static final int BATCH_KEYS = 1000;
    private static final int OVERLOAD_FACTOR = 50;

    /** @param usage includes ingest and upkeep */
    record Figures(LookupWindow window, Usage usage, CommitLatency commitMs, List<LookupLoad.Result> lookups) {}

    Figures run(Trial trial, LookupLoad given, Duration duration) {
        Rig rig = trial.rig();
        rig.console().say("Timing lookups: %s", name().toLowerCase(Locale.ROOT));
        if (this == COLD) {
            rig.faults().restartServersInTurn();
        }
        List<String> victim = this == FREEZE || this == KILL ? List.of(trial.sequencer()) : List.of();
        UsageMeter meter = rig.meter();
        long start = System.nanoTime();
        List<LookupLoad.Result> results = load(given).run(trial, () -> {
            trial.idle(duration.dividedBy(3));
            if (this == KILL) {
                meter.read();
                rig.faults().kill(victim);
            } else if (this == FREEZE) {
                rig.faults().freeze(victim);
            }
            trial.idle(duration.multipliedBy(2).dividedBy(3));
        });
        Window window = Window.since(start);
        if (this == FREEZE) {
            rig.faults().thaw(victim);
        }
        Usage usage = meter.read();
        long lookups =
                results.stream().mapToLong(result -> result.totals().lookups()).sum();
        rig.console()
                .say(
                        "%,.0f were answered a second. Each took %.3f ms of the servers' CPU and %.3f store requests",
                        lookups / window.seconds(),
                        usage.serverCoreSeconds() * 1000 / lookups,
                        (double) usage.storeRequests() / lookups);
        if (this == KILL) {
            rig.faults().restart(victim);
        }
        return new Figures(this, usage, CommitLatency.within(trial.ingest(), List.of(window)), results);
    }

    private LookupLoad load(LookupLoad given) {
        return switch (this) {
            case MIXED -> given;
            case KEYS, FREEZE, KILL -> given.at(given.keysPerSecond(), 0, given.draw());
            case POSTCODES -> given.at(0, given.postcodesPerSecond(), given.draw());
            case UNIFORM -> given.at(given.keysPerSecond(), 0, LookupLoad.Draw.UNIFORM);
            case HOT -> given.at(given.keysPerSecond(), 0, LookupLoad.Draw.HOT);
            case BATCHES -> given.inBatches(BATCH_SPEEDUP * given.keysPerSecond(), BATCH_KEYS);
            case OVERLOAD -> given.at(OVERLOAD_FACTOR * given.keysPerSecond(), 0, LookupLoad.Draw.HOT);
            case COLD -> given.at(given.keysPerSecond() / COLD_SLOWDOWN, 0, given.draw());
        };
    }
}
