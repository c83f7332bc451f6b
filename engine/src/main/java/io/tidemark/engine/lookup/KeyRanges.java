package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** A condition as sorted, disjoint ranges of encoded keys. */
public record KeyRanges(List<KeyRange> ranges) {
    public static KeyRanges of(Condition condition, String indexName, IndexSpec index) {
        IndexTerms terms = index.terms();
        KeyEncoder encoder = terms.encoder();
        boolean equality = condition instanceof Condition.In
                || (condition instanceof Condition.Encoded encoded && new KeyRanges(encoded.ranges()).allExact());
        if (index.layout() == Layout.HASH && !equality) {
            throw ErrorCode.INVALID.error("Cannot look up a prefix, a range or null in the hash index '" + indexName
                    + "'. Use equals or in, or create a sorted index.");
        }
        if (index.layout() == Layout.HASH
                && condition instanceof Condition.In in
                && in.values().stream()
                        .anyMatch(value -> value.length < index.terms().size())) {
            throw ErrorCode.INVALID.error("Cannot look up only the first columns of the hash index '" + indexName
                    + "'. Give a value for each of "
                    + index.terms().texts() + ", or create a sorted index.");
        }
        List<KeyRange> ranges = switch (condition) {
            case Condition.In in -> {
                List<KeyRange> each = new ArrayList<>();
                in.values()
                        .forEach(value -> encoder.leading(terms.applyTo(value)).ifPresent(each::add));
                yield each;
            }
            case Condition.Prefix prefix -> List.of(encoder.prefix(terms.applyTo(prefix.leading())));
            case Condition.Range range -> between(range, terms, encoder);
            case Condition.Contains _ ->
                throw new IllegalArgumentException("Only a query can search for a part of a text");
            case Condition.IsNull _ -> List.of(encoder.isNull());
            case Condition.Encoded encoded -> encoded.ranges();
        };
        return new KeyRanges(disjoint(ranges));
    }

    private static List<KeyRange> between(Condition.Range range, IndexTerms terms, KeyEncoder encoder) {
        var from = range.from() == null ? null : terms.applyTo(range.from());
        var to = range.to() == null ? null : terms.applyTo(range.to());
        KeyRange ends = new KeyRange(
                from == null || range.withFrom() ? new byte[0] : Objects.requireNonNull(encoder.after(from)),
                to != null && range.withTo() ? encoder.after(to) : null);
        return new KeyRanges(encoder.rangeWithGaps(from, range.withTo() ? null : to))
                .within(ends)
                .ranges();
    }

    /** Their parts that lie in that range. */
    public KeyRanges within(KeyRange bounds) {
        List<KeyRange> parts = new ArrayList<>();
        for (KeyRange range : ranges) {
            KeyRange part = new KeyRange(
                    Arrays.compareUnsigned(range.from(), bounds.from()) >= 0 ? range.from() : bounds.from(),
                    bounds.to() instanceof byte[] end && endsAfter(range, end) ? end : range.to());
            if (endsAfter(part, part.from())) {
                parts.add(part);
            }
        }
        return new KeyRanges(parts);
    }

    /** Whether each range is one key, its {@code from}. */
    public boolean allExact() {
        for (KeyRange range : ranges) {
            if (!Arrays.equals(range.to(), KeyRange.exactly(range.from()).to())) {
                return false;
            }
        }
        return true;
    }

    boolean oneKey() {
        return ranges.size() == 1 && allExact();
    }

    /** Of ranges that are all exact. */
    Set<KeyDigest> keysAloneWithTheirHash() {
        return ranges.stream().map(KeyRange::from).collect(Collectors.groupingBy(KeyHash::of)).values().stream()
                .filter(keys -> keys.size() == 1)
                .map(keys -> KeyDigest.of(keys.getFirst(), 0, keys.getFirst().length))
                .collect(Collectors.toSet());
    }

    /** Whether several entries of one row can lie in them. */
    boolean mayRepeatRowsOf(IndexSpec index) {
        return index.terms().ofElements() && !oneKey();
    }

    /** Those of the rows that have a key in them. */
    BitSet rowsIn(List<Object[]> rows, KeyBatchBuilder keys) {
        BitSet matching = new BitSet();
        for (int i = 0; i < rows.size(); i++) {
            keys.visit(rows.get(i), i, (row, bytes, start, end) -> {
                if (contains(bytes, start, end)) {
                    matching.set(row);
                }
            });
        }
        return matching;
    }

    public boolean contains(byte[] bytes, int start, int end) {
        int begun = begunBy(bytes, start, end);
        return begun > 0 && ranges.get(begun - 1).contains(bytes, start, end);
    }

    /** Whether one of them has the key of one column with all of the gap after it, and begins before the key. */
    boolean surround(byte[] bytes, int start, int end) {
        int begun = begunBy(bytes, start, end);
        byte[] key = Arrays.copyOfRange(bytes, start, end);
        // A range that ends inside the gap has the gap's key too, but not the next one.
        byte[] gap = KeyEncoder.gapAfter(key);
        byte[] beyondGap = Arrays.copyOf(gap, gap.length + 1);
        return begun > 0
                && !Arrays.equals(ranges.get(begun - 1).from(), key)
                && ranges.get(begun - 1).contains(beyondGap, 0, beyondGap.length);
    }

    /** Whether one of them has all of the other range. */
    public boolean enclose(KeyRange other) {
        int begun = begunBy(other.from(), 0, other.from().length);
        return begun > 0 && ranges.get(begun - 1).encloses(other);
    }

    public boolean overlap(KeyRange other) {
        int next = begunBy(other.from(), 0, other.from().length);
        return contains(other.from(), 0, other.from().length)
                || (next < ranges.size()
                        && other.contains(
                                ranges.get(next).from(), 0, ranges.get(next).from().length));
    }

    /** How many of them begin at or before the key. */
    private int begunBy(byte[] bytes, int start, int end) {
        int low = 0;
        int high = ranges.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            byte[] from = ranges.get(middle).from();
            if (Arrays.compareUnsigned(from, 0, from.length, bytes, start, end) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Tells different conditions apart, by chance alone. */
    public int fingerprint() {
        int hash = 1;
        for (KeyRange range : ranges) {
            hash = 31 * (31 * hash + Arrays.hashCode(range.from())) + Arrays.hashCode(range.to());
        }
        return hash;
    }

    // Ranges that only touch stay apart, so that exact keys stay exact.
    private static List<KeyRange> disjoint(List<KeyRange> ranges) {
        List<KeyRange> sorted = new ArrayList<>(ranges);
        sorted.removeIf(range -> !endsAfter(range, range.from()));
        sorted.sort((a, b) -> Arrays.compareUnsigned(a.from(), b.from()));
        List<KeyRange> joined = new ArrayList<>();
        for (KeyRange range : sorted) {
            if (joined.isEmpty() || !endsAfter(joined.getLast(), range.from())) {
                joined.add(range);
            } else if (joined.getLast().to() instanceof byte[] end && endsAfter(range, end)) {
                joined.add(new KeyRange(joined.removeLast().from(), range.to()));
            }
        }
        return joined;
    }

    private static boolean endsAfter(KeyRange range, byte[] key) {
        return range.to() == null || Arrays.compareUnsigned(range.to(), key) > 0;
    }
}
