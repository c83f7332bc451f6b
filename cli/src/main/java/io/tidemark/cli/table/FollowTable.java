package io.tidemark.cli.table;

import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.cli.index.NewIndexOptions;
import io.tidemark.cli.index.TakeInBar;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.Locations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow",
        description = {
            "Make a table that follows an Iceberg table in its own catalog, or a Delta table, so that it can be indexed while its writers go on.",
            "The cluster must have been started with --allow for the table's files, and for Iceberg with --catalog."
        },
        footer = {
            "  tidemark follow parcels lake.logistics.parcels --index id --index postcode",
            "  tidemark follow parcels --delta s3://lake/parcels"
        })
public final class FollowTable extends TableBoundCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "CATALOG.NAMESPACE.NAME", description = "The Iceberg table.")
    private @Nullable String source;

    @Option(
            names = "--delta",
            paramLabel = "URI",
            description = "The folder of a Delta table, in place of an Iceberg table.")
    private @Nullable String delta;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description =
                    "For Delta: the writers' time zone, if a partition's time names none. It can also be given once to a table that follows already.")
    private @Nullable ZoneId zone;

    @Option(
            names = "--retain",
            paramLabel = "TIME",
            converter = Durations.class,
            description = "How long older snapshots stay readable, unless the source expires them first. Default: 1h.")
    private @Nullable Duration retention;

    @Mixin
    private NewIndexOptions indexes;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        new TakeInBar(client, terminal()).during("/v1/follows/", table.name(), () -> follow(client, table.name()));
        indexes.awaitReady(table, terminal());
        TableInfo info = table.info();
        report(info, () -> {
            terminal()
                    .println(Words.printable("Table " + info.name() + " follows " + (delta == null ? source : delta)
                                    + ". It has "
                                    + Words.count(info.storedRows(), "stored row") + " in "
                                    + Words.count(info.files(), "file") + ".")
                            + "\n");
            ShowTable.printColumns(terminal(), info);
        });
    }

    private Table follow(TidemarkClient client, String name) {
        if (delta != null && source == null) {
            String uri = Locations.hasScheme(delta)
                    ? delta
                    : Locations.withoutDots(Path.of(delta)).toUri().toString();
            return client.followDelta(name, uri, retention, zone, indexes.definitions());
        }
        if (delta != null || source == null) {
            throw ErrorCode.INVALID.error("Give either CATALOG.NAMESPACE.NAME or --delta URI");
        }
        if (zone != null) {
            throw ErrorCode.INVALID.error("Only a Delta table takes --zone, since Iceberg's partitions need none");
        }
        String[] parts = source.split("\\.", 2);
        if (parts.length < 2 || !parts[1].contains(".")) {
            throw ErrorCode.INVALID.error("Invalid source '" + source + "'. Write it as CATALOG.NAMESPACE.NAME.");
        }
        return client.follow(name, parts[0], parts[1], retention, indexes.definitions());
    }
}
