package io.tidemark.format.text;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says that a file has the {@link FormulaGuard} where its lines cannot: one name of the header is in quotes, although
 * another that gives at least as much reason for them is not. Readers see the same names, and no program that quotes
 * by a rule does that.
 */
final class HeaderMark {
    static final int NOWHERE = -1;

    private static final int NAMES_COMPARED = 64;
    private static final int BEYOND_ASCII = 128;

    private HeaderMark() {}

    static int placeIn(List<@Nullable String> header) {
        List<String> names = header.stream()
                .map(name -> Objects.requireNonNullElse(name, ""))
                .toList();
        // Some programs quote all but numbers.
        int[] bare = IntStream.range(0, names.size())
                .filter(i -> !CsvOutput.needsQuotes(names.get(i)) && startsLikeAWord(names.get(i)))
                .limit(NAMES_COMPARED)
                .toArray();
        for (int place : bare) {
            for (int other : bare) {
                if (other != place && oddities(names.get(other)).containsAll(oddities(names.get(place)))) {
                    return place;
                }
            }
        }
        return NOWHERE;
    }

    static boolean isIn(CsvLines.Line header) {
        long needed = header.cells().stream()
                .filter(name -> name != null && CsvOutput.needsQuotes(name))
                .count();
        return header.spareQuotes()
                && header.firstSpareQuotes() == placeIn(header.cells())
                && header.quotedCells() == needed + 1;
    }

    private static boolean startsLikeAWord(String name) {
        return name.startsWith("_") || Character.isLetter(name.codePointAt(0));
    }

    /** The characters for which a program might quote a name. */
    private static Set<Integer> oddities(String name) {
        return name.chars()
                .filter(c -> c >= BEYOND_ASCII || !(c == '_' || Character.isLetterOrDigit(c)))
                .mapToObj(c -> Math.min(c, BEYOND_ASCII))
                .collect(Collectors.toSet());
    }
}
