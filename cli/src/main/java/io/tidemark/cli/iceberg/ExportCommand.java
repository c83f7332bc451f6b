package io.tidemark.cli.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.SystemScheduler;
import io.tidemark.iceberg.transfer.Exporter;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = {
            "Write a table as an ordinary Iceberg table, which needs no Tidemark.",
            "This program reads the cluster's store and writes the folder, so it needs access to both."
        },
        footer = {
            "  tidemark export parcels ./parcels-iceberg",
            "  tidemark export parcels s3://lake/parcels --at 1200 --in-place"
        })
public final class ExportCommand extends TableBoundCommand {
    @Parameters(index = "1", paramLabel = "FOLDER", description = "An empty folder, as a path or a file: or s3: URI.")
    private String folder;

    @Option(names = "--at", paramLabel = "INSTANT", description = "Default: the latest.")
    private @Nullable Long at;

    @Option(
            names = "--in-place",
            description =
                    "Name imported and registered files where they are, and copy only those in the cluster's store.")
    private boolean inPlace;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        long instant = Objects.requireNonNullElse(at, table.info().instant());
        JsonNode metadata =
                client.post("/iceberg/exports", Map.of("table", table.name(), "at", instant, "copies", !inPlace));
        URI address = StoreConfig.address(
                Locations.hasScheme(folder)
                        ? folder
                        : Locations.withoutDots(terminal().folder().resolve(folder))
                                .toString());
        try (SystemScheduler scheduler = new SystemScheduler();
                ObjectStore source = Stores.open(client.storeConfig());
                ObjectStore target = Stores.openPlain(address)) {
            Exporter.Exported exported = new Exporter(source, target, scheduler).export(metadata, !inPlace);
            report(
                    Map.of(
                            "instant",
                            instant,
                            "metadata_location",
                            exported.metadataLocation(),
                            "files",
                            exported.files(),
                            "rows",
                            exported.rows()),
                    "Exported " + Words.count(exported.rows(), "row") + " at instant " + instant + ". Register "
                            + exported.metadataLocation() + " in any Iceberg catalog."
                            + (inPlace
                                    ? " It shares files with this table, so never set its gc.enabled to true."
                                    : ""));
        }
    }
}
