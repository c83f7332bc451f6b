package io.tidemark.timeline.state;

import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What a followed table keeps beside its tail and its delete log, for as long as those need it.
 *
 * @param keys by id, those of the tail's commits
 * @param departed by id, the removed files that those commits may reach
 * @param vectorRows by file id, the rows in the source's own vector, while some of them are only in the delete log
 */
public record SourceTail(
        TreePMap<Long, SourceKey> keys, TreePMap<Long, Departed> departed, TreePMap<Long, Integer> vectorRows) {
    static final SourceTail EMPTY = new SourceTail(TreePMap.empty(), TreePMap.empty(), TreePMap.empty());

    public record Departed(Provenance provenance, long removedAt) {}

    /** The id that these columns have, or else a free one. */
    public int idOf(List<Column> columns) {
        return keys.values().stream()
                .filter(key -> SourceKey.same(key.columns(), columns))
                .findFirst()
                .map(SourceKey::id)
                .orElse(keys.isEmpty() ? 0 : Math.toIntExact(keys.lastKey() + 1));
    }

    public SourceTail deleting(List<Column> columns, long instant, @Nullable String partition) {
        int id = idOf(columns);
        SourceKey key = keys.getOrDefault((long) id, new SourceKey(id, columns, 0, TreePMap.empty()));
        return new SourceTail(keys.plus((long) id, key.usedAt(instant, partition)), departed, vectorRows);
    }

    public SourceTail removing(long fileId, Provenance provenance, long instant) {
        return new SourceTail(
                keys,
                keys.isEmpty() ? departed : departed.plus(fileId, new Departed(provenance, instant)),
                vectorRows.minus(fileId));
    }

    public SourceTail withVectorRows(Map<Long, Integer> changed) {
        return new SourceTail(keys, departed, vectorRows.plusAll(changed));
    }

    /** The file's own vector now has so many rows. */
    public SourceTail folded(long fileId, int deadRows) {
        return vectorRows.getOrDefault(fileId, Integer.MAX_VALUE) > deadRows
                ? this
                : new SourceTail(keys, departed, vectorRows.minus(fileId));
    }

    /** For a tail that has only the commits after an instant. */
    SourceTail after(long instant) {
        TreePMap<Long, SourceKey> left = TreePMap.empty();
        for (SourceKey key : keys.values()) {
            if (key.after(instant).orElse(null) instanceof SourceKey later) {
                left = left.plus((long) key.id(), later);
            }
        }
        List<Long> past = departed.entrySet().stream()
                .filter(file -> file.getValue().removedAt <= instant)
                .map(Map.Entry::getKey)
                .toList();
        return new SourceTail(left, left.isEmpty() ? TreePMap.empty() : departed.minusAll(past), vectorRows);
    }
}
