package io.tidemark.engine.lookup;

import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyReader;
import io.tidemark.format.partition.FieldTransform;
import io.tidemark.format.schema.Partition;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells by a file's partition alone whether its rows meet a condition on one column. Safe to share. */
public final class PartitionFilter {
    private final List<FieldTransform> fields;
    private final int columnId;
    private final KeyRanges ranges;
    private final Map<Partition, Optional<Boolean>> verdicts = new ConcurrentHashMap<>();
    private final Map<FieldTransform, Optional<Set<String>>> wantedValues = new ConcurrentHashMap<>();

    /** @param ranges of the keys of the column's own values */
    public PartitionFilter(List<FieldTransform> fields, int columnId, KeyRanges ranges) {
        this.fields = fields;
        this.columnId = columnId;
        this.ranges = ranges;
    }

    /** True if all its rows do, false if none does, and otherwise empty. */
    public Optional<Boolean> of(DataFile file) {
        return file.partition() instanceof Partition partition && !partition.equals(Partition.OTHER)
                ? verdicts.computeIfAbsent(partition, this::judge)
                : Optional.empty();
    }

    private Optional<Boolean> judge(Partition partition) {
        return IntStream.range(0, fields.size())
                .filter(i -> fields.get(i).column().id() == columnId)
                .mapToObj(i -> judge(fields.get(i), partition.values().get(i)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<Boolean> judge(FieldTransform field, @Nullable String value) {
        if (field.keysOf(value).orElse(null) instanceof KeyRange held) {
            return ranges.enclose(held)
                    ? Optional.of(true)
                    : ranges.overlap(held) ? Optional.empty() : Optional.of(false);
        }
        return wantedValues
                .computeIfAbsent(field, this::valuesOfExactKeys)
                .filter(wanted -> !wanted.contains(value))
                .map(_ -> false);
    }

    /** A bucket is no range, so only a list of values rules it out. */
    private Optional<Set<String>> valuesOfExactKeys(FieldTransform field) {
        return Optional.of(ranges)
                .filter(KeyRanges::allExact)
                .map(exact -> exact.ranges().stream()
                        .map(key ->
                                new KeyReader(key.from(), 0).next(field.column().type(), true))
                        .filter(Objects::nonNull)
                        .flatMap(value -> field.apply(value).stream())
                        .collect(Collectors.toSet()));
    }
}
