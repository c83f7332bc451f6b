package io.tidemark.connector;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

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

    /** The ids of the fields that these indexes have read in every file, so that no writer's bounds on them count. */
    public Set<Integer> fieldsOf(List<String> names) {
        return list.stream()
                .filter(index -> names.contains(index.name))
                .flatMap(index -> index.fields.stream())
                .map(Field::id)
                .collect(Collectors.toSet());
    }

    public boolean has(Field field) {
        return list.stream().anyMatch(index -> index.fields.contains(field));
    }
}
