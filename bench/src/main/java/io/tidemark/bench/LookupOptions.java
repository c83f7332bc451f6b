package io.tidemark.bench;

import io.tidemark.bench.scenario.LookupLoad;
import io.tidemark.core.ErrorCode;
import picocli.CommandLine.Option;

/** The flags for lookup traffic. */
final class LookupOptions {
    @Option(names = "--keys-per-second", description = "Default: ${DEFAULT-VALUE}.")
    double keysPerSecond = 200;

    @Option(names = "--postcodes-per-second", description = "Default: ${DEFAULT-VALUE}.")
    double postcodesPerSecond = 0.5;

    @Option(names = "--uniform-keys", description = "No recent, hot or absent keys.")
    boolean uniformKeys;

    @Option(names = "--covering", description = "Use covering indexes, and ask only for columns that they have.")
    boolean covering;

    @Option(names = "--postcode-rows", description = "Ask only for postcodes that have about this many rows.")
    int postcodeRows;

    @Option(names = "--lookup-seconds", description = "How long lookups are timed. Default: ${DEFAULT-VALUE}.")
    int seconds = 30;

    LookupLoad nonEmptyLoad() {
        if (load().indexes().isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid rates: set --keys-per-second or --postcodes-per-second above 0");
        }
        return load();
    }

    LookupLoad load() {
        return new LookupLoad(
                keysPerSecond,
                postcodesPerSecond,
                uniformKeys ? LookupLoad.Draw.UNIFORM : LookupLoad.Draw.MIXED,
                1,
                covering,
                postcodeRows);
    }
}
