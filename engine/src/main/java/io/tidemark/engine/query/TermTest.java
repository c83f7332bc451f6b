package io.tidemark.engine.query;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.engine.plan.Filter;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.RawText;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One comparison, as a test of its term's keys. So it cannot disagree with an index. Safe to share. */
final class TermTest {
    private final KeyRanges ranges;
    private final byte @Nullable [] sought;
    private final boolean unknownForNull;
    private final boolean neverFalse;

    TermTest(Filter.Comparison comparison) {
        IndexTerms term = comparison.term();
        this.ranges = comparison.ranges();
        this.sought = comparison.condition() instanceof Condition.Contains part
                ? RawText.bytesOf(term.mapped(0, part.text()))
                : null;
        List<@Nullable Object[]> listed = comparison.condition() instanceof Condition.In in ? in.values() : null;
        // Of a list it is only asked whether some element matches.
        this.unknownForNull = !term.ofElements() && (listed == null || !listed.isEmpty());
        this.neverFalse =
                !term.ofElements() && listed != null && listed.stream().anyMatch(value -> value[0] == null);
    }

    boolean matches(byte[] bytes, int start, int end) {
        return ranges.contains(bytes, start, end)
                && (sought == null || holds(bytes, bytes[start] == 0 ? start + 1 : start, end, sought));
    }

    /** Whether a row that does not match is surely false, and not unknown as in SQL. */
    boolean isFalse(boolean isNull) {
        return !neverFalse && !(isNull && unknownForNull);
    }

    private static boolean holds(byte[] text, int start, int end, byte[] part) {
        for (int at = start; at <= end - part.length; at++) {
            if (part.length == 0
                    || (text[at] == part[0] && Arrays.equals(text, at, at + part.length, part, 0, part.length))) {
                return true;
            }
        }
        return false;
    }
}
