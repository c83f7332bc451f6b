package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of indexes on fields, lists and functions. */
final class TermMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "terms-old-writer",
                    "The entries of a writer that knows no paths or functions are not used",
                    "Give such an index the usual section",
                    new Edit("Sidecar", "return Long.MIN_VALUE + index.id();", "return index.id();"),
                    new Edit("PartLoader", "then.agrees(index.id(), now)", "true")),
            new Mutation(
                    "terms-derived-key",
                    "A function of the record key is not the record key",
                    "Take it for that",
                    new Edit("IndexTerms", "values().stream().map(Column::id)", "fields.stream().map(Column::id)")),
            new Mutation(
                    "terms-asked-values",
                    "A lookup applies the functions to its own values",
                    "Take them as typed",
                    new Edit("KeyRanges", "encoder.leading(terms.applyTo(value))", "encoder.leading(value)")),
            new Mutation(
                    "terms-row-once",
                    "A row comes once, however many of its elements match",
                    "Give it for each entry",
                    new Edit("KeyRanges", "index.terms().ofElements() && !oneKey()", "false")),
            new Mutation(
                    "terms-first-match",
                    "A row comes at the first of its matching elements",
                    "Take the first of all its elements",
                    new Edit("FirstMatches", "if (within.contains(bytes, start, end))", "if (true)")),
            new Mutation(
                    "terms-no-words",
                    "A row whose text has no word is still found by the index's first columns",
                    "Give it no entry",
                    new Edit("KeySplitter", "needsStandIn = place > 0;", "")),
            new Mutation(
                    "terms-empty-list",
                    "A row with an empty list is still found by the index's first columns",
                    "Give it no entry",
                    new Edit("ElementKeys", "!columns.get(0).inList()", "false")));

    private TermMutations() {}
}
