package io.tidemark.flink;

import io.tidemark.client.IndexStatus;
import io.tidemark.client.TableInfo;
import io.tidemark.format.run.Layout;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An index that can find a join's rows. It may find more, since it need not have all the keys, and may have them under functions.
 *
 * @param keys the join's keys that its first terms are made of
 */
record IndexChoice(IndexStatus index, List<String> keys) {
    /** These give equal values one entry. An index of words or trigrams has none for the whole value. */
    private static final Pattern CALL = Pattern.compile("(?:upper|lower|no_spaces)\\((.*)\\)", Pattern.DOTALL);

    private static final String NO_KEY = "no plain column of the table is compared with the stream. If the stream's key"
            + " has a wider type, Flink casts the column, so cast the key instead, as in t.id = CAST(s.id AS INT).";

    static IndexChoice best(TableInfo table, Join join) {
        String named = join.options().index();
        return table.indexes().stream()
                .filter(index -> index.state() == IndexStatus.State.READY)
                .map(index -> new IndexChoice(
                        index,
                        index.columns().stream()
                                .map(term -> columnOf(term, table))
                                .takeWhile(join.keys()::contains)
                                .toList()))
                .filter(IndexChoice::canBeProbed)
                .filter(choice -> named == null
                        ? choice.narrows(table, join)
                        : choice.index.name().equals(named))
                .max(Comparator.comparing((IndexChoice choice) -> choice.findsOneRow(table))
                        .thenComparing(choice -> choice.varyingKeys(join))
                        .thenComparing(choice -> choice.keys.size())
                        .thenComparing(choice -> choice.covers(table, join)))
                .orElseThrow(() -> join.refusal(whyNone(table, join)));
    }

    private boolean canBeProbed() {
        return index.layout() == Layout.HASH ? keys.size() == index.columns().size() : !keys.isEmpty();
    }

    /** By constants alone, each batch would read the same share of the table again. */
    private boolean narrows(TableInfo table, Join join) {
        return varyingKeys(join) > 0 || findsOneRow(table) || keys.containsAll(join.keys());
    }

    private boolean findsOneRow(TableInfo table) {
        return !table.key().isEmpty() && keys.containsAll(table.key());
    }

    private long varyingKeys(Join join) {
        return keys.stream().filter(key -> !join.constants().contains(key)).count();
    }

    private boolean covers(TableInfo table, Join join) {
        return !index.include().isEmpty()
                && Stream.of(index.columns(), index.include(), table.key())
                        .flatMap(List::stream)
                        .toList()
                        .containsAll(join.row().getFieldNames());
    }

    private static String columnOf(String term, TableInfo table) {
        Matcher call = CALL.matcher(term);
        return call.matches()
                        && table.columns().stream()
                                .noneMatch(column -> column.name().equals(term))
                ? columnOf(call.group(1), table)
                : term;
    }

    private static String whyNone(TableInfo table, Join join) {
        if (join.keys().isEmpty()) {
            return NO_KEY;
        }
        String named = join.options().index();
        List<String> varying = join.keys().stream()
                .filter(key -> !join.constants().contains(key))
                .toList();
        List<String> present = table.indexes().stream()
                .map(index ->
                        "%s on %s (%s, %s)".formatted(index.name(), index.columns(), index.layout(), index.state()))
                .toList();
        return "no ready index%s fits. A sorted one must begin with a key, and a hash index have only keys. The table has %s. Try: tidemark index create %s %s%s"
                .formatted(
                        named == null ? "" : " named '" + named + "'",
                        present,
                        table.name(),
                        String.join(",", varying.isEmpty() ? join.keys() : varying),
                        varying.isEmpty() ? ". Apart from literals, " + NO_KEY : "");
    }
}
