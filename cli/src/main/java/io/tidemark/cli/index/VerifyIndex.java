package io.tidemark.cli.index;

import io.tidemark.cli.common.Words;
import io.tidemark.client.Index;
import io.tidemark.client.Verification;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Compare an index with a scan, while writers go on. Exits with 1 if they differ.",
        footer = "  tidemark index verify parcels postcode")
final class VerifyIndex extends IndexBoundCommand {
    @Option(names = "--at", paramLabel = "INSTANT", description = "Default: the latest.")
    private @Nullable Long at;

    @Override
    void run(Index index) throws IOException {
        Verification found = at == null ? index.verify() : index.verifyAt(at);
        report(found, () -> {
            terminal()
                    .println("Index " + name() + (found.exact() ? " is exact" : " is NOT exact") + " at instant "
                            + found.instant() + ": " + Words.count(found.rows(), "row") + ", "
                            + Words.number(found.missing()) + " missing, " + Words.number(found.extra()) + " extra.");
            found.problems().forEach(problem -> terminal().println(Words.printable(problem)));
        });
        if (!found.exact()) {
            throw ErrorCode.DAMAGED.error(
                    "Index '" + name()
                            + "' is not exact. If its entries differ from its table, drop it and create it again. A followed table that differs from its source is mended in the background.");
        }
    }
}
