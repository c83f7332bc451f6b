package io.tidemark.engine.query;

import io.tidemark.engine.plan.Filter;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.stream.Stream;

/** Lists of the columns that are read, each with no column twice. */
final class Columns {
    private Columns() {}

    static List<Column> of(Filter filter) {
        return of(filter.comparisons().map(Filter.Comparison::term));
    }

    static List<Column> of(Stream<IndexTerms> terms) {
        return terms.flatMap(term -> term.sources().stream()).distinct().toList();
    }

    /** The first ones keep their places. */
    static List<Column> union(List<Column> first, List<Column> second) {
        return Stream.concat(
                        first.stream(),
                        second.stream()
                                .filter(column -> !first.contains(column))
                                .distinct())
                .toList();
    }
}
