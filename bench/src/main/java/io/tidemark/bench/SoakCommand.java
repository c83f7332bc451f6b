package io.tidemark.bench;

import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.SoakScenario;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "soak",
        description = "Compares lookups, runs, the tail, memory and start-up after few commits and after many.",
        footer = "%nExample: tidemark bench soak --servers 3 --rate 60 --rows-per-commit 150 --retain-seconds 5"
                + " --node-arg=--set=upkeep_millis=3000")
final class SoakCommand extends ScenarioCommand {
    @Mixin
    LookupOptions lookups;

    @Option(names = "--early-commits", description = "Default: ${DEFAULT-VALUE}.")
    int earlyCommits = 5_000;

    @Option(names = "--late-commits", description = "Default: ${DEFAULT-VALUE}.")
    int lateCommits = 140_000;

    @Option(
            names = "--rush",
            description = "How many times faster ingest is between the two. Default: ${DEFAULT-VALUE}.")
    int rush = 1;

    @Override
    Function<Trial, Report> scenario() {
        if (rush < 1) {
            throw ErrorCode.INVALID.error("Invalid --rush " + rush + ": it must be at least 1");
        }
        return new SoakScenario(
                lookups.nonEmptyLoad(), Duration.ofSeconds(lookups.seconds), earlyCommits, lateCommits, rush)::run;
    }
}
