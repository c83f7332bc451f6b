package io.tidemark.cli.table;

import io.tidemark.cli.common.InputFile;
import io.tidemark.cli.common.InputOptions;
import io.tidemark.cli.common.ListedName;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        description = "Create a table, from a list of columns or from a file's.",
        footer = {
            "  tidemark table create parcels id:string grams:long --key id",
            "  tidemark table create parcels --from parcels.csv --key id",
            "  tidemark table create parcels --from parcels.csv 'price:decimal(9,2)'"
        })
final class CreateTable extends TableBoundCommand {
    @Parameters(
            index = "1..*",
            paramLabel = "NAME:TYPE",
            description =
                    "A column; with --from, it replaces the file's column of that name. Types: string, long, int, double,"
                            + " float, boolean, date, timestamp, timestamptz, decimal(p,s), uuid, binary, list<T>, map<K,V>, struct<a:T>.")
    private List<String> columns = new ArrayList<>();

    @Option(
            names = "--from",
            paramLabel = "FILE",
            description = "Take the columns from a Parquet, CSV or JSON Lines file. No rows are written.")
    private @Nullable String from;

    @Option(
            names = "--required",
            paramLabel = "COLUMN",
            split = ",",
            converter = ListedName.class,
            description = "Columns that may not be null.")
    private List<String> required = new ArrayList<>();

    @Mixin
    private NewTableOptions options;

    @Mixin
    private InputOptions input;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        List<ColumnDefinition> definitions = new ArrayList<>();
        InputFile file = from == null ? null : input.file(terminal(), from);
        if (file != null) {
            try (SystemScheduler scheduler = new SystemScheduler()) {
                definitions.addAll(file.columns(options.key(), scheduler));
            }
        }
        List<String> inFile = definitions.stream().map(ColumnDefinition::name).toList();
        List<String> guessed = new ArrayList<>(inFile);
        for (String text : columns) {
            ColumnDefinition column = parse(text);
            guessed.remove(column.name());
            if (inFile.contains(column.name())) {
                definitions.set(inFile.indexOf(column.name()), column);
            } else {
                definitions.add(column);
            }
        }
        // Refuses a name that is no column.
        Schema schema = Schemas.create(definitions, List.of());
        required.forEach(schema::column);
        definitions.replaceAll(column -> new ColumnDefinition(
                column.name(), column.type(), column.required() || required.contains(column.name())));
        TableInfo created =
                options.create(client, table.name(), definitions, guessed).info();
        report(created, () -> {
            terminal().println("Created table " + created.name() + ".\n");
            ShowTable.printColumns(terminal(), created);
        });
    }

    static ColumnDefinition parse(String text) {
        String[] parts = text.split(":", 2);
        if (parts.length < 2) {
            throw ErrorCode.INVALID.error(
                    "Invalid column '" + text + "'. Write it as NAME:TYPE, such as " + text + ":string.");
        }
        return new ColumnDefinition(parts[0], parts[1], false);
    }
}
