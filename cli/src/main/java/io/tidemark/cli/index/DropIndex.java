package io.tidemark.cli.index;

import picocli.CommandLine.Command;
import java.io.IOException;
import io.tidemark.client.Index;
import java.util.Map;
@Command(name = "drop", description = "Remove an index. The table's data stays as it is.", footer = "  tidemark index drop parcels postcode")
final class DropIndex extends IndexBoundCommand {
    @Override
    void run(Index index) throws IOException {
        index.drop();
        report(Map.of("dropped", name()), "Dropped index " + name() + ".");
    }
}
