package io.tidemark.cli.table;

import io.tidemark.cli.common.ClientCommand;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "list", description = "List the tables.", footer = "  tidemark table list")
final class ListTables extends ClientCommand {
    @Override
    protected void run(TidemarkClient client) throws IOException {
        List<String> names = client.tableNames();
        report(Map.of("tables", names), () -> names.forEach(terminal()::println));
    }
}
