package io.tidemark.connector;

import java.util.List;

/**
 * A table's ready indexes.
 *
 * @param reason why there are none, or else empty
 */
public record Indexes(List<Index> list, String reason) {
    /** @param covered what it answers with no read of a data file */
    public record Index(String name, List<Field> fields, boolean sorted, List<Field> covered) {}

    public boolean leads(Field field) {
        return list.stream().anyMatch(index -> index.fields.get(0).equals(field));
    }

    public boolean has(Field field) {
        return list.stream().anyMatch(index -> index.fields.contains(field));
    }
}
