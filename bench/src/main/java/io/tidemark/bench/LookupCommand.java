package io.tidemark.bench;

import io.tidemark.bench.scenario.LookupScenario;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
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

    @Option(names = "--cold", description = "Restart the servers just before the timing, so that caches are empty.")
    boolean cold;

    @Option(names = "--kill-server", description = "Kill one server half-way.")
    boolean killServer;

    @Override
    Function<Trial, Report> scenario() {
        if (lookups.load().indexes().isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid rates: set --keys-per-second or --postcodes-per-second above 0");
        }
        return new LookupScenario(
                        lookups.load(),
                        Duration.ofSeconds(warmSeconds),
                        Duration.ofSeconds(lookups.seconds),
                        cold,
                        killServer)::run;
    }
}
