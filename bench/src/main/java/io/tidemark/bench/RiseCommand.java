package io.tidemark.bench;

import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.scenario.FollowedTrial;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.RiseScenario;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rise",
        description = "Measures how much builds raise commit p99, with a 95%% interval and a control.",
        footer = "%nExample: tidemark bench rise --rows 60000000 --cpus 0-3 --limit 100")
final class RiseCommand extends ScenarioCommand {
    @Option(names = "--warm-seconds", description = "Untimed ingest first. Default: ${DEFAULT-VALUE}.")
    int warmSeconds = 45;

    @Option(
            names = "--window-seconds",
            description = "Builds follow one another until they have taken this long. Default: ${DEFAULT-VALUE}.")
    int windowSeconds = 5;

    @Option(names = "--min-cycles", description = "Pairs of windows. Default: ${DEFAULT-VALUE}.")
    int minCycles = 20;

    @Option(names = "--min-commits", description = "On each side. Default: ${DEFAULT-VALUE}.")
    int minCommits = 2_000;

    @Option(
            names = "--max-seconds",
            description =
                    "Begin no cycle after this much ingest, even if the run is too short. Default: ${DEFAULT-VALUE}.")
    int maxSeconds = 3_600;

    @Option(names = "--list-commits", description = "Add the start and length of every commit to the report.")
    boolean listCommits;

    @Option(names = "--follow", description = "Follow an Iceberg table, and time the commits of its own writers.")
    boolean follow;

    @Override
    Report report() {
        if (!follow) {
            return super.report();
        }
        // Iceberg's writers all know nothing of indexes, yet can delete.
        traffic.unawarePercent = 0;
        Workload workload = new Workload(table.shape(), traffic.traffic());
        Function<Trial, Report> scenario = scenario();
        try (Rig rig = new Rig(
                rigOptions.withCatalog(), new Console(command.commandLine().getErr()))) {
            return FollowedTrial.run(rig, workload, traffic.settings(), scenario);
        }
    }

    @Override
    Function<Trial, Report> scenario() {
        if (traffic.traffic().writers() == 0) {
            throw ErrorCode.INVALID.error("Cannot measure commits with no writers. For quiet builds use bench build.");
        }
        return new RiseScenario(
                Duration.ofSeconds(warmSeconds),
                Duration.ofSeconds(windowSeconds),
                minCycles,
                minCommits,
                Duration.ofSeconds(maxSeconds),
                listCommits)::run;
    }
}
