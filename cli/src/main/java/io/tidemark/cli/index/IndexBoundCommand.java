package io.tidemark.cli.index;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.client.Index;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import picocli.CommandLine.Parameters;

/** A command whose arguments are a table and one of its indexes. */
abstract class IndexBoundCommand extends TableBoundCommand {
    @Parameters(index = "1", paramLabel = "INDEX", description = "The index's name.")
    private String name;

    abstract void run(Index index) throws IOException;

    @Override
    protected final void run(TidemarkClient client, Table table) throws IOException {
        run(table.index(name));
    }

    final String name() {
        return name;
    }
}
