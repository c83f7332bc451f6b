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
                    "With null, a file may lack columns of a keyed table, and the rows that it replaces lose those values. With refuse it must have them all. Default: as the table says.")
    private @Nullable MissingColumns missing;

    @Override
    List<String> upload(TableWriter writer, InputRules rules) {
        Omissions.Said said = missing == null ? Omissions.Said.NOTHING : Omissions.Said.valueOf(missing.name());
        return uploadFiles(writer, PartKind.ROWS, rules, said, files);
    }

    @Override
    String summary(long rows, String table) {
        return "Wrote " + Words.count(rows, "row") + " to " + table;
    }
}
