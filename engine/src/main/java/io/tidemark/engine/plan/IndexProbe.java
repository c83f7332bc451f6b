package io.tidemark.engine.plan;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lookup in one index that finds every row matching some conditions. Under a function it finds others too.
 * It has a key for each combination of the lists' values, so those are made only on demand.
 *
 * @param equalities on the index's first columns, in order
 * @param bounds on the next one
 */
record IndexProbe(IndexSpec index, List<ColumnFilter.OneOf> equalities, List<ColumnFilter> bounds) {
    private static final int MAX_KEYS = 250_000;
    private static final int BYTES_BESIDE_A_KEY = 96;
    /** Both ends of its range, and of the range of its entries. */
    private static final int COPIES_OF_A_KEY = 4;

    /** Uses equalities on the index's first columns, as far as their keys fit, then the other conditions on the next one. */
    static Optional<IndexProbe> of(IndexSpec index, List<ColumnFilter> conditions, long mostBytes) {
        List<ColumnFilter.OneOf> equalities = new ArrayList<>();
        IndexProbe best = new IndexProbe(index, List.of(), List.of());
        for (int term = 0; term < index.terms().size() && best.equalities.size() == term; term++) {
            Map<Boolean, List<ColumnFilter>> byEquality = conditionsOn(index.terms(), term, conditions)
                    .collect(Collectors.partitioningBy(ColumnFilter.OneOf.class::isInstance));
            IndexProbe bounded = new IndexProbe(index, best.equalities, byEquality.getOrDefault(false, List.of()));
            byEquality.getOrDefault(true, List.of()).stream()
                    .limit(1)
                    .map(ColumnFilter.OneOf.class::cast)
                    .forEach(equalities::add);
            IndexProbe longer = new IndexProbe(index, List.copyOf(equalities), List.of());
            if (equalities.size() > term && longer.keys() <= MAX_KEYS && longer.heapBytes() <= mostBytes) {
                best = longer;
            } else if (bounded.heapBytes() <= mostBytes) {
                best = bounded;
            }
        }
        return Optional.of(best)
                .filter(probe -> index.layout() == Layout.HASH
                        ? probe.isEquality()
                        : !probe.answered().isEmpty());
    }

    private static Stream<ColumnFilter> conditionsOn(IndexTerms terms, int term, List<ColumnFilter> conditions) {
        Column column = terms.fields().get(term);
        boolean ordered = terms.keepsOrder(term);
        Column computed = terms.values().get(term);
        // Two conditions on a list may be met by different elements.
        boolean open = !column.inList() || terms.fields().stream().limit(term).noneMatch(Column::inList);
        return conditions.stream()
                .filter(condition -> (condition.column().id() == column.id() && !column.inList())
                        || (open
                                && condition instanceof ColumnFilter.OneOf
                                && condition.column().equals(computed)))
                .filter(condition ->
                        ordered || !(condition instanceof ColumnFilter.From || condition instanceof ColumnFilter.To));
    }

    /** The conditions that go into the lookup. */
    Set<ColumnFilter> answered() {
        return Stream.concat(equalities.stream(), bounds.stream()).collect(Collectors.toSet());
    }

    boolean isEquality() {
        return equalities.size() == index.terms().size();
    }

    /** What its keys take during a search. */
    long heapBytes() {
        long keyBytes = Stream.concat(equalities.stream(), bounds.stream())
                .mapToLong(IndexProbe::meanSize)
                .sum();
        return keys() * (BYTES_BESIDE_A_KEY + COPIES_OF_A_KEY * keyBytes);
    }

    private long keys() {
        return equalities.stream().mapToLong(list -> list.values().size()).reduce(1, Math::multiplyExact);
    }

    private static long meanSize(ColumnFilter condition) {
        return switch (condition) {
            case ColumnFilter.OneOf list ->
                list.values().stream().mapToLong(RowSize::ofValue).sum()
                        / Math.max(1, list.values().size());
            case ColumnFilter.Prefix prefix -> RowSize.ofValue(prefix.start());
            case ColumnFilter.From from -> RowSize.ofValue(from.value());
            case ColumnFilter.To to -> RowSize.ofValue(to.value());
            case ColumnFilter.IsNull _ -> 0;
        };
    }

    Condition condition() {
        List<Object[]> leads = List.<Object[]>of(new Object[0]);
        for (ColumnFilter.OneOf equality : equalities) {
            leads = leads.stream()
                    .flatMap(lead -> equality.values().stream().map(value -> append(lead, value)))
                    .toList();
        }
        return isEquality()
                ? new Condition.In(leads)
                : new Condition.Encoded(within(index.terms().encoder(), index, leads, bounds));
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
            KeyRange range = lead.length == 0 ? new KeyRange(new byte[0], null) : startingWith(encoder, lead);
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
                byte[] after = from.inclusive() ? null : encoder.after(values);
                yield after == null ? encoder.range(values, null) : new KeyRange(after, null);
            }
            case ColumnFilter.To to -> {
                @Nullable Object[] values = index.terms().applyTo(append(lead, to.value()));
                byte[] end = to.inclusive()
                        ? encoder.after(values)
                        : encoder.range(values, null).from();
                yield new KeyRange(encoder.range(null, null).from(), end);
            }
            case ColumnFilter.IsNull _ -> lead.length == 0 ? encoder.isNull() : everything;
            case ColumnFilter.OneOf _ -> everything;
        };
    }

    private static KeyRange startingWith(KeyEncoder encoder, @Nullable Object[] values) {
        return new KeyRange(encoder.range(values, null).from(), encoder.after(values));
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
