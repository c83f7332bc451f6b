package io.tidemark.cli.table;

import io.tidemark.cli.common.ListedName;
import io.tidemark.cli.common.MissingColumns;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "input",
        description = "Say what a table's input means where it could mean two things. It holds for every writer.",
        footer = {
            "  tidemark table input parcels --declare account",
            "  tidemark table input parcels --missing-columns null",
            "  tidemark table input parcels --ignore-folders run"
        })
final class TableInput extends TableBoundCommand {
    @Option(
            names = "--declare",
            paramLabel = "COLUMN",
            split = ",",
            converter = ListedName.class,
            description = "Confirm a type that came from a file. Then 007 is 7, and a time with no zone is UTC.")
    private List<String> declared = new ArrayList<>();

    @Option(
            names = "--missing-columns",
            paramLabel = "refuse|null",
            description = "Whether a file must have all of a keyed table's present columns, or makes the others null.")
    private @Nullable MissingColumns missing;

    @Option(
            names = "--ignore-folders",
            paramLabel = "NAME",
            split = ",",
            description =
                    "All the name=value folders that hold no value of the rows, such as run for run=7/. '' names none.")
    private @Nullable List<String> ignored;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        if (declared.isEmpty() && missing == null && ignored == null) {
            throw ErrorCode.INVALID.error("Nothing to change. Give --declare, --missing-columns or --ignore-folders.");
        }
        if (!declared.isEmpty()) {
            table.declareColumns(declared);
        }
        if (missing != null) {
            table.allowMissingColumns(missing == MissingColumns.NULL);
        }
        if (ignored != null) {
            table.ignoreFolders(ignored.stream().filter(name -> !name.isEmpty()).toList());
        }
        report(table.info(), "Changed how " + table.name() + " reads its input.");
    }
}
