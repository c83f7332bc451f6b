package io.tidemark.format.run;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries from one cut up to another, or to the end. */
record Span(Cut from, @Nullable Cut to) {
    /** The spans that hold the ranges' entries: ascending, and with no entry in two of them. */
    static List<Span> of(Layout layout, List<KeyRange> ranges) {
        List<Span> spans = new ArrayList<>(ranges.size());
        for (KeyRange range : ranges) {
            spans.add(layout == Layout.HASH ? hashed(range) : plain(range));
        }
        spans.removeIf(span -> !span.endsAfter(span.from));
        spans.sort(Comparator.comparing(Span::from));
        List<Span> joined = new ArrayList<>(spans.size());
        for (Span span : spans) {
            Span last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (last == null || !last.endsAfter(span.from)) {
                joined.add(span);
            } else if (last.to != null && span.endsAfter(last.to)) {
                joined.set(joined.size() - 1, new Span(last.from, span.to));
            }
        }
        return joined;
    }

    private static Span plain(KeyRange range) {
        return new Span(new Cut(range.from(), 0), range.to() == null ? null : new Cut(range.to(), 0));
    }

    private static Span hashed(KeyRange range) {
        if (!Arrays.equals(range.to(), KeyRange.exactly(range.from()).to())) {
            throw ErrorCode.INVALID.error(
                    "Cannot look up a range in a hash index: it finds whole values only. Use a sorted index.");
        }
        return ofHash(KeyHash.of(range.from(), 0, range.from().length));
    }

    private static Span ofHash(long hash) {
        return new Span(HashCuts.cut(hash, 0), HashCuts.cut(hash, Run.MAX_ROWS));
    }

    boolean endsAfter(Cut cut) {
        return to == null || to.compareTo(cut) > 0;
    }
}
