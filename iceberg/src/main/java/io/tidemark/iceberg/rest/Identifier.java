package io.tidemark.iceberg.rest;

import java.util.Set;

/** A table as Iceberg clients name it. Outside {@code default}, the namespace and a dot start the table's own name. */
record Identifier(String namespace, String name) {
    static final String DEFAULT_NAMESPACE = "default";

    static Identifier of(String table, Set<String> namespaces) {
        String[] parts = table.split("\\.", 2);
        return parts.length == 2 && !parts[0].equals(DEFAULT_NAMESPACE) && namespaces.contains(parts[0])
                ? new Identifier(parts[0], parts[1])
                : new Identifier(DEFAULT_NAMESPACE, table);
    }

    String table() {
        return namespace.equals(DEFAULT_NAMESPACE) ? name : toString();
    }

    @Override
    public String toString() {
        return namespace + "." + name;
    }
}
