package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of queries. */
final class QueryMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "query-null",
                    "The negation of a comparison matches no null",
                    "Take unknown for false",
                    new Edit("TermTest", "!(isNull && unknownForNull)", "true")),
            new Mutation(
                    "query-function",
                    "An index under a further function finds other rows too, so they are tested",
                    "Trust it",
                    new Edit("IndexProbe", "isSame(one.term(), term) && !standIn", "true")),
            new Mutation(
                    "query-ties",
                    "Rows that tie in an index's term are put in the order of the other terms and of their addresses",
                    "Leave them in the index's order",
                    new Edit("IndexWalk", "ties.sort(inOrder);", "")),
            new Mutation(
                    "query-window",
                    "A sort goes on above the last row that its window kept",
                    "End with the window",
                    new Edit("SortedRows", "ceiling = window.get(kept - 1);", "")),
            new Mutation(
                    "query-group-pages",
                    "A group's rows on earlier pages count towards its limit",
                    "Count from the page's start",
                    new Edit(
                            "QueryPlanner",
                            "narrowing, columns, null, choice)",
                            "narrowing, columns, after, choice)")));

    private QueryMutations() {}
}
