package io.tidemark.bench;

import io.tidemark.bench.scenario.UpkeepScenario;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags for measuring upkeep. */
final class UpkeepOptions {
    @Mixin
    LookupOptions lookups;

    @Option(names = "--warm-seconds", description = "Ingest that is reported apart. Default: ${DEFAULT-VALUE}.")
    int warmSeconds = 60;

    @Option(names = "--seconds", description = "How long upkeep is measured. Default: ${DEFAULT-VALUE}.")
    int seconds = 180;

    @Option(names = "--counts", description = "How many postcodes are counted. Default: ${DEFAULT-VALUE}.")
    int counts = 20;

    @Option(
            names = "--counted-rank",
            description = "Of the first. Default: ${DEFAULT-VALUE}, which has 7,000 rows of 30 billion.")
    int countedRank = 730_000;

    @Option(names = "--verify", description = "Also verify both indexes in full.")
    boolean verify;

    UpkeepScenario scenario() {
        return new UpkeepScenario(
                Duration.ofSeconds(warmSeconds),
                Duration.ofSeconds(seconds),
                lookups.load(),
                Duration.ofSeconds(lookups.seconds),
                counts,
                countedRank,
                verify);
    }
}
