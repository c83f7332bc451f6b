package io.tidemark.bench;

import io.tidemark.bench.scenario.AnalystScenario;
import io.tidemark.bench.scenario.HeavyRead;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "analyst",
        description =
                "Times commits and key lookups with and without an analyst's heavy reads, in alternating windows.",
        footer = "%nExample: tidemark bench analyst --rows 100000000 --reads lookups,plans")
final class AnalystCommand extends ScenarioCommand {
    @Option(
            names = "--reads",
            split = ",",
            description = "What to measure, in turn: lookups (the default), covered, plans, scans, stalled, none.")
    List<HeavyRead> reads = List.of(HeavyRead.LOOKUPS);

    @Option(names = "--keys-per-second", description = "Key lookups throughout. Default: ${DEFAULT-VALUE}.")
    double keysPerSecond = 50;

    @Option(names = "--warm-seconds", description = "Untimed key lookups first. Default: ${DEFAULT-VALUE}.")
    int warmSeconds = 30;

    @Option(names = "--window-seconds", description = "Default: ${DEFAULT-VALUE}.")
    int windowSeconds = 8;

    @Option(names = "--cycles", description = "Pairs of windows for each kind of read. Default: ${DEFAULT-VALUE}.")
    int cycles = 40;

    @Override
    Function<Trial, Report> scenario() {
        if (!(keysPerSecond > 0) || windowSeconds < 1 || cycles < 1) {
            throw ErrorCode.INVALID.error(
                    "Invalid counts: --keys-per-second, --window-seconds and --cycles must be above 0");
        }
        return new AnalystScenario(
                reads, keysPerSecond, Duration.ofSeconds(warmSeconds), Duration.ofSeconds(windowSeconds), cycles)::run;
    }
}
