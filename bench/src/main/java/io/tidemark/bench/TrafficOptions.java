package io.tidemark.bench;

import io.tidemark.bench.scenario.Trial;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The flags for ingest and upkeep. */
final class TrafficOptions {
    @Option(names = "--writers", description = "Default: ${DEFAULT-VALUE}.")
    int writers = 200;

    @Option(names = "--quiet", description = "No ingest: the same as --writers 0.")
    boolean quiet;

    @Option(names = "--rows-per-commit", description = "Default: ${DEFAULT-VALUE}.")
    int rowsPerCommit = 9_000;

    @Option(names = "--rate", description = "At 1, the default, each writer commits every 30 s; at 10, every 3 s.")
    double rate = 1;

    @Option(names = "--burst", description = "All writers are due in the same second.")
    boolean burst;

    @Option(names = "--unaware-percent", description = "Writers that only register files. Default: ${DEFAULT-VALUE}.")
    int unawarePercent = 5;

    @Option(
            names = "--hold-seconds",
            description = "How long a few writers hold commits back. Default: ${DEFAULT-VALUE}.")
    int holdSeconds = 120;

    @Option(names = "--latest-by", description = "The table goes by event_time, so that held commits come too late.")
    boolean latestBy;

    @Option(names = "--retain-seconds", description = "The table's retention. Default: ${DEFAULT-VALUE}.")
    int retainSeconds = 60;

    @Option(
            names = "--upkeep-seconds",
            description = "How often compaction and cleanup are requested; 0 leaves them to their own schedule."
                    + " Default: ${DEFAULT-VALUE}.")
    int upkeepSeconds;

    @Option(
            names = "--limit",
            description = "The most rows that a postcode lookup asks for. Default: ${DEFAULT-VALUE}.")
    int limit = 10_000;

    Traffic traffic() {
        if (!(rate > 0)) {
            throw ErrorCode.INVALID.error(
                    "Invalid --rate " + rate + ": it must be above 0. For no ingest use --quiet.");
        }
        return new Traffic(
                quiet ? 0 : writers,
                rowsPerCommit,
                Duration.ofNanos((long) (30e9 / rate)),
                burst,
                unawarePercent,
                Duration.ofSeconds(holdSeconds),
                latestBy);
    }

    Trial.Settings settings() {
        return new Trial.Settings(Duration.ofSeconds(retainSeconds), Duration.ofSeconds(upkeepSeconds), limit);
    }
}
