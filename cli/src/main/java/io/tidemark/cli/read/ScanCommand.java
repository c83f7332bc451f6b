package io.tidemark.cli.read;

import io.tidemark.client.Read;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "scan",
        description = "Print a table's rows, with no index used.",
        footer = {
            "  tidemark scan parcels --limit 10",
            "  tidemark scan parcels --at 42 --columns id,postcode -o old.csv"
        })
public final class ScanCommand extends ReadingCommand {
    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        Read read = read();
        print(() -> table.scan(read), type -> table.download(read, type));
    }
}
