package io.tidemark.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The options of a scan, lookup or query. Each method returns a changed copy. */
public final class Read {
    private static final Read LATEST = new Read(Json.object());

    private final ObjectNode options;

    private Read(ObjectNode options) {
        this.options = options;
    }

    /** All columns, with every commit that was acknowledged before the read began. */
    public static Read latest() {
        return LATEST;
    }

    public Read at(long instant) {
        return new Read(json().put("at", instant));
    }

    /** One of the snapshots of the Iceberg table that the table follows. */
    public Read atSnapshot(long snapshotId) {
        return new Read(json().put("snapshot_id", snapshotId));
    }

    /** The last instant at or before this time. */
    public Read atTime(Instant time) {
        return new Read(json().put("at_time", time.toString()));
    }

    /** It may lack the commits of this last while, and then need not wait for the store or a followed table's catalog. */
    public Read maxLag(Duration lag) {
        return new Read(json().put("max_lag_ms", lag.toMillis()));
    }

    public Read columns(String... names) {
        return columns(List.of(names));
    }

    public Read columns(List<String> names) {
        if (names.isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid columns []: name at least one");
        }
        ObjectNode changed = json();
        names.forEach(changed.putArray("columns")::add);
        return new Read(changed);
    }

    public Read limit(long rows) {
        return new Read(json().put("limit", rows));
    }

    /** The page after {@link Rows#nextPage}, at the same instant. */
    public Read after(String page) {
        return new Read(json().put("after", page));
    }

    /** Lookups and queries: each row's file and position in place of its columns. */
    public Read addresses() {
        return new Read(json().put("addresses", true));
    }

    /** Lookups in a sorted index only: the rows come in the order of their indexed values. */
    public Read inIndexOrder() {
        return new Read(json().put("order", "index"));
    }

    /** As {@link #inIndexOrder}, but backwards. */
    public Read descending() {
        return new Read(json().put("descending", true));
    }

    /** Lookups and queries: see {@link Rows#explanation}. */
    public Read explain() {
        return new Read(json().put("explain", true));
    }

    /** The same read, once its reply has named the instant. */
    Read pinnedAt(long instant) {
        return new Read(json().put("at", instant).without(List.of("at_time", "snapshot_id")));
    }

    boolean takesAllColumns() {
        return !options.has("columns") && !options.has("addresses");
    }

    /** Whether it must see every commit that was acknowledged before it. */
    boolean isFresh() {
        return Stream.of("at", "at_time", "snapshot_id", "max_lag_ms", "after").noneMatch(options::has);
    }

    boolean isByTime() {
        return options.has("at_time");
    }

    ObjectNode json() {
        return Json.object().setAll(options);
    }

    String query() {
        return options.propertyStream()
                .flatMap(option -> option.getKey().equals("columns")
                        ? option.getValue().valueStream().map(name -> parameter("column", name))
                        : Stream.of(parameter(option.getKey(), option.getValue())))
                .collect(Collectors.joining("&", options.isEmpty() ? "" : "?", ""));
    }

    private static String parameter(String name, JsonNode value) {
        return name + "=" + Call.escape(value.asText());
    }
}
