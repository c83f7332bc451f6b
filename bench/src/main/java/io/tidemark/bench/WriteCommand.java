package io.tidemark.bench;

import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.bench.scenario.WriteScenario;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "write",
        description = "Times writes with no build running, and how many commits a table takes in a second.",
        footer = "%nExample: tidemark bench write --store-delay --table wide --rows 10000 --rows-per-commit 300"
                + " --unaware-percent 0")
final class WriteCommand extends ScenarioCommand {

    @Option(names = "--flood", description = "Commits to send first, as fast as they are taken. Default: none.")
    int flood;

    @Option(names = "--warm-seconds", description = "Untimed ingest. Default: ${DEFAULT-VALUE}.")
    int warmSeconds = 15;

    @Option(names = "--seconds", description = "How long writes are timed. Default: ${DEFAULT-VALUE}.")
    int seconds = 60;

    @Override
    Function<Trial, Report> scenario() {
        if (traffic.traffic().writers() == 0) {
            throw ErrorCode.INVALID.error("Cannot time writes with no writers");
        }
        return new WriteScenario(flood, Duration.ofSeconds(warmSeconds), Duration.ofSeconds(seconds))::run;
    }
}
