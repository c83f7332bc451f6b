package io.tidemark.timeline.state;

import io.tidemark.core.Since;

/**
 * An Iceberg table in one of the catalogs that the nodes were started with, or a Delta table, which has no catalog.
 *
 * @param table {@code namespace.name}, or the Delta table's URI
 */
public record SourceName(
        String catalog, String table, @Since(4) boolean delta) {
    public SourceName(String catalog, String table) {
        this(catalog, table, false);
    }

    public static SourceName ofDelta(String uri) {
        return new SourceName("", uri, true);
    }

    @Override
    public String toString() {
        return delta ? table : catalog + "." + table;
    }
}
