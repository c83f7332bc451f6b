package io.tidemark.cli.write;

import io.tidemark.cli.common.MissingColumns;
import io.tidemark.cli.common.Words;
import io.tidemark.client.TableWriter;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.text.InputRules;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "write",
        description = "Append or upsert the rows of Parquet, CSV or JSON Lines files, in one commit.",
        footer = {
            "  tidemark write parcels monday.csv tuesday.csv",
            "  tidemark write parcels statuses.csv --update",
            "  producer | tidemark write parcels - --format jsonl"
        })
public final class WriteCommand extends UploadingCommand {
    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "A file, or - for standard input. For one key, the last row wins, or the newest if the table has --latest-by.")
    private List<String> files;

    @Option(
            names = "--missing-columns",
            paramLabel = "refuse|null",
            description =
                    "With null, a file may lack columns of a keyed table, and the rows that it replaces lose those values. With refuse it must have them all. Default: as the table says.")
    private @Nullable MissingColumns missing;

    @Option(
            names = "--update",
            description = "Set only the columns that a row names, also to null, and keep its key's other values.")
    private boolean update;

    @Override
    List<String> upload(TableWriter writer, InputRules rules) {
        Omissions.Said said = missing == null ? Omissions.Said.NOTHING : Omissions.Said.valueOf(missing.name());
        return uploadFiles(writer, update ? PartKind.UPDATES : PartKind.ROWS, rules, said, files);
    }

    @Override
    String summary(long rows, String table) {
        return "Wrote " + Words.count(rows, update ? "update" : "row") + " to " + table;
    }
}
