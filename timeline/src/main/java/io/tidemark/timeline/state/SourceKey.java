package io.tidemark.timeline.state;

import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Some columns by which a source has deleted the keys in a tail, and when it last did so.
 *
 * @param lastEverywhere the instant of the last deletes that apply in all partitions, or 0
 * @param lastByPartition the same for the others
 */
public record SourceKey(int id, List<Column> columns, long lastEverywhere, TreePMap<String, Long> lastByPartition) {
    /** A renamed column is the same one. */
    public static boolean same(List<Column> one, List<Column> other) {
        return one.size() == other.size()
                && IntStream.range(0, one.size())
                        .allMatch(i -> one.get(i).id() == other.get(i).id()
                                && one.get(i).type().equals(other.get(i).type()));
    }

    /** False only if none of its deletes after an instant applies in the file's partition. */
    public boolean mayReachAfter(long instant, Provenance file) {
        return lastEverywhere > instant || lastByPartition.getOrDefault(file.partition(), 0L) > instant;
    }

    SourceKey usedAt(long instant, @Nullable String partition) {
        return partition == null
                ? new SourceKey(id, columns, instant, lastByPartition)
                : new SourceKey(id, columns, lastEverywhere, lastByPartition.plus(partition, instant));
    }

    /** Empty if it has no later deletes. */
    Optional<SourceKey> after(long instant) {
        TreePMap<String, Long> later = lastByPartition.minusAll(lastByPartition.entrySet().stream()
                .filter(last -> last.getValue() <= instant)
                .map(Map.Entry::getKey)
                .toList());
        return Optional.of(new SourceKey(id, columns, lastEverywhere, later))
                .filter(_ -> lastEverywhere > instant || !later.isEmpty());
    }
}
