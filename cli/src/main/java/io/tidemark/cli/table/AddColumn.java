package io.tidemark.cli.table;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.schema.ColumnDefinition;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "add-column",
        description = "Add a column, which is null in older rows.",
        footer = "  tidemark table add-column parcels depot:string")
final class AddColumn extends TableBoundCommand {
    @Parameters(index = "1", paramLabel = "NAME:TYPE", description = "The new column.")
    private String column;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        ColumnDefinition added = CreateTable.parse(column);
        table.addColumn(added.name(), added.type());
        report(table.info(), "Added column " + added.name() + " to " + table.name() + ".");
    }
}
