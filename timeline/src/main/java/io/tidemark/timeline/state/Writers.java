package io.tidemark.timeline.state;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.pcollections.TreePMap;

/**
 * The last snapshot of each Iceberg writer that notes its progress in summaries. A job may restore from a savepoint of
 * any age, so they outlive retention.
 *
 * @param last by the writer's name, whose first word is its kind
 */
public record Writers(TreePMap<String, Snapshot> last) {
    /** Every load lists them. Each kind has its own limit, so that one which never repeats a name displaces no other. */
    public static final int MOST_OF_A_KIND = 512;

    static final Writers NONE = new Writers(TreePMap.empty());

    public Optional<Snapshot> lastOf(String writer) {
        return Optional.ofNullable(last.get(writer));
    }

    Writers plus(String writer, Snapshot snapshot) {
        String kind = writer.split(" ", 2)[0];
        Map<String, Snapshot> alike = last.subMap(kind + " ", kind + "!");
        if (last.containsKey(writer) || alike.size() < MOST_OF_A_KIND) {
            return new Writers(last.plus(writer, snapshot));
        }
        String longestSilent = alike.entrySet().stream()
                .min(Comparator.comparingLong(entry -> entry.getValue().instant()))
                .orElseThrow()
                .getKey();
        return new Writers(last.minus(longestSilent).plus(writer, snapshot));
    }
}
