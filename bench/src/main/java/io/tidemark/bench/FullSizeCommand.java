package io.tidemark.bench;

import io.tidemark.bench.scenario.FullSizeScenario;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "full-size",
        description =
                "Times the import and both builds under ingest, verifies the indexes, and then measures upkeep on the same table.",
        footer = "%nExample: tidemark bench full-size --rows 300000000 --seconds 60 --postcodes-per-second 0")
final class FullSizeCommand extends ScenarioCommand {
    @Mixin
    UpkeepOptions upkeep;

    @Option(names = "--untimed-seconds", description = "Untimed ingest first. Default: ${DEFAULT-VALUE}.")
    int untimedSeconds = 20;

    @Option(
            names = "--idle-seconds",
            description = "How long commits are timed before each build. Default: ${DEFAULT-VALUE}.")
    int idleSeconds = 90;

    @Option(names = "--builds", description = "How often both indexes are built. Default: ${DEFAULT-VALUE}.")
    int builds = 1;

    @Option(names = "--checks", description = "Key lookups after each build. Default: ${DEFAULT-VALUE}.")
    int checks = 20;

    @Option(names = "--unverified", description = "Do not verify the indexes after the builds.")
    boolean unverified;

    @Option(
            names = "--upkeep-workers",
            description = "Wait until all but this many workers are stopped before upkeep is measured.")
    int upkeepWorkers = Integer.MAX_VALUE;

    @Override
    Function<Trial, Report> scenario() {
        if (builds < 1 || checks < 0) {
            throw ErrorCode.INVALID.error("Invalid counts: --builds must be at least 1, and --checks at least 0");
        }
        return new FullSizeScenario(
                Duration.ofSeconds(untimedSeconds),
                Duration.ofSeconds(idleSeconds),
                builds,
                checks,
                !unverified,
                upkeepWorkers,
                upkeep.scenario(),
                figures -> command.commandLine().getOut().println(JsonLine.of(figures)))::run;
    }
}
