package io.tidemark.cli.common;

import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import picocli.CommandLine.Parameters;

/** A command whose first argument is a table. */
public abstract class TableBoundCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String table;

    protected abstract void run(TidemarkClient client, Table table) throws IOException;

    @Override
    protected final void run(TidemarkClient client) throws IOException {
        run(client, client.table(table));
    }
}
