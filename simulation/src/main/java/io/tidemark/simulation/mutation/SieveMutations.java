package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of a purge that rewrites only some shards of a run. */
final class SieveMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                            "sieve-compare",
                            "An expired file's entries stay only for rows that a retained row repeats",
                            "Take every row for moved",
                            new Edit("ExpiredRows", "sum != 0 &&", "false &&"))
                    .shownBy("ErasureBudgetTest#noValueStays*"),
            new Mutation(
                            "sieve-again",
                            "Each purge compares the entries that earlier ones have left",
                            "Trust the earlier comparison",
                            new Edit(
                                    "ExpiredRows",
                                    "&& RunSieve.suits(",
                                    "&& stored.screenedAt() == null && RunSieve.suits("),
                            new Edit("IndexPurge", "&& isNewSince(before, runs, stored)", ""))
                    .shownBy("ErasureBudgetTest#aRowThatHasMoved*"),
            new Mutation(
                            "sieve-vector",
                            "Entries are left out only by the vector that the file still has",
                            "Go by any vector",
                            new Edit("RunSifted", "&& vector.slice().equals(vectors.get(id))", ""))
                    .shownBy("ErasureBudgetTest#aSiftByAVector*"));

    private SieveMutations() {}
}
