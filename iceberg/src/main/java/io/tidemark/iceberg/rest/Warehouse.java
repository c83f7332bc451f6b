package io.tidemark.iceberg.rest;

import io.tidemark.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a client says of itself in the catalog option {@code warehouse}, which is a list such as {@code writers,upserts}. The
 * list becomes the prefix of its paths, so that any server knows it in each request.
 *
 * @param words in the order of the alphabet
 */
record Warehouse(List<String> words) {
    private static final String UPSERTS = "upserts";
    /** The server adds it. It tells a library's requests from plain ones, also once a gateway has removed their headers. */
    private static final String UNNAMED = "unnamed";
    /** Some clients escape a comma in a path, and some end a cookie's path there. */
    private static final String SEPARATOR_IN_PATHS = "-";

    private static final String SEPARATOR = SEPARATOR_IN_PATHS + "|,|%2[Cc]";
    private static final String WORD =
            "(?:" + UPSERTS + "|" + UNNAMED + "|" + String.join("|", ClientKind.WAREHOUSES.keySet()) + ")";

    static final String PREFIX_PATTERN = WORD + "(?:(?:" + SEPARATOR + ")" + WORD + ")*+";

    /** Takes the option, or the prefix that was made of it. Some clients must name a warehouse, so one word means nothing. */
    static Warehouse parse(String list) {
        Set<String> words = Stream.of(list.split(SEPARATOR, -1))
                .map(String::strip)
                .filter(word -> !word.isEmpty() && !word.equals("default"))
                .collect(Collectors.toCollection(TreeSet::new));
        List<String> kinds = new ArrayList<>(words);
        kinds.removeAll(List.of(UPSERTS, UNNAMED));
        if (kinds.size() > 1 || !ClientKind.WAREHOUSES.keySet().containsAll(kinds)) {
            throw ErrorCode.INVALID.error("Invalid warehouse '" + list + "': use default, or one of "
                    + new TreeSet<>(ClientKind.WAREHOUSES.keySet()) + ". Add " + UPSERTS
                    + " for appends that replace rows, as in writers," + UPSERTS);
        }
        return new Warehouse(List.copyOf(words));
    }

    /** Empty if its release decides. */
    Optional<ClientKind> kind() {
        return words.stream()
                .flatMap(word -> Stream.ofNullable(ClientKind.WAREHOUSES.get(word)))
                .findFirst();
    }

    /** Whether its appends to a keyed table are meant to replace rows. */
    boolean upserts() {
        return words.contains(UPSERTS);
    }

    Warehouse ofUnnamedLibrary() {
        return parse(String.join(",", words) + "," + UNNAMED);
    }

    boolean isOfUnnamedLibrary() {
        return words.contains(UNNAMED);
    }

    Optional<String> prefix() {
        return Optional.of(String.join(SEPARATOR_IN_PATHS, words)).filter(_ -> !words.isEmpty());
    }
}
