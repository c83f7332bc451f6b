package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import java.util.Map;
import java.util.TreeMap;

/** A duration is the number that its file stores, so a column keeps to one unit. A table property remembers which. */
public final class DurationUnits {
    public static final String PREFIX = "tidemark.duration-unit.";

    private final Map<String, String> properties;
    private final Map<String, String> added = new TreeMap<>();

    /** @param properties the table's */
    public DurationUnits(Map<String, String> properties) {
        this.properties = properties;
    }

    static boolean anyIn(Map<String, String> properties) {
        return properties.keySet().stream().anyMatch(name -> name.startsWith(PREFIX));
    }

    /** Throws {@code invalid} if the table or an earlier file has another unit. */
    public void add(String location, Map<String, String> unitsByField) {
        unitsByField.forEach((field, unit) -> {
            String known = properties.containsKey(PREFIX + field)
                    ? properties.get(PREFIX + field)
                    : added.computeIfAbsent(PREFIX + field, _ -> unit);
            if (!unit.equals(known)) {
                throw ErrorCode.INVALID.error("Cannot import " + location + ": its durations in '" + field + "' count "
                        + unit + ", and those of other files " + known + ". Write it in " + known + ".");
            }
        });
    }

    /** The properties that the table must gain. */
    public Map<String, String> added() {
        return added;
    }
}
