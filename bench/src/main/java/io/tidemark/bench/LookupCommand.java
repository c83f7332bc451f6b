package io.tidemark.bench;

import io.tidemark.bench.scenario.LookupScenario;
import io.tidemark.bench.scenario.LookupWindow;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "lookup",
        description = "Builds the indexes, then times open-loop lookups.",
        footer = "%nExample: tidemark bench lookup --servers 3 --keys-per-second 5000")
final class LookupCommand extends ScenarioCommand {
    @Mixin
    LookupOptions lookups;

    @Option(names = "--warm-seconds", description = "Untimed lookups first. Default: ${DEFAULT-VALUE}.")
    int warmSeconds = 20;

    @Option(
            names = "--windows",
            split = ",",
            description =
                    "What to time, in turn: mixed (the default), keys, postcodes, uniform, hot, batches, overload, freeze, kill, cold.")
    List<LookupWindow> windows = List.of(LookupWindow.MIXED);

    @Override
    Function<Trial, Report> scenario() {
        return new LookupScenario(
                        lookups.nonEmptyLoad(),
                        Duration.ofSeconds(warmSeconds),
                        Duration.ofSeconds(lookups.seconds),
                        windows)::run;
    }
}
