package io.tidemark.connector;

import java.util.List;
import java.util.Map;

/** The first rows of a whole table in a column's order. A plan for them has their ties too, so the engine may sort by more. */
public record FirstRows(Term term, long rows, boolean descending, boolean nullsFirst) {
    /** The names of the indexes that have this order. */
    public List<String> servedBy(Indexes indexes) {
        return indexes.list().stream()
                .filter(index -> index.sorted() && index.fields().get(0).equals(term.field()))
                .map(Indexes.Index::name)
                .toList();
    }

    Map<String, Object> json() {
        return Map.of(
                "field", term.field().id(),
                "type", term.type(),
                "rows", rows,
                "descending", descending,
                "nulls_first", nullsFirst);
    }
}
