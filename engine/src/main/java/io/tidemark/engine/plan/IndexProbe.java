package io.tidemark.engine.plan;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lookup in one index that finds every row matching some conditions. Under a function it finds others too.
 *
 * @param answered the conditions that went into the lookup
 */
record IndexProbe(Condition condition, Set<ColumnFilter> answered) {
    private static final int MAX_KEYS = 250_000;

    /** Uses equalities on the index's first columns, then the other conditions on the next one. */
    static Optional<IndexProbe> of(IndexSpec index, List<ColumnFilter> conditions) {
        KeyEncoder encoder = index.terms().encoder();
        Set<ColumnFilter> answered = new HashSet<>();
        List<Object[]> leads = List.<Object[]>of(new Object[0]);
        IndexTerms terms = index.terms();
        for (int term = 0; term < terms.size(); term++) {
            Column column = terms.fields().get(term);
            boolean ordered = terms.keepsOrder(term);
            Column computed = terms.values().get(term);
            // Two conditions on a list may be met by different elements.
            boolean open =
                    !column.inList() || terms.fields().stream().limit(term).noneMatch(Column::inList);
            List<ColumnFilter> own = conditions.stream()
                    .filter(condition -> (condition.column().id() == column.id() && !column.inList())
                            || (open
                                    && condition instanceof ColumnFilter.OneOf
                                    && condition.column().equals(computed)))
                    .filter(condition -> ordered
                            || !(condition instanceof ColumnFilter.From || condition instanceof ColumnFilter.To))
                    .toList();
            Optional<ColumnFilter.OneOf> equality = own.stream()
                    .flatMap(condition ->
                            condition instanceof ColumnFilter.OneOf oneOf ? Stream.of(oneOf) : Stream.empty())
                    .findFirst();
            if (equality.isEmpty()
                    || (long) leads.size() * equality.get().values().size() > MAX_KEYS) {
                List<ColumnFilter> bounds = own.stream()
                        .filter(condition -> !(condition instanceof ColumnFilter.OneOf))
                        .toList();
                answered.addAll(bounds);
                return index.layout() == Layout.HASH || answered.isEmpty()
                        ? Optional.empty()
                        : Optional.of(
                                new IndexProbe(new Condition.Encoded(within(encoder, index, leads, bounds)), answered));
            }
            answered.add(equality.get());
            leads = leads.stream()
                    .flatMap(lead -> equality.get().values().stream().map(value -> append(lead, value)))
                    .toList();
        }
        return Optional.of(new IndexProbe(new Condition.In(leads), answered));
    }

    /** Whether an index on the condition's column would find the value. */
    static boolean matches(ColumnFilter condition, Object value) {
        byte[] key = new KeyEncoder(List.of(condition.column())).encode(new Object[] {value});
        return rangesOf(condition).stream().anyMatch(range -> range.contains(key, 0, key.length));
    }

    /** The condition as keys of its column alone. */
    static List<KeyRange> rangesOf(ColumnFilter condition) {
        IndexSpec index = new IndexSpec(0, Layout.SORTED, List.of(condition.column()));
        KeyEncoder encoder = index.terms().encoder();
        return condition instanceof ColumnFilter.OneOf oneOf
                ? oneOf.values().stream()
                        .map(one -> KeyRange.exactly(encoder.encode(new Object[] {one})))
                        .toList()
                : List.of(rangeOf(encoder, index, new Object[0], condition));
    }

    private static List<KeyRange> within(
            KeyEncoder encoder, IndexSpec index, List<Object[]> leads, List<ColumnFilter> bounds) {
        List<KeyRange> ranges = new ArrayList<>();
        for (Object[] stored : leads) {
            @Nullable Object[] lead = index.terms().applyTo(stored);
            KeyRange range = lead.length == 0 ? new KeyRange(new byte[0], null) : startingWith(encoder, index, lead);
            for (ColumnFilter bound : bounds) {
                range = intersect(range, rangeOf(encoder, index, stored, bound));
            }
            if (range.to() == null || Arrays.compareUnsigned(range.from(), range.to()) < 0) {
                ranges.add(range);
            }
        }
        return ranges;
    }

    private static KeyRange rangeOf(KeyEncoder encoder, IndexSpec index, Object[] lead, ColumnFilter bound) {
        KeyRange everything = new KeyRange(new byte[0], null);
        return switch (bound) {
            case ColumnFilter.Prefix prefix -> encoder.prefix(index.terms().applyTo(append(lead, prefix.start())));
            case ColumnFilter.From from -> {
                @Nullable Object[] values = index.terms().applyTo(append(lead, from.value()));
                byte[] after = from.inclusive() ? null : after(encoder, index, values);
                yield after == null ? encoder.range(values, null) : new KeyRange(after, null);
            }
            case ColumnFilter.To to -> {
                @Nullable Object[] values = index.terms().applyTo(append(lead, to.value()));
                byte[] end = to.inclusive()
                        ? after(encoder, index, values)
                        : encoder.range(values, null).from();
                yield new KeyRange(encoder.range(null, null).from(), end);
            }
            case ColumnFilter.IsNull _ -> lead.length == 0 ? encoder.isNull() : everything;
            case ColumnFilter.OneOf _ -> everything;
        };
    }

    private static KeyRange startingWith(KeyEncoder encoder, IndexSpec index, @Nullable Object[] values) {
        return new KeyRange(encoder.range(values, null).from(), after(encoder, index, values));
    }

    /** The first key after all those whose first columns equal the values. */
    private static byte @Nullable [] after(KeyEncoder encoder, IndexSpec index, @Nullable Object[] values) {
        byte[] lowest = encoder.range(values, null).from();
        return (values.length == index.terms().size() ? KeyRange.exactly(lowest) : KeyRange.startingWith(lowest)).to();
    }

    private static KeyRange intersect(KeyRange a, KeyRange b) {
        byte[] from = Arrays.compareUnsigned(a.from(), b.from()) >= 0 ? a.from() : b.from();
        byte[] to = a.to() == null || (b.to() != null && Arrays.compareUnsigned(b.to(), a.to()) < 0) ? b.to() : a.to();
        return new KeyRange(from, to);
    }

    private static Object[] append(Object[] values, Object value) {
        Object[] longer = Arrays.copyOf(values, values.length + 1);
        longer[values.length] = value;
        return longer;
    }
}
