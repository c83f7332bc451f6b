package io.tidemark.timeline.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.pcollections.TreePMap;

/**
 * A fact that a table keeps for itself, and that clients neither see nor set. It is stored among the header's properties,
 * which every release carries along. Its name and type are part of the schema of stored records.
 */
public record HeaderNote<T>(String name, Class<T> type, Function<String, T> parser) {
    /** See {@link SnapshotIds}. */
    public static final HeaderNote<Long> IDS_DERIVED_FROM =
            new HeaderNote<>("tidemark.derived-ids-from", Long.class, Long::valueOf);
    /** See {@link PassedTime}. */
    public static final HeaderNote<Long> PASSED_MILLIS =
            new HeaderNote<>("tidemark.passed-millis", Long.class, Long::valueOf);
    /** The table has given up deletes, so that even upserted rows may share a key. */
    public static final HeaderNote<Boolean> REVIVED_ROWS = flag("tidemark.revived-rows");
    /** The first import is known to have left no duplicates. See {@link DistinctKeys}. */
    public static final HeaderNote<Boolean> DISTINCT_KEYS = flag("tidemark.distinct-keys");
    /** The instant at which the keys were found distinct, unless that was the first import's. */
    static final HeaderNote<Long> DISTINCT_FROM = new HeaderNote<>("tidemark.distinct-from", Long.class, Long::valueOf);

    /** The ids of the columns whose type was taken from a file, apart by commas. */
    public static final HeaderNote<String> GUESSED_COLUMNS = text("tidemark.guessed-columns");
    /** How many of the first columns a file must have. */
    public static final HeaderNote<Integer> EXPECTED_COLUMNS = count("tidemark.expected-columns");
    /** For a table with no note of those, how many it had before the first was added under level 4. */
    public static final HeaderNote<Integer> EARLIER_COLUMNS = count("tidemark.earlier-columns");

    /** For each added column, its id and that of the first file that can have it, as in {@code 4:17,5:230}. */
    public static final HeaderNote<String> FIRST_FILES_OF_COLUMNS = text("tidemark.first-files-of-columns");

    public static final HeaderNote<Boolean> EXPECTS_COLUMNS_OF_PROGRAMS = flag("tidemark.expects-columns-of-programs");
    /** The levels of folders above its files that a table has no column for, apart by slashes. */
    public static final HeaderNote<String> PASSED_LEVELS = text("tidemark.passed-levels");

    /** The names of the {@code name=value} folders that the owner has said to hold no value of the rows, apart by slashes. */
    public static final HeaderNote<String> IGNORED_FOLDERS = text("tidemark.ignored-folders");

    /** The instant of the last deletion by condition that found rows, from level 5 on. */
    public static final HeaderNote<Long> LAST_DELETION =
            new HeaderNote<>("tidemark.last-deletion", Long.class, Long::valueOf);

    /** The number of the last list of replaced imports, so that the loss of any shows. */
    public static final HeaderNote<Integer> RELEASED_LISTS = count("tidemark.released-lists");

    /** No earlier release can have lost the deletes of a followed table's first snapshot. */
    public static final HeaderNote<Boolean> SOUND_FIRST_DELETES = flag("tidemark.sound-first-deletes");

    /** In which a followed Delta table's writers have meant the partitions' times that name none. From level 6 on. */
    public static final HeaderNote<String> PARTITION_ZONE = text("tidemark.partition-zone");

    /** When a table on S3 left its numbered log, in milliseconds. */
    public static final HeaderNote<Long> NUMBERED_UNTIL =
            new HeaderNote<>("tidemark.numbered-until", Long.class, Long::valueOf);

    static final HeaderNote<Boolean> KEEP_FILES = flag("tidemark.keep-files");
    static final HeaderNote<String> DROPPED_BY = text("tidemark.dropped-by");

    public static final List<HeaderNote<?>> ALL = List.of(
            IDS_DERIVED_FROM,
            PASSED_MILLIS,
            REVIVED_ROWS,
            DISTINCT_KEYS,
            DISTINCT_FROM,
            GUESSED_COLUMNS,
            EXPECTED_COLUMNS,
            EARLIER_COLUMNS,
            FIRST_FILES_OF_COLUMNS,
            EXPECTS_COLUMNS_OF_PROGRAMS,
            PASSED_LEVELS,
            IGNORED_FOLDERS,
            LAST_DELETION,
            RELEASED_LISTS,
            SOUND_FIRST_DELETES,
            PARTITION_ZONE,
            NUMBERED_UNTIL,
            KEEP_FILES,
            DROPPED_BY);
    public static final Set<String> NAMES = ALL.stream().map(HeaderNote::name).collect(Collectors.toUnmodifiableSet());

    public Optional<T> in(TableHeader header) {
        return in(header.properties());
    }

    public Optional<T> in(Map<String, String> properties) {
        return Optional.ofNullable(properties.get(name)).map(parser);
    }

    public boolean isIn(TableHeader header) {
        return header.properties().containsKey(name);
    }

    /** The property that notes the value. */
    public TreePMap<String, String> of(T value) {
        return TreePMap.singleton(name, String.valueOf(value));
    }

    private static HeaderNote<Boolean> flag(String name) {
        return new HeaderNote<>(name, Boolean.class, Boolean::valueOf);
    }

    private static HeaderNote<Integer> count(String name) {
        return new HeaderNote<>(name, Integer.class, Integer::valueOf);
    }

    private static HeaderNote<String> text(String name) {
        return new HeaderNote<>(name, String.class, Function.identity());
    }
}
