package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableHeader;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The properties that a commit's files give their table. They are in the commit's record, so a refused one leaves none.
 *
 * @param before the values that those were worked out from
 */
public record PropertyChanges(Map<String, String> before, Map<String, String> set) {

    public static PropertyChanges of(TableHeader table, Map<String, String> set) {
        Map<String, String> before = new TreeMap<>(table.properties());
        before.keySet().retainAll(set.keySet());
        return new PropertyChanges(before, set);
    }

    /** @param more properties that the table does not have */
    public PropertyChanges adding(Map<String, String> more) {
        Map<String, String> all = new TreeMap<>(set);
        all.putAll(more);
        return new PropertyChanges(before, all);
    }

    /** Whether they undo no change that another request has made meanwhile. */
    boolean fit(TableHeader table) {
        return set.keySet().stream().allMatch(key -> {
            String now = table.properties().get(key);
            return Objects.equals(now, before.get(key)) || Objects.equals(now, set.get(key));
        });
    }
}
