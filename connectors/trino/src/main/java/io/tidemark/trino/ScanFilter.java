package io.tidemark.trino;

import com.google.common.base.Utf8;
import io.airlift.slice.Slice;
import io.tidemark.connector.Field;
import io.tidemark.connector.Filter;
import io.tidemark.connector.FirstRows;
import io.tidemark.connector.Indexes;
import io.tidemark.connector.Term;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergTypes;
import io.trino.plugin.iceberg.util.Timestamps;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of one scan.
 *
 * @param enforced holds for whole partitions, so Iceberg reads no other rows and Trino does not test it
 * @param tested is tested again by Trino
 * @param clause is tested again too
 * @param first see {@link OptimizerHints}
 */
record ScanFilter(
        TupleDomain<IcebergColumnHandle> enforced,
        TupleDomain<IcebergColumnHandle> tested,
        Clause clause,
        @Nullable FirstRows first) {
    static final String UNSERVED = "None fits the filter";

    private static final int MOST_SPELLED_OUT = 10_000;

    /** Trino takes -0.0 for 0.0, and an index need not. */
    private static final Set<String> NOT_COMPARED = Set.of("double", "float", ColumnTerms.NESTED);

    static boolean isIndexed(IcebergColumnHandle column, Indexes indexes) {
        return canCompare(column)
                && indexes.list().stream()
                        .flatMap(index -> index.fields().stream())
                        .anyMatch(field -> field.id() == column.getId());
    }

    static boolean canCompare(IcebergColumnHandle column) {
        return ColumnTerms.of(column)
                .filter(term -> !NOT_COMPARED.contains(term.type()))
                .isPresent();
    }

    /** The names of the indexes that make a request worth sending. */
    List<String> servedBy(Indexes indexes) {
        return first != null
                ? first.servedBy(indexes)
                : Stream.concat(servingDomains(indexes).stream(), clause.servedBy(indexes).stream())
                        .distinct()
                        .toList();
    }

    private List<String> servingDomains(Indexes indexes) {
        Map<Integer, Domain> all = byField(enforced.intersect(tested));
        Set<Integer> beyondPartitions = byField(tested).keySet();
        return indexes.list().stream()
                .filter(index -> index.fields().stream().map(Field::id).anyMatch(beyondPartitions::contains))
                .filter(index -> (index.sorted() ? index.fields().subList(0, 1) : index.fields())
                        .stream()
                                .allMatch(field -> all.get(field.id()) instanceof Domain domain
                                        && (domain.isNullableDiscreteSet()
                                                || (index.sorted()
                                                        && field.functions().isEmpty()))))
                .map(Indexes.Index::name)
                .toList();
    }

    /** Whether it only lists values of indexed columns. Any other condition may rule most files out by itself. */
    boolean onlyListsKeysOf(Indexes indexes) {
        return enforced.isAll()
                && first == null
                && clause.servedBy(indexes).isEmpty()
                && tested.getDomains().orElse(Map.of()).entrySet().stream()
                        .allMatch(condition -> isIndexed(condition.getKey(), indexes)
                                && condition.getValue().isNullableDiscreteSet());
    }

    /** Holds wherever this one does. */
    Filter on(Indexes indexes) {
        if (first != null) {
            return Filter.first(first);
        }
        Stream<Filter> domains = conditions(enforced.intersect(tested))
                .filter(condition -> isIndexed(condition.getKey(), indexes))
                .map(condition -> filterOf(ColumnTerms.of(condition.getKey()).orElseThrow(), condition.getValue()));
        return Filter.and(Stream.concat(
                        domains,
                        Stream.of(clause.filter())
                                .filter(_ -> !clause.servedBy(indexes).isEmpty()))
                .toList());
    }

    private static Map<Integer, Domain> byField(TupleDomain<IcebergColumnHandle> filter) {
        return conditions(filter)
                .collect(Collectors.toMap(condition -> condition.getKey().getId(), Map.Entry::getValue));
    }

    private static Stream<Map.Entry<IcebergColumnHandle, Domain>> conditions(TupleDomain<IcebergColumnHandle> filter) {
        return filter.getDomains().orElse(Map.of()).entrySet().stream()
                .filter(condition -> canCompare(condition.getKey())
                        && !isNegation(condition.getValue().getValues()))
                .map(condition -> Map.entry(condition.getKey(), spelledOut(condition.getValue())));
    }

    /** Trino turns {@code IN (7, 8, 9)} into a range, which a hash index could not serve. */
    private static Domain spelledOut(Domain domain) {
        return domain.isNullableDiscreteSet()
                ? domain
                : domain.getValues()
                        .tryExpandRanges(MOST_SPELLED_OUT)
                        .map(values -> Domain.create(ValueSet.copyOf(domain.getType(), values), domain.isNullAllowed()))
                        .orElse(domain);
    }

    private static boolean isNegation(ValueSet values) {
        return values.isAll() || (!values.isDiscreteSet() && values.complement().isDiscreteSet());
    }

    static Filter filterOf(Term term, Domain domain) {
        List<Filter> alternatives = new ArrayList<>();
        List<Object> points = new ArrayList<>();
        for (Range range : domain.getValues().getRanges().getOrderedRanges().stream()
                .flatMap(ScanFilter::asIndexed)
                .toList()) {
            if (!canBeSent(range)) {
                return Filter.EVERY_ROW;
            }
            if (range.isSingleValue()) {
                points.add(valueOf(range, range.getSingleValue()));
            } else {
                alternatives.add(Filter.and(Stream.concat(
                                range
                                        .getLowValue()
                                        .map(low -> Filter.from(term, valueOf(range, low), range.isLowInclusive()))
                                        .stream(),
                                range
                                        .getHighValue()
                                        .map(high -> Filter.to(term, valueOf(range, high), range.isHighInclusive()))
                                        .stream())
                        .toList()));
            }
        }
        if (!points.isEmpty()) {
            alternatives.add(Filter.in(term, points));
        }
        if (domain.isNullAllowed()) {
            alternatives.add(Filter.isNull(term));
        }
        return alternatives.size() == 1 ? alternatives.getFirst() : Filter.or(alternatives);
    }

    /** Trino rounds the nanoseconds of an INT96 time and an index cuts them off, so it may hold a microsecond less. */
    private static Stream<Range> asIndexed(Range range) {
        Type type = range.getType();
        if (range.isLowUnbounded() || !(type instanceof TimestampType || type instanceof TimestampWithTimeZoneType)) {
            return Stream.of(range);
        }
        long before = (Long) valueOf(range, range.getLowBoundedValue()) - (range.isLowInclusive() ? 1 : 0);
        Range earlier =
                Range.equal(type, type instanceof TimestampType ? before : Timestamps.timestampTzFromMicros(before));
        return range.isSingleValue() ? Stream.of(earlier, range) : Stream.of(earlier.span(range));
    }

    /** Trino's text may hold any bytes, and JSON only UTF-8. */
    private static boolean canBeSent(Range range) {
        return !(range.getType() instanceof VarcharType)
                || Stream.concat(range.getLowValue().stream(), range.getHighValue().stream())
                        .allMatch(text -> Utf8.isWellFormed(((Slice) text).getBytes()));
    }

    private static Object valueOf(Range range, Object bound) {
        return IcebergTypes.convertTrinoValueToIceberg(range.getType(), bound);
    }
}
