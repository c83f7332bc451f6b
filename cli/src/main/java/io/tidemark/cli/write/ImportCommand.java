package io.tidemark.cli.write;

import io.tidemark.cli.common.Words;
import io.tidemark.cli.table.NewTableOptions;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.Locations;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Take Parquet files into a table in place, with no copy.",
            "A table that does not exist is created with the files' columns. The files must lie in a place that the cluster was started with --allow for."
        },
        footer = {"  tidemark import parcels ./parcels --key id", "  tidemark import parcels s3://lake/parcels/"})
public final class ImportCommand extends CommittingCommand {
    private static final Pattern PARTITION_FOLDER = Pattern.compile("/[^/=]+=[^/]*/");

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "PLACE",
            description = "A file or a folder, as a path or a file: or s3: URI.")
    private List<String> places;

    @Option(
            names = "--upsert",
            description = "Resolve duplicate keys in a table's first import too, which reads the key columns.")
    private boolean upsert;

    @Mixin
    private NewTableOptions options;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        List<String> uris = places.stream()
                .flatMap(place -> filesAt(client, place).stream())
                .distinct()
                .toList();
        boolean create = !client.tableNames().contains(table.name());
        if (create) {
            options.create(client, table.name(), client.columnsOf(uris.getFirst()));
        } else {
            options.checkMatches(table.info());
        }
        long instant =
                commit(requestId -> upsert ? table.register(requestId, uris) : table.importFiles(requestId, uris));
        TableInfo info = table.info();
        report(
                Json.object()
                        .put("instant", instant)
                        .put("created", create)
                        .put("files", info.files())
                        .put("stored_rows", info.storedRows()),
                (create ? "Created " + table.name() + " and imported" : "Imported into " + table.name())
                        + " at instant " + instant + ". It has " + Words.count(info.storedRows(), "stored row") + " in "
                        + Words.count(info.files(), "file") + ".");
    }

    private List<String> filesAt(TidemarkClient client, String place) {
        List<String> files = client.filesAt(uriOf(place));
        if (files.stream().anyMatch(PARTITION_FOLDER.asPredicate())) {
            throw ErrorCode.INVALID.error(
                    "Cannot import " + place + ": its folders hold partition values, which its files may lack");
        }
        return files;
    }

    private String uriOf(String place) {
        return Locations.isUri(place)
                ? place
                : terminal().folder().resolve(place).normalize().toUri().toString();
    }
}
