package io.tidemark.format.text;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says that a file has the {@link FormulaGuard} where its lines cannot: the header's first plain word is in quotes, and
 * the next is not. Readers see the same names, and a program that quotes by a rule treats such words alike.
 */
final class HeaderMark {
    static final int NOWHERE = -1;

    private static final Pattern WORD = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

    private HeaderMark() {}

    static int placeIn(List<@Nullable String> names) {
        int[] words = IntStream.range(0, names.size())
                .filter(i -> WORD.matcher(Objects.requireNonNullElse(names.get(i), ""))
                        .matches())
                .toArray();
        return words.length < 2 ? NOWHERE : words[0];
    }

    static boolean isIn(CsvLines.Line header) {
        long needed = header.cells().stream()
                .filter(name -> name != null && CsvOutput.needsQuotes(name))
                .count();
        return header.spareQuotes()
                && header.firstSpareQuotes() == placeIn(header.cells())
                && header.quotedCells() == needed + 1;
    }
}
