package io.tidemark.cli.index;

import io.tidemark.cli.common.Words;
import io.tidemark.client.Index;
import io.tidemark.client.IndexStatus;
import io.tidemark.core.ErrorCode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "drop",
        description = "Remove an index. The table's data stays as it is.",
        footer = "  tidemark index drop parcels postcode")
final class DropIndex extends IndexBoundCommand {
    @Option(names = "--yes", description = "Do not ask. It asks only on a terminal.")
    private boolean confirmed;

    @Override
    void run(Index index) throws IOException {
        if (!confirmed && terminal().interactive()) {
            ask(index.status());
        }
        index.drop();
        report(Map.of("dropped", name()), "Dropped index " + name() + ".");
    }

    private void ask(IndexStatus index) throws IOException {
        terminal()
                .err()
                .print(Words.printable("Index " + name() + " has " + Words.bytes(index.bytes())
                        + ", and only a new build brings it back. Drop it? [y/N] "));
        terminal().err().flush();
        String answer = new BufferedReader(new InputStreamReader(terminal().in(), StandardCharsets.UTF_8)).readLine();
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw ErrorCode.REFUSED.error("Index " + name() + " was not dropped");
        }
    }
}
