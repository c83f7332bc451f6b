package io.tidemark.engine.plan;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.engine.plan.Filter.Comparison;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.key.TextParts;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.RowSize;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.state.Following;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lookup in one index that finds every row matching some comparisons. Under a further function it finds others too.
 * It has a key for each combination of the lists' values, so those are made only on demand.
 *
 * @param equalities on the index's first terms, in order
 * @param bounds on the next one
 */
public record IndexProbe(IndexSpec index, List<Comparison> equalities, List<Comparison> bounds) {
    private static final int MAX_KEYS = 250_000;
    private static final int BYTES_BESIDE_A_KEY = 96;

    /** Both ends of its range, and of the range of its entries. */
    private static final int COPIES_OF_A_KEY = 4;

    private static final KeyRange EVERYTHING = new KeyRange(new byte[0], null);

    /** Uses equalities on the index's first terms, as far as their keys fit, then the other comparisons on the next one. */
    public static Optional<IndexProbe> of(IndexSpec index, List<Comparison> comparisons, long mostBytes) {
        return Optional.of(longest(index, comparisons, mostBytes))
                .filter(probe -> index.layout() == Layout.HASH
                        ? probe.isEquality()
                        : !probe.answered().isEmpty());
    }

    /** The same, even if the index cannot answer it. */
    public static IndexProbe longest(IndexSpec index, List<Comparison> comparisons, long mostBytes) {
        List<Comparison> equalities = new ArrayList<>();
        IndexProbe best = new IndexProbe(index, List.of(), List.of());
        for (int term = 0; term < index.terms().size() && best.equalities.size() == term; term++) {
            Map<Boolean, List<Comparison>> byEquality = comparisonsOn(index.terms(), term, comparisons)
                    .collect(Collectors.partitioningBy(one -> one.condition() instanceof Condition.In));
            // Two comparisons on a list may be met by different elements.
            List<Comparison> bounds = byEquality.getOrDefault(false, List.of()).stream()
                    .limit(index.terms().term(term).ofElements() ? 1 : Long.MAX_VALUE)
                    .toList();
            IndexProbe bounded = new IndexProbe(index, best.equalities, bounds);
            byEquality.getOrDefault(true, List.of()).stream()
                    .min(Comparator.comparingInt(IndexProbe::valueCount))
                    .ifPresent(equalities::add);
            IndexProbe longer = new IndexProbe(index, List.copyOf(equalities), List.of());
            if (equalities.size() > term && longer.keys() <= MAX_KEYS && longer.heapBytes() <= mostBytes) {
                best = longer;
            } else if (bounded.heapBytes() <= mostBytes) {
                best = bounded;
            }
        }
        return best;
    }

    private static Stream<Comparison> comparisonsOn(IndexTerms terms, int place, List<Comparison> comparisons) {
        IndexTerms term = terms.term(place);
        if (term.ofElements()
                && IntStream.range(0, place)
                        .anyMatch(earlier -> terms.term(earlier).ofElements())) {
            return Stream.empty();
        }
        // A function turns equal texts into equal ones and a prefix into a prefix, but keeps no order.
        return comparisons.stream()
                .filter(one -> !term.isTrigrams(0) && !(one.condition() instanceof Condition.Contains))
                .filter(one -> one.condition() instanceof Condition.Range
                        ? isSame(one.term(), term)
                        : isOfSameField(one.term(), term) && term.extendsFunctionsOf(one.term()));
    }

    /** Whether an index's term has the values of a filter's. A followed table's index may hold them in a wider type. */
    public static boolean isSame(IndexTerms one, IndexTerms other) {
        return isOfSameField(one, other) && one.functions().equals(other.functions());
    }

    private static boolean isOfSameField(IndexTerms one, IndexTerms other) {
        Column field = one.fields().getFirst();
        Column its = other.fields().getFirst();
        return field.id() == its.id()
                && one.keys().equals(other.keys())
                && Following.indexed(field).type().equals(Following.indexed(its).type());
    }

    /** The comparisons that go into the lookup. */
    public Set<Comparison> answered() {
        return Stream.concat(equalities.stream(), bounds.stream()).collect(Collectors.toSet());
    }

    /** Those that every row meets which it finds. */
    public Set<Comparison> proven() {
        Set<Comparison> proven = new HashSet<>();
        for (int place = 0;
                place < Math.min(equalities.size() + 1, index.terms().size());
                place++) {
            IndexTerms term = index.terms().term(place);
            for (Comparison one : place < equalities.size() ? List.of(equalities.get(place)) : bounds) {
                // Behind another term, a null also stands in for a list with no element.
                boolean standIn = place > 0 && term.ofElements() && one.condition() instanceof Condition.IsNull;
                if (isSame(one.term(), term) && !standIn) {
                    proven.add(one);
                }
            }
        }
        return proven;
    }

    public boolean isEquality() {
        return equalities.size() == index.terms().size();
    }

    /** What its keys take during a search. */
    public long heapBytes() {
        long keyBytes = Stream.concat(equalities.stream(), bounds.stream())
                .mapToLong(IndexProbe::meanSize)
                .sum();
        return keys() * (BYTES_BESIDE_A_KEY + COPIES_OF_A_KEY * keyBytes);
    }

    /** How many combinations of values its equalities have. */
    public long keys() {
        return equalities.stream().mapToLong(IndexProbe::valueCount).reduce(1, Math::multiplyExact);
    }

    private static int valueCount(Comparison equality) {
        return ((Condition.In) equality.condition()).values().size();
    }

    private static long meanSize(Comparison comparison) {
        return switch (comparison.condition()) {
            case Condition.In in -> in.meanSizeOfFirst();
            case Condition.Prefix prefix -> sizeOf(prefix.leading());
            case Condition.Range range -> sizeOf(range.from()) + sizeOf(range.to());
            default -> 0;
        };
    }

    private static long sizeOf(@Nullable Object @Nullable [] value) {
        return value == null ? 0 : RowSize.ofValue(value[0]);
    }

    public Condition condition() {
        List<@Nullable Object[]> leads = leads(equalities.size());
        if (isEquality()) {
            return new Condition.In(leads);
        }
        List<KeyRange> ranges = new ArrayList<>();
        for (@Nullable Object[] lead : leads) {
            KeyRanges kept = new KeyRanges(List.of(startingWith(lead)));
            for (Comparison bound : bounds) {
                KeyRanges before = kept;
                kept = new KeyRanges(rangesOf(lead, bound).stream()
                        .flatMap(range -> before.within(range).ranges().stream())
                        .toList());
            }
            ranges.addAll(kept.ranges());
        }
        return new Condition.Encoded(ranges);
    }

    /** The trigrams that every row has which meets the comparison, if they come next in the index. */
    public List<Object> trigramsOf(Comparison comparison) {
        int place = equalities.size();
        if (!(comparison.condition() instanceof Condition.Contains part)
                || isEquality()
                || !index.terms().isTrigrams(place)
                || (index.layout() == Layout.HASH && place < index.terms().size() - 1)) {
            return List.of();
        }
        IndexTerms text = index.terms().term(place).withoutTrigrams();
        return isOfSameField(comparison.term(), text) && text.extendsFunctionsOf(comparison.term())
                ? TextParts.of(TextFunction.TRIGRAMS, text.mapped(0, part.text())).stream()
                        .distinct()
                        .toList()
                : List.of();
    }

    /** Its equalities, and then one of its {@link #trigramsOf trigrams}. */
    public Condition followedBy(Object trigram) {
        KeyEncoder encoder = index.terms().encoder();
        return new Condition.Encoded(leads(equalities.size()).stream()
                .flatMap(lead -> encoder.leading(append(index.terms().applyTo(lead), trigram)).stream())
                .toList());
    }

    /** The keys in which a term has this stored value. Each term before it must have an equality of one value, not null. */
    public KeyRange having(int place, @Nullable Object value) {
        @Nullable Object[] lead = leads(place).getFirst();
        return value == null ? nullAfter(lead) : startingWith(append(lead, value));
    }

    private List<@Nullable Object[]> leads(int terms) {
        List<@Nullable Object[]> leads = List.<@Nullable Object[]>of(new Object[0]);
        for (Comparison equality : equalities.subList(0, terms)) {
            List<@Nullable Object[]> values = ((Condition.In) equality.condition()).values();
            leads = leads.stream()
                    .flatMap(lead ->
                            values.stream().filter(value -> value[0] != null).map(value -> append(lead, value[0])))
                    .toList();
        }
        return leads;
    }

    private List<KeyRange> rangesOf(@Nullable Object[] lead, Comparison bound) {
        KeyRange nulls = nullAfter(lead);
        Condition whole = switch (bound.condition()) {
            // A function keeps only a prefix of whole characters, and the last bytes may be the first of one.
            case Condition.Prefix prefix
            when prefix.leading()[0] instanceof RawText bytes
                    && !isSame(bound.term(), index.terms().term(lead.length)) ->
                new Condition.Prefix(append(lead, bytes.leadingCharacters()));
            case Condition.Prefix prefix -> new Condition.Prefix(append(lead, prefix.leading()[0]));
            case Condition.Range range ->
                new Condition.Range(
                        range.from() == null ? null : append(lead, range.from()[0]),
                        range.withFrom(),
                        range.to() == null ? null : append(lead, range.to()[0]),
                        range.withTo());
            default -> null;
        };
        return whole == null
                ? List.of(nulls)
                : KeyRanges.of(whole, "", index)
                        .within(new KeyRange(Objects.requireNonNull(nulls.to()), null))
                        .ranges();
    }

    private KeyRange startingWith(@Nullable Object[] lead) {
        return lead.length == 0
                ? EVERYTHING
                : index.terms().encoder().leading(index.terms().applyTo(lead)).orElseThrow();
    }

    private KeyRange nullAfter(@Nullable Object[] lead) {
        return index.terms().encoder().nullAfter(startingWith(lead).from(), lead.length);
    }

    private @Nullable Object[] append(@Nullable Object[] values, @Nullable Object value) {
        @Nullable Object[] longer = Arrays.copyOf(values, values.length + 1);
        longer[values.length] = value instanceof Integer narrow
                        && index.terms().values().get(values.length).type() == Type.Primitive.LONG
                ? (Object) narrow.longValue()
                : value;
        return longer;
    }
}
