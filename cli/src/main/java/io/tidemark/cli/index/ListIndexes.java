package io.tidemark.cli.index;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.TextTable;
import io.tidemark.cli.common.Words;
import io.tidemark.client.IndexStatus;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "list", description = "List a table's indexes.", footer = "  tidemark index list parcels")
public final class ListIndexes extends TableBoundCommand {
    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        List<IndexStatus> indexes = table.indexes();
        report(Map.of("indexes", indexes), () -> print(terminal(), indexes));
    }

    public static void print(Terminal terminal, List<IndexStatus> indexes) {
        TextTable table = new TextTable(terminal::println, List.of("INDEX", "COLUMNS", "LAYOUT", "STATE", "SIZE"));
        for (IndexStatus index : indexes) {
            table.add(List.of(
                    index.name(),
                    String.join(",", index.columns()),
                    index.layout().name().toLowerCase(Locale.ROOT),
                    state(index),
                    Words.bytes(index.bytes())));
        }
        table.flush();
    }

    static String state(IndexStatus index) {
        return index.state().name().toLowerCase(Locale.ROOT)
                + (index.state() == IndexStatus.State.BUILDING ? " (" + ProgressBar.percent(index) + "%)" : "");
    }
}
