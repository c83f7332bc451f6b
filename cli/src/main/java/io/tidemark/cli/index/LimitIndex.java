package io.tidemark.cli.index;

import io.tidemark.cli.common.Words;
import io.tidemark.client.Index;
import io.tidemark.client.IndexStatus;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "limit",
        description = "Change a running build's rate limit.",
        footer = {"  tidemark index limit parcels postcode 500000", "  tidemark index limit parcels postcode none"})
final class LimitIndex extends IndexBoundCommand {
    @Parameters(index = "2", paramLabel = "RATE", description = "Rows a second, or none.")
    private String rate;

    @Override
    void run(Index index) throws IOException {
        if (!rate.matches("none|[0-9]{1,18}")) {
            throw ErrorCode.INVALID.error("Invalid rate '" + rate + "'. Give rows a second, or none.");
        }
        IndexStatus status = index.limitRate(rate.equals("none") ? null : Long.valueOf(rate));
        Long limit = status.maxRowsPerSecond();
        report(
                status,
                "Index " + name() + " is " + ListIndexes.state(status)
                        + (limit == null
                                ? ", with no limit."
                                : ", limited to " + Words.count(limit, "row") + " a second."));
    }
}
