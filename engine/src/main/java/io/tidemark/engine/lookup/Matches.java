package io.tidemark.engine.lookup;

import java.util.Map;
import java.util.Set;

/**
 * What an index alone says of a condition. It knows nothing of dead rows, so it errs upwards.
 *
 * @param entries by the id of each file that may have a match
 * @param counted whether those are all the entries, and not just the first
 * @param mostRows a bound that holds whatever the entries say
 */
public record Matches(Probe probe, Map<Long, Long> entries, boolean counted, long mostRows) {
    /** More than any table has, and safe to add up. */
    public static final long MANY = 1L << 40;

    /** About how many rows a lookup would fetch from these files. */
    public long rowsIn(Set<Long> files) {
        long sum = entries.entrySet().stream()
                .filter(file -> files.contains(file.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        return counted || sum == 0 ? Math.min(mostRows, sum) : mostRows;
    }
}
