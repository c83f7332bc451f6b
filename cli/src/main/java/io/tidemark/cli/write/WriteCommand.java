package io.tidemark.cli.write;

import io.tidemark.cli.common.MissingColumns;
import io.tidemark.cli.common.Words;
import io.tidemark.client.TableWriter;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.text.InputRules;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "write",
        description = "Append or upsert the rows of Parquet, CSV or JSON Lines files, in one commit.",
        footer = {
            "  tidemark write parcels monday.csv tuesday.csv",
            "  producer | tidemark write parcels - --format jsonl"
        })
public final class WriteCommand extends UploadingCommand {
    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description = "A file, or - for standard input. For one key, the last row wins.")
    private List<String> files;

    @Option(
            names = "--missing-columns",
            paramLabel = "refuse|null",
            description =
                    "With null, a file may lack columns of a keyed table, and the rows that it replaces lose those values.")
    private MissingColumns missing = MissingColumns.REFUSE;

    @Override
    List<String> upload(TableWriter writer, InputRules rules) {
        return uploadFiles(
                writer, PartKind.ROWS, missing == MissingColumns.NULL ? rules.allowingMissingColumns() : rules, files);
    }

    @Override
    String summary(long rows, String table) {
        return "Wrote " + Words.count(rows, "row") + " to " + table;
    }
}
