package io.tidemark.bench;

import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.scenario.LookupLoad;
import io.tidemark.bench.scenario.MainJob;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tidemark demo}: the main job at a size that any machine finishes in about a minute. */
@Command(
        name = "demo",
        description = "Indexes a live table on a local cluster, kills a node in mid-build, and checks every answer."
                + " Takes about a minute and leaves nothing behind.")
public final class DemoCommand implements Callable<Integer> {
    private static final long ROWS_PER_CORE = 1_000_000;
    private static final int MOST_CORES = 10;

    @Spec
    CommandSpec command;

    @Mixin
    RigOptions rigOptions = RigOptions.ofSize(2, 2);

    @Override
    public Integer call() {
        int cores = Math.min(MOST_CORES, Runtime.getRuntime().availableProcessors());
        Workload workload = new Workload(
                new TableShape(
                        System.currentTimeMillis(),
                        ROWS_PER_CORE * cores,
                        131_072,
                        TableShape.Width.NARROW,
                        TableShape.Key.SHIPMENT,
                        TableShape.Ids.UUID),
                new Traffic(200, 500 * cores, Duration.ofSeconds(30), false, 5, Duration.ofSeconds(15)));
        MainJob job = new MainJob(
                Duration.ofSeconds(2),
                Duration.ofSeconds(8),
                Duration.ofSeconds(12),
                List.of(MainJob.Kill.WORKER),
                new LookupLoad(10 * cores, 1, false),
                Duration.ofSeconds(6),
                true,
                false);
        Console console = new Console(command.commandLine().getOut());
        try (Rig rig = new Rig(rigOptions, console);
                Trial trial = new Trial(
                        rig, workload, new Trial.Settings(Duration.ofSeconds(10), Duration.ofSeconds(10), 1_000))) {
            Trial.Summary summary = job.run(trial).summary();
            console.say(
                    "%s: %,d lookups (%,d rows) after %,d commits, and %d faults",
                    summary.ok() ? "All answers were right" : "FAILED",
                    summary.checked().answers(),
                    summary.checked().rows(),
                    summary.commits(),
                    summary.checked().faults());
            return summary.ok() ? 0 : 1;
        }
    }
}
