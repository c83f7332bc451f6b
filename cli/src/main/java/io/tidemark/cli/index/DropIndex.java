package io.tidemark.cli.index;

import io.tidemark.client.Index;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "drop",
        description = "Remove an index. The table's data stays as it is.",
        footer = "  tidemark index drop parcels postcode")
final class DropIndex extends IndexBoundCommand {
    @Override
    void run(Index index) throws IOException {
        index.drop();
        report(Map.of("dropped", name()), "Dropped index " + name() + ".");
    }
}
