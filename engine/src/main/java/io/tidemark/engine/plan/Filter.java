package io.tidemark.engine.plan;

import java.util.List;

/**
 * What a plan can narrow its rows by. There is no negation, since engines differ on NaN and null. So a caller gives a filter
 * that holds wherever its own does, and tests the rows itself.
 */
public sealed interface Filter permits Filter.AllOf, Filter.AnyOf, ColumnFilter {
    Filter EVERY_ROW = new AllOf(List.of());
    Filter NO_ROW = new AnyOf(List.of());

    record AllOf(List<Filter> terms) implements Filter {}

    record AnyOf(List<Filter> alternatives) implements Filter {}
}
