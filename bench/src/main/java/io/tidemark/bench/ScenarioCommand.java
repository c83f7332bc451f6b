package io.tidemark.bench;

import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.SystemScheduler;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Sets up a cluster and a table, runs one experiment, and prints its report. A wrong answer gives exit code 1. */
abstract class ScenarioCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    TableOptions table;

    @Mixin
    TrafficOptions traffic;

    @Mixin
    RigOptions rigOptions;

    abstract Function<Trial, Report> scenario();

    /** A command may run its scenario more than once. */
    Report report() {
        Workload workload = new Workload(table.shape(), traffic.traffic());
        Function<Trial, Report> scenario = scenario();
        try (SystemScheduler scheduler = new SystemScheduler();
                ImitatedS3 s3 = rigOptions.needsGateway() ? new ImitatedS3(rigOptions, scheduler) : null;
                Rig rig = new Rig(rigOptions, new Console(command.commandLine().getErr()), s3);
                Trial trial = new Trial(rig, workload, traffic.settings())) {
            return scenario.apply(trial);
        }
    }

    @Override
    public Integer call() {
        Report report = report();
        command.commandLine().getOut().println(JsonLine.of(report));
        return report.summary().ok() ? 0 : 1;
    }
}
