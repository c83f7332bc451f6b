package io.tidemark.cli.table;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "drop",
        description = "Delete a table, its indexes and the files that it wrote. Imported files stay.",
        footer = "  tidemark table drop parcels --yes")
final class DropTable extends TableBoundCommand {
    @Option(names = "--yes", description = "Confirm it, as it cannot be undone.")
    private boolean confirmed;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        if (!confirmed) {
            throw ErrorCode.INVALID.error("Table '" + table.name() + "' holds "
                    + Words.count(table.info().storedRows(), "stored row")
                    + ", and dropping it cannot be undone. Add --yes to go ahead.");
        }
        table.drop();
        report(Map.of("dropped", table.name()), "Dropped table " + table.name() + ".");
    }
}
