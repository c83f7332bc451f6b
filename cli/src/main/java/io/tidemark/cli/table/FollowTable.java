package io.tidemark.cli.table;

import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow",
        description = {
            "Make a table that follows an Iceberg table in its own catalog, so that it can be indexed while its writers go on.",
            "The cluster must have been started with --catalog for the catalog, and with --allow for the table's files."
        },
        footer = "  tidemark follow parcels lake.logistics.parcels")
public final class FollowTable extends TableBoundCommand {
    @Parameters(index = "1", paramLabel = "CATALOG.NAMESPACE.NAME", description = "The Iceberg table.")
    private String source;

    @Option(
            names = "--retain",
            paramLabel = "TIME",
            converter = Durations.class,
            description = "How long older snapshots stay readable, unless the source expires them first. Default: 1h.")
    private @Nullable Duration retention;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        String[] parts = source.split("\\.", 2);
        if (parts.length < 2 || !parts[1].contains(".")) {
            throw ErrorCode.INVALID.error("Invalid source '" + source + "'. Write it as CATALOG.NAMESPACE.NAME.");
        }
        TableInfo info =
                client.follow(table.name(), parts[0], parts[1], retention).info();
        report(info, () -> {
            terminal()
                    .println(Words.printable("Table " + info.name() + " follows " + source + ". It has "
                                    + Words.count(info.storedRows(), "stored row") + " in "
                                    + Words.count(info.files(), "file") + ".")
                            + "\n");
            ShowTable.printColumns(terminal(), info);
        });
    }
}
