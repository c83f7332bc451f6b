package io.tidemark.engine.query;

import io.tidemark.engine.lookup.AddressSearch;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.plan.Filter;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Indexes that find every row of a filter, and perhaps others.
 *
 * @param answered the parts of the filter that it takes into account
 * @param proven those of them that each of its rows meets
 * @param rows about how many it finds. The first call reads the indexes.
 */
record Narrowing(AddressSearch search, Set<Filter> answered, Set<Filter> proven, LongSupplier rows) {
    /** Beside other searches, nothing drops the rows that only share a hash. */
    Set<Filter> provenInCompany() {
        return search instanceof Probe probe && probe.index().spec().layout() == Layout.HASH ? Set.of() : proven;
    }

    /** What its rows must still be tested for. */
    Filter rest(Filter filter) {
        return new Filter.AllOf(filter.conjuncts().stream()
                .filter(part -> !proven.contains(part))
                .toList());
    }

    /** Whether it finds those rows with these columns, and fetches none. */
    boolean covers(Filter filter, List<Column> columns, Schema schema) {
        List<Column> read = Columns.union(columns, Columns.of(rest(filter)));
        return search instanceof Probe probe && (probe.covers(schema, read) || probe.coversInOrder(schema, read));
    }

    static String describe(AddressSearch search) {
        return switch (search) {
            case Probe probe -> "'" + probe.index().name() + "'";
            case AddressSearch.Intersection all -> describe(all.parts(), " and ");
            case AddressSearch.Union any -> describe(any.parts(), " or ");
        };
    }

    private static String describe(List<AddressSearch> parts, String word) {
        List<String> each = parts.stream().map(Narrowing::describe).distinct().toList();
        return each.size() == 1 ? each.getFirst() : "(" + String.join(word, each) + ")";
    }
}
