package io.tidemark.format.parquet;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The names under which a file with no field ids holds its table's columns, so that they can be renamed. They are kept
 * as one shared text, because a migrated table has the same ones in very many files.
 */
public record FieldNames(String joined) {
    private static final char SEPARATOR = '\0';

    public FieldNames {
        joined = joined.intern();
    }

    public static FieldNames of(Map<Integer, String> byColumnId) {
        StringBuilder joined = new StringBuilder().append(SEPARATOR);
        new TreeMap<>(byColumnId)
                .forEach(
                        (id, name) -> joined.append(id).append('=').append(name).append(SEPARATOR));
        return new FieldNames(joined.toString());
    }

    public boolean binds(int columnId) {
        return joined.contains(SEPARATOR + (columnId + "="));
    }

    public Map<Integer, String> byColumnId() {
        Map<Integer, String> names = new HashMap<>();
        for (String entry : joined.split(String.valueOf(SEPARATOR), -1)) {
            int sign = entry.indexOf('=');
            if (sign > 0) {
                names.put(Integer.parseInt(entry, 0, sign, 10), entry.substring(sign + 1));
            }
        }
        return names;
    }
}
