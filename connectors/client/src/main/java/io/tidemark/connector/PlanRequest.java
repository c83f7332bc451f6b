package io.tidemark.connector;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A filter at exactly one snapshot.
 *
 * @param snapshotId for Delta, the version
 * @param manifestList that of an Iceberg snapshot. For Delta, {@code SIZE:CRC32C} of the version's commit file.
 * @param maxRows how many matches are still of use, or null for as many as cost less to fetch than a scan
 * @param catchUp how long to wait for a snapshot that is not indexed yet
 * @param nameMapping see {@link #withNameMapping}
 * @param mapsLoosely the engine rounds nanoseconds, and ignores the case of names in files with no field ids
 */
public record PlanRequest(
        Source source,
        long snapshotId,
        @Nullable String manifestList,
        Filter filter,
        @Nullable Long maxRows,
        Duration catchUp,
        @Nullable String nameMapping,
        boolean mapsLoosely) {
    public static PlanRequest of(Source source, long snapshotId, @Nullable String manifestList, Filter filter) {
        return new PlanRequest(source, snapshotId, manifestList, filter, null, Duration.ofSeconds(1), null, false);
    }

    public PlanRequest withMaxRows(long rows) {
        return new PlanRequest(source, snapshotId, manifestList, filter, rows, catchUp, nameMapping, mapsLoosely);
    }

    /** For a query that must not scan, however little that would cost. */
    public PlanRequest withAnyRows() {
        return withMaxRows(Long.MAX_VALUE);
    }

    public PlanRequest withWait(Duration longest) {
        return new PlanRequest(source, snapshotId, manifestList, filter, maxRows, longest, nameMapping, mapsLoosely);
    }

    /**
     * Spares the server a look at the catalog.
     *
     * @param property the Iceberg table's {@code schema.name-mapping.default}, or empty text if it has none
     */
    public PlanRequest withNameMapping(String property) {
        return new PlanRequest(source, snapshotId, manifestList, filter, maxRows, catchUp, property, false);
    }

    public PlanRequest withLooseNameMapping(String property) {
        return new PlanRequest(source, snapshotId, manifestList, filter, maxRows, catchUp, property, true);
    }

    Map<String, @Nullable Object> json(Map<String, Object> wanted) {
        Map<String, @Nullable Object> json = new HashMap<>(wanted);
        json.put("source", source);
        json.put("snapshot_id", snapshotId);
        json.put("manifest_list", manifestList);
        json.put("name_mapping", nameMapping);
        json.put("maps_loosely", mapsLoosely);
        json.put(filter.place, filter.json);
        json.put("max_rows", maxRows);
        json.put("wait_ms", catchUp.toMillis());
        return json;
    }
}
