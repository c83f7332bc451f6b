package io.tidemark.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Json;
import io.tidemark.format.schema.ColumnDefinition;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table to create. Each null stands for the default.
 *
 * @param key empty for a table that only appends
 * @param latestBy the column whose greatest value decides which of a key's rows is live
 * @param retention how long older instants stay readable
 * @param erasure how long a dead row may stay in a file, even an imported one. The default spares those.
 * @param requests how long request ids are remembered, and deletes keep older rows out
 * @param guessed as for {@link Table#markGuessed}
 * @param partitionBy columns, or Iceberg's transforms of them, such as {@code day(event_time)}
 */
public record NewTable(
        String name,
        List<ColumnDefinition> columns,
        List<String> key,
        @Nullable String latestBy,
        @Nullable Duration retention,
        @Nullable Duration erasure,
        @Nullable Duration requests,
        List<String> guessed,
        List<String> partitionBy) {
    public NewTable(String name, List<ColumnDefinition> columns, List<String> key) {
        this(name, columns, key, null, null, null, null, List.of(), List.of());
    }

    public NewTable withLatestBy(String column) {
        return new NewTable(name, columns, key, column, retention, erasure, requests, guessed, partitionBy);
    }

    public NewTable withPartitionBy(String... fields) {
        return new NewTable(name, columns, key, latestBy, retention, erasure, requests, guessed, List.of(fields));
    }

    public NewTable withRetention(Duration period) {
        return new NewTable(name, columns, key, latestBy, period, erasure, requests, guessed, partitionBy);
    }

    public NewTable withErasure(Duration period) {
        return new NewTable(name, columns, key, latestBy, retention, period, requests, guessed, partitionBy);
    }

    public NewTable withRequests(Duration period) {
        return new NewTable(name, columns, key, latestBy, retention, erasure, period, guessed, partitionBy);
    }

    ObjectNode json() {
        ObjectNode body =
                Json.object().put("name", name).putPOJO("columns", columns).putPOJO("key", key);
        if (!guessed.isEmpty()) {
            body.putPOJO("guessed", guessed);
        }
        if (latestBy != null) {
            body.put("latest_by", latestBy);
        }
        if (!partitionBy.isEmpty()) {
            body.putPOJO("partition_by", partitionBy);
        }
        putSeconds(body, "retain_seconds", retention);
        putSeconds(body, "erase_seconds", erasure);
        putSeconds(body, "request_seconds", requests);
        return body;
    }

    private static void putSeconds(ObjectNode body, String field, @Nullable Duration period) {
        if (period != null) {
            body.put(field, period.toSeconds());
        }
    }
}
