package io.tidemark.store;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Part of a folder's listing. Pages that follow each other from {@link #START} have every object that was there throughout. A
 * page's length says nothing of the folder's end.
 *
 * @param next where the store says that it goes on, or null at its end
 * @param reached later pages have only later names. Where several stores share the folder, this one may have such names too.
 */
public record ListPage(List<ObjectInfo> objects, @Nullable String next, String reached) {
    public static final String START = "";

    private static final String AFTER = "after ";

    public ListPage(List<ObjectInfo> objects, @Nullable String next) {
        this(
                objects,
                next,
                objects.isEmpty() ? "" : objects.get(objects.size() - 1).location());
    }

    /**
     * A place to begin at, which the store has not given. A bucket may then pass over names or end early, so such a page counts only
     * for what it has and for its {@code next}.
     */
    public static String after(String name) {
        return AFTER + name;
    }

    /** The name that a place follows, unless it is a store's own token. */
    public static Optional<String> nameIn(String from, String folder) {
        if (from.equals(START)) {
            return Optional.of(folder);
        }
        return from.startsWith(AFTER) ? Optional.of(from.substring(AFTER.length())) : Optional.empty();
    }

    /** For a store that can go on exactly from any name that it has listed. */
    public static ListPage endingByName(List<ObjectInfo> objects, int limit) {
        return new ListPage(
                objects,
                objects.size() < limit
                        ? null
                        : after(objects.get(objects.size() - 1).location()));
    }

    /** A whole folder in no particular order, so that no heap holds it at once. Each page is listed once the reader has come to it. */
    public static Stream<List<String>> allOf(ObjectStore store, String folder, int length) {
        return Stream.iterate(
                        store.page(folder, START, length),
                        Objects::nonNull,
                        page -> page.next == null ? null : store.page(folder, page.next, length))
                .map(ListPage::locations)
                .filter(locations -> !locations.isEmpty());
    }

    /** For a first page, and a folder below the one that was listed. */
    public boolean hasAllOf(String folder) {
        return next == null || (reached.compareTo(folder) > 0 && !reached.startsWith(folder));
    }

    public List<String> locations() {
        return objects.stream().map(ObjectInfo::location).toList();
    }
}
