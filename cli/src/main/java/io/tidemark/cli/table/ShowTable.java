package io.tidemark.cli.table;

import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.TextTable;
import io.tidemark.cli.common.Words;
import io.tidemark.cli.index.ListIndexes;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.schema.ColumnDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(
        name = "show",
        description = "Show a table's size, columns and indexes.",
        footer = "  tidemark table show parcels")
final class ShowTable extends TableBoundCommand {
    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        TableInfo info = table.info();
        report(info, () -> {
            terminal()
                    .println("Table " + info.name() + " at instant " + info.instant() + ": "
                            + Words.count(info.storedRows(), "stored row") + " in " + Words.count(info.files(), "file")
                            + ", " + Words.bytes(info.bytes()) + ".");
            terminal()
                    .println("Instants are kept for " + Durations.text(Duration.ofSeconds(info.retainSeconds()))
                            + "; the oldest is " + info.oldestInstant() + ".\n");
            if (!info.partitionBy().isEmpty()) {
                terminal()
                        .println(Words.printable("It is partitioned by " + String.join(", ", info.partitionBy()) + ".")
                                + "\n");
            }
            if (info.follows() instanceof TableInfo.Follows follows) {
                terminal()
                        .println(Words.printable("It follows "
                                        + Objects.requireNonNullElse(
                                                follows.delta(), follows.catalog() + "." + follows.source())
                                        + (follows.snapshotId() == null ? "" : ", at snapshot " + follows.snapshotId())
                                        + (follows.problem() == null
                                                ? "."
                                                : ", and cannot catch up: " + follows.problem()))
                                + "\n");
            }
            printColumns(terminal(), info);
            if (!info.indexes().isEmpty()) {
                terminal().println("");
                ListIndexes.print(terminal(), info.indexes());
            }
        });
    }

    static void printColumns(Terminal terminal, TableInfo info) {
        TextTable table = new TextTable(terminal::println, List.of("COLUMN", "TYPE", ""));
        for (ColumnDefinition column : info.columns()) {
            String note = info.key().contains(column.name())
                    ? "key"
                    : column.name().equals(info.latestBy()) ? "latest by" : column.required() ? "required" : "";
            String guess = info.guessedColumns().contains(column.name()) ? " (type not confirmed)" : "";
            table.add(List.of(column.name(), column.type(), (note + guess).strip()));
        }
        table.flush();
    }
}
