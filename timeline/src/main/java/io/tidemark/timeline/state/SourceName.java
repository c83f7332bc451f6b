package io.tidemark.timeline.state;

/** An Iceberg table in one of the catalogs that the nodes were started with. {@code table} is {@code namespace.name}. */
public record SourceName(String catalog, String table) {
    @Override
    public String toString() {
        return catalog + "." + table;
    }
}
