package io.tidemark.delta;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Types;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Which field each name meant in the retained versions. A follower stores it, since the log could tell only by all their commits.
 *
 * @param tableId Delta's, which a replacement changes
 * @param meanings by the first version that had them: the ids of the fields, by their paths
 */
record NameHistory(String tableId, NavigableMap<Long, Map<String, Integer>> meanings) {
    static final NameHistory NONE = new NameHistory("", Collections.emptyNavigableMap());

    /** @param changes the schemas that came after {@code followed}, by version */
    NameHistory through(String id, long oldest, long followed, SortedMap<Long, Schema> changes) {
        long first = Objects.requireNonNullElse(meanings.floorKey(oldest), oldest);
        NavigableMap<Long, Map<String, Integer>> all = new TreeMap<>(meanings.subMap(first, true, followed, true));
        changes.forEach((version, schema) -> {
            Map<String, Integer> ids = idsOf(schema.columns(), "");
            if (all.isEmpty() || !all.lastEntry().getValue().equals(ids)) {
                all.put(version, ids);
            }
        });
        return new NameHistory(id, all);
    }

    Optional<Set<String>> reusedSince(long version, Schema now) {
        return Optional.ofNullable(meanings.floorKey(version)).map(since -> reusedFrom(since, now));
    }

    Set<String> everReused(Schema now) {
        return meanings.keySet().stream()
                .flatMap(since -> reusedFrom(since, now).stream())
                .collect(Collectors.toSet());
    }

    private Set<String> reusedFrom(long since, Schema now) {
        Map<String, Integer> then = Objects.requireNonNull(meanings.get(since));
        return since == meanings.lastKey()
                ? Set.of()
                : now.columns().stream()
                        .filter(column -> idsOf(List.of(column), "").entrySet().stream()
                                .anyMatch(field -> !then.getOrDefault(field.getKey(), field.getValue())
                                        .equals(field.getValue())))
                        .map(Column::name)
                        .collect(Collectors.toSet());
    }

    private static Map<String, Integer> idsOf(List<Column> fields, String prefix) {
        Map<String, Integer> ids = new TreeMap<>();
        for (Column field : fields) {
            String path = prefix + field.name().toLowerCase(Locale.ROOT);
            ids.put(path, field.id());
            ids.putAll(idsOf(Types.children(field.type()), path + '\0'));
        }
        return ids;
    }
}
