package io.tidemark.bench;

import io.tidemark.bench.scenario.MetadataScenario;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.bench.traffic.IndexKind;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "metadata",
        description = "Piles up commits, then times commits, the locked steps, a restart and a takeover.",
        footer = "%nExample: tidemark bench metadata --servers 2 --rows 2400000 --rows-per-file 10 --rows-per-commit 10"
                + " --rate 10 --backlog 576000 --retain-seconds 86400")
final class MetadataCommand extends ScenarioCommand {
    @Option(names = "--backlog", description = "Commits to pile up first. Default: ${DEFAULT-VALUE}.")
    int backlog = 20_000;

    @Option(names = "--idle-seconds", description = "How long commits are timed. Default: ${DEFAULT-VALUE}.")
    int idleSeconds = 35;

    @Option(names = "--index", split = ",", description = "key, postcode or status. Default: key.")
    List<IndexKind> indexes = List.of(IndexKind.KEY);

    @Override
    Function<Trial, Report> scenario() {
        return new MetadataScenario(backlog, Duration.ofSeconds(idleSeconds), indexes)::run;
    }
}
