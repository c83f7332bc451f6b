package io.tidemark.cli.table;

import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.ListedName;
import io.tidemark.client.NewTable;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.partition.PartitionBy;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.text.InputRules;
import io.tidemark.iceberg.metadata.KeyProperty;
import io.tidemark.iceberg.metadata.ServedProperties;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that can create a table. */
public final class NewTableOptions {
    @Option(
            names = "--key",
            paramLabel = "COLUMN",
            split = ",",
            converter = ListedName.class,
            description = "The record key: writes then replace rows by it. Default: none, so rows are only appended.")
    private List<String> key = new ArrayList<>();

    @Option(
            names = "--latest-by",
            paramLabel = "COLUMN",
            description =
                    "Of a key's rows, the one with the greatest value there is live, in whatever order they come. Default: the last one written is.")
    private @Nullable String latestBy;

    @Option(
            names = "--partition-by",
            paramLabel = "FIELD",
            description =
                    "Columns, or transforms such as day(event_time), bucket(16, id) and truncate(3, postcode), whose values each data file shares. Default: none.")
    private List<String> partitionBy = new ArrayList<>();

    @Option(
            names = "--remember",
            paramLabel = "TIME",
            converter = Durations.class,
            description =
                    "How long request ids are remembered, and deletes keep older rows out under --latest-by. Default: 1d.")
    private @Nullable Duration requests;

    @Option(
            names = "--retain",
            paramLabel = "TIME",
            converter = Durations.class,
            description = "How long older instants stay readable. Default: 1h.")
    private @Nullable Duration retention;

    @Option(
            names = "--erase",
            paramLabel = "TIME",
            converter = Durations.class,
            description =
                    "Rewrite a file this long after a row in it died, even an imported one. Default: 10d, and imported files stay.")
    private @Nullable Duration erasure;

    private List<String> partitionFields() {
        return partitionBy.stream()
                .flatMap(list -> PartitionBy.split(list).stream())
                .toList();
    }

    List<String> key() {
        return key;
    }

    /** @param fromFile those of the columns whose types a file gave */
    public Table create(TidemarkClient client, String name, List<ColumnDefinition> columns, List<String> fromFile) {
        List<String> guessed = Schemas.create(columns, List.of()).columns().stream()
                .filter(column -> fromFile.contains(column.name()) && InputRules.isRisky(column.type()))
                .map(Column::name)
                .toList();
        try {
            return client.createTable(new NewTable(
                    name, columns, key, latestBy, retention, erasure, requests, guessed, partitionFields()));
        } catch (TidemarkException e) {
            // During an upgrade, a server may not know that field.
            if (e.code() != ErrorCode.INVALID || !String.valueOf(e.getMessage()).contains("'guessed'")) {
                throw e;
            }
        }
        Table table = client.createTable(
                new NewTable(name, columns, key, latestBy, retention, erasure, requests, List.of(), partitionFields()));
        try {
            table.markGuessed(guessed);
        } catch (TidemarkException e) {
            // A server of the last release has no such route, and reads input as it always did.
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        }
        return table;
    }

    /** As the properties of an Iceberg table. */
    public Map<String, String> asProperties() {
        Map<String, String> properties = new HashMap<>();
        if (!key.isEmpty()) {
            properties.put(ServedProperties.KEY, KeyProperty.of(key));
        }
        if (latestBy != null) {
            properties.put(ServedProperties.LATEST_BY, latestBy);
        }
        if (!partitionBy.isEmpty()) {
            properties.put(ServedProperties.PARTITION_BY, String.join(",", partitionBy));
        }
        if (requests != null) {
            properties.put(ServedProperties.REQUEST_SECONDS, String.valueOf(requests.toSeconds()));
        }
        if (retention != null) {
            properties.put(ServedProperties.RETAIN_SECONDS, String.valueOf(retention.toSeconds()));
        }
        if (erasure != null) {
            properties.put(ServedProperties.ERASE_SECONDS, String.valueOf(erasure.toSeconds()));
        }
        return properties;
    }

    /** Refuses options that an existing table would silently ignore. */
    public void checkMatches(TableInfo table) {
        if ((erasure != null && erasure.toSeconds() != table.eraseSeconds())
                || (latestBy != null && !latestBy.equals(table.latestBy()))
                || (!partitionBy.isEmpty() && !hasThesePartitions(table))
                || (requests != null && requests.toSeconds() != table.requestSeconds())
                || (!key.isEmpty() && !key.equals(table.key()))
                || (retention != null && retention.toSeconds() != table.retainSeconds())) {
            throw ErrorCode.EXISTS.error(
                    "Table '" + table.name() + "' already exists, with the key " + table.key()
                            + (table.latestBy() == null ? "" : ", latest by " + table.latestBy())
                            + (table.partitionBy().isEmpty() ? "" : ", the partitions " + table.partitionBy())
                            + " and a retention of " + Durations.text(Duration.ofSeconds(table.retainSeconds()))
                            + ". Leave out --key, --latest-by, --partition-by, --retain, --remember and --erase, or choose another name.");
        }
    }

    private boolean hasThesePartitions(TableInfo table) {
        return PartitionBy.textsOf(PartitionBy.parse(Schemas.create(table.columns(), List.of()), partitionFields()))
                .equals(table.partitionBy());
    }
}
