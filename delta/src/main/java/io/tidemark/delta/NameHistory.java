package io.tidemark.delta;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Types;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which field each name meant in the retained versions. A follower stores it, since the log could tell only by all their commits.
 *
 * @param tableId Delta's, which a replacement changes
 * @param meanings by the first version that had them: the ids of the fields, by their paths
 * @param earlier the same for versions before those, but only what differs from the next. Nodes below level 5 would ignore it.
 * @param dropped by id, the types of the fields that only retained versions have. Earlier releases kept none.
 * @param exactPaths whether the table's files are told apart by their escapes too
 */
record NameHistory(
        String tableId,
        NavigableMap<Long, Map<String, Integer>> meanings,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        NavigableMap<Long, Map<String, Integer>> earlier,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, String> dropped,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean exactPaths) {
    static final NameHistory NONE = ofNewTable(FeatureLevel.FIRST);

    private static final int LEVEL_OF_EXACT_PATHS = 5;
    private static final int NO_FIELD = 0;
    private static final String SEVERAL = "Several";

    static NameHistory ofNewTable(int level) {
        return new NameHistory(
                "",
                Collections.emptyNavigableMap(),
                Collections.emptyNavigableMap(),
                Map.of(),
                level >= LEVEL_OF_EXACT_PATHS);
    }

    /** Empty if it has them already, or cannot yet. */
    Optional<NameHistory> withExactPaths(int level) {
        return exactPaths || level < LEVEL_OF_EXACT_PATHS
                ? Optional.empty()
                : Optional.of(new NameHistory(tableId, meanings, earlier, dropped, true));
    }

    /**
     * With no mapping an id goes with a name, so a field that was renamed leaves its id to the one that has its first name.
     *
     * @param now fields of a table with no mapping
     */
    static Stream<Integer> displaced(List<Column> before, List<Column> now) {
        Map<Integer, Column> byId = now.stream().collect(Collectors.toMap(Column::id, field -> field));
        Set<String> names = now.stream().map(Column::name).collect(Collectors.toSet());
        return before.stream().flatMap(old -> {
            if (!(byId.get(old.id()) instanceof Column heir)) {
                return Stream.empty();
            }
            return !heir.name().equals(old.name()) && names.contains(old.name())
                    ? SourceHead.fieldsIn(List.of(old)).map(Column::id)
                    : displaced(Types.children(old.type()), Types.children(heir.type()));
        });
    }

    /**
     * @param held the table's columns
     * @param changes the schemas that came after {@code followed}, by version, and the latest
     */
    NameHistory through(SourceHead head, long oldest, long followed, Schema held, SortedMap<Long, Schema> changes) {
        long first = Objects.requireNonNullElse(versions().floor(oldest), oldest);
        NavigableMap<Long, Map<String, Integer>> all = new TreeMap<>(meanings.subMap(first, true, followed, true));
        NavigableMap<Long, Map<String, Integer>> steps = new TreeMap<>(earlier.subMap(first, true, followed, true));
        if (all.isEmpty() && steps.pollLastEntry() instanceof Map.Entry<Long, ?> last) {
            all.put(last.getKey(), meaningsFrom(last.getKey()));
        }
        changes.forEach((version, schema) -> {
            Map<String, Integer> ids = idsOf(schema.columns(), "");
            if (all.isEmpty() || !all.lastEntry().getValue().equals(ids)) {
                all.put(version, ids);
            }
            // Only a table at level 5 has exact paths.
            while (exactPaths && all.size() > 1) {
                Map.Entry<Long, Map<String, Integer>> oldestWhole = all.pollFirstEntry();
                steps.put(
                        oldestWhole.getKey(),
                        difference(oldestWhole.getValue(), all.firstEntry().getValue()));
            }
        });
        Map<Integer, String> gone = new TreeMap<>(dropped);
        Set<Integer> present = typesOf(changes.lastEntry().getValue()).keySet();
        // One that has come back is forgotten only once the table has it, and so has acted on its type.
        typesOf(held).keySet().stream().filter(present::contains).forEach(gone::remove);
        Stream.concat(Stream.of(held), changes.values().stream())
                .flatMap(schema -> typesOf(schema).entrySet().stream())
                .filter(field -> !present.contains(field.getKey()))
                .forEach(field -> gone.merge(
                        field.getKey(),
                        field.getValue(),
                        (one, other) ->
                                isReadAs(one, other, head) ? other : isReadAs(other, one, head) ? one : SEVERAL));
        if (!gone.isEmpty()) {
            gone.keySet()
                    .retainAll(Stream.concat(all.values().stream(), steps.values().stream())
                            .flatMap(ids -> ids.values().stream())
                            .collect(Collectors.toSet()));
        }
        return new NameHistory(head.uuid(), all, steps, gone, exactPaths);
    }

    private static Map<String, Integer> difference(Map<String, Integer> then, Map<String, Integer> next) {
        Map<String, Integer> changed = new TreeMap<>();
        Stream.concat(then.keySet().stream(), next.keySet().stream())
                .filter(path -> !Objects.equals(then.get(path), next.get(path)))
                .forEach(path -> changed.put(path, then.getOrDefault(path, NO_FIELD)));
        return changed;
    }

    private NavigableSet<Long> versions() {
        return Stream.concat(earlier.keySet().stream(), meanings.keySet().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Map<String, Integer> meaningsFrom(long since) {
        Map<String, Integer> ids = new TreeMap<>(
                Objects.requireNonNull(meanings.ceilingEntry(since)).getValue());
        earlier.tailMap(since, true).descendingMap().values().forEach(ids::putAll);
        ids.values().removeIf(id -> id == NO_FIELD);
        return ids;
    }

    boolean retypesADroppedField(SourceHead now) {
        return typesOf(now.schema()).entrySet().stream()
                .anyMatch(field ->
                        dropped.get(field.getKey()) instanceof String then && !isReadAs(then, field.getValue(), now));
    }

    /** Only a flat type's text begins with a small letter. */
    private static boolean isReadAs(String from, String to, SourceHead head) {
        return from.equals(to)
                || (Stream.of(from, to).allMatch(type -> Character.isLowerCase(type.charAt(0)))
                        && head.keepsValues(Types.parse(from), Types.parse(to)));
    }

    private static Map<Integer, String> typesOf(Schema schema) {
        return SourceHead.fieldsIn(schema.columns())
                .collect(Collectors.toMap(
                        Column::id,
                        field -> field.type().nested()
                                ? field.type().getClass().getSimpleName()
                                : Types.name(field.type())));
    }

    Optional<Set<String>> reusedSince(long version, Schema now) {
        return Optional.ofNullable(versions().floor(version)).map(since -> reusedFrom(since, now));
    }

    Set<String> everReused(Schema now) {
        return versions().stream()
                .flatMap(since -> reusedFrom(since, now).stream())
                .collect(Collectors.toSet());
    }

    private Set<String> reusedFrom(long since, Schema now) {
        Map<String, Integer> then = meaningsFrom(since);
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
