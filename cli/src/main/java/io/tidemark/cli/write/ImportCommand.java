package io.tidemark.cli.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.common.Words;
import io.tidemark.cli.index.NewIndexOptions;
import io.tidemark.cli.index.TakeInBar;
import io.tidemark.cli.table.NewTableOptions;
import io.tidemark.client.CommitOutcome;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Locations;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Take Parquet files or an Iceberg table in place, with no copy.",
            "A table that does not exist is created with the files' columns. One that exists gets a folder's new files. The files must lie in a place that the cluster was started with --allow for."
        },
        footer = {
            "  tidemark import parcels ./parcels --key id --index id --index postcode",
            "  tidemark import parcels s3://lake/parcels/",
            "  tidemark import parcels s3://lake/db/parcels/metadata/00042-5f3c.metadata.json"
        })
public final class ImportCommand extends CommittingCommand {
    private static final int MOST_NAMED_FILES = 20;

    private final Set<String> unverified = new LinkedHashSet<>();

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "PLACE",
            description =
                    "A file, a folder (column=value folders give columns) or an Iceberg metadata file, as a path or a file: or s3: URI.")
    private List<String> places;

    @Option(
            names = "--upsert",
            description = "Keep only the last row of each key in a table's first import too, which reads all its keys.")
    private boolean upsert;

    @Option(
            names = "--accept-missing",
            description =
                    "Say for good that the originals which are missing there now, and which the table no longer reads, are gone on purpose.")
    private boolean acceptMissing;

    @Option(
            names = "--accept-missing-in",
            paramLabel = "FOLDER",
            description = "The same for another folder and all below it, which is not imported.")
    private List<String> acceptMissingIn = new ArrayList<>();

    @Mixin
    private NewTableOptions options;

    @Mixin
    private NewIndexOptions indexes;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        importFiles(client, table);
        if (!indexes.definitions().isEmpty()) {
            indexes.createMissing(table, table.info());
            indexes.awaitReady(table, terminal());
        }
    }

    private void importFiles(TidemarkClient client, Table table) throws IOException {
        if (!client.tableNames().contains(table.name())) {
            takeIn(
                    client,
                    table,
                    true,
                    "Created " + table.name() + " and imported",
                    id -> importWhole(client, table, id));
            return;
        }
        if (acceptMissing || !acceptMissingIn.isEmpty()) {
            int accepted = Stream.concat(places.stream().filter(_ -> acceptMissing), acceptMissingIn.stream())
                    .mapToInt(place -> client.acceptMissingFiles(uriOf(place), table.name()))
                    .sum();
            terminal().err().println("Accepted " + Words.count(accepted, "missing file") + ".");
        }
        List<String> uris = filesAt(place -> client.newFilesAt(place, table.name(), unverified::add));
        options.checkMatches(table.info());
        if (!unverified.isEmpty()) {
            warnOfUnverified(table.name());
        }
        if (uris.isEmpty()) {
            TableInfo info = table.info();
            // A script that repeats its command gets the first run's instant.
            long instant = earlierInstant(requestId -> table.importFiles(requestId, filesAt(client::filesAt)))
                    .orElse(info.instant());
            reportImport(info, instant, false, "No new files: " + table.name() + " has taken them all before");
            return;
        }
        boolean ofIceberg = uris.stream().anyMatch(uri -> uri.contains(".metadata.json"));
        takeIn(
                client,
                table,
                false,
                "Imported " + Words.count(uris.size(), "new file") + " into " + table.name(),
                id -> ofIceberg ? importWhole(client, table, id) : table.importFiles(id, uris, upsert));
    }

    private void takeIn(
            TidemarkClient client, Table table, boolean creates, String what, Function<String, CommitOutcome> request)
            throws IOException {
        CommitOutcome.Done done =
                new TakeInBar(client, terminal()).during("/v1/imports/", table.name(), () -> commit(request));
        if (done.repeated()) {
            reportRepeat(done.instant());
        } else {
            reportImport(table.info(), done.instant(), creates, what + " at instant " + done.instant());
        }
    }

    private List<String> filesAt(Function<String, List<String>> listing) {
        return places.stream()
                .flatMap(place -> listing.apply(uriOf(place)).stream())
                .distinct()
                .toList();
    }

    private void warnOfUnverified(String table) {
        PrintStream err = terminal().err();
        err.println("Warning: " + table + " passes over " + Words.count(unverified.size(), "file")
                + " that it once took, and cannot tell whether any has been rewritten or given up since:");
        unverified.stream().limit(MOST_NAMED_FILES).forEach(file -> err.println("  " + Words.printable(file)));
        if (unverified.size() > MOST_NAMED_FILES) {
            err.println("  and " + Words.number(unverified.size() - MOST_NAMED_FILES) + " more, which --json lists");
        }
        err.println("If the table lacks the rows of one, give that file a new name and import again."
                + " The table no longer reads the others, so moving them out of the folder ends this warning.");
    }

    private void reportImport(TableInfo info, long instant, boolean created, String what) throws IOException {
        ObjectNode result = Json.object()
                .put("instant", instant)
                .put("created", created)
                .put("files", info.files())
                .put("stored_rows", info.storedRows())
                .put("unchecked_keys", info.uncheckedKeys());
        unverified.forEach(file -> result.withArrayProperty("unverified_files").add(file));
        report(
                result,
                what + ". It has " + Words.count(info.storedRows(), "stored row") + " in "
                        + Words.count(info.files(), "file") + ".");
        if (info.uncheckedKeys()) {
            terminal()
                    .err()
                    .println(
                            "Warning: rows of the first import may have duplicate keys, and a lookup then gives them all."
                                    + " Iceberg clients are told of no key until a count finds none. To count them: tidemark index create "
                                    + info.name() + " " + String.join(",", info.key()));
        }
    }

    /** The server lists it, reads its schema, its deletes and the values in its paths, and makes the table in one step. */
    private CommitOutcome importWhole(TidemarkClient client, Table table, String requestId) {

        ObjectNode request = Json.object()
                .put("table", table.name())
                .putPOJO(
                        "source",
                        places.size() == 1
                                ? uriOf(places.getFirst())
                                : places.stream().map(this::uriOf).toList())
                .putPOJO("properties", options.asProperties())
                .put("request_id", requestId)
                .put("upsert", upsert);
        try {
            JsonNode reply = client.post("/v1/imports", IndexDefinition.listIn(request, indexes.definitions()));
            return new CommitOutcome.Done(
                    reply.path("instant").asLong(), reply.path("repeated").asBoolean());
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return new CommitOutcome.Unknown(requestId, e.getMessage());
        }
    }

    private String uriOf(String place) {
        return Locations.hasScheme(place)
                ? place
                : Locations.withoutDots(terminal().folder().resolve(place))
                        .toUri()
                        .toString();
    }
}
