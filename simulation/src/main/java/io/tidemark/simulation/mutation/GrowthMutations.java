package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of the jobs whose work must not grow with the whole table. */
final class GrowthMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "count-dead",
                    "A dead row is no duplicate",
                    "Count every row that has another's key",
                    new Edit("DuplicateKeys", "!key.equals(KeyDigest.NONE) &&", "")),
            new Mutation(
                    "count-pages",
                    "A key's rows are counted across the pages of suspects",
                    "Forget each page",
                    new Edit("DuplicateKeys", "counted.stripe().seen.addAll(ofPage);", "")),
            new Mutation(
                    "count-compacted",
                    "A compacted file counts as upserted only if all its inputs did",
                    "Let any output count",
                    new Edit("Compacted", "input != null && input.upserted()", "true")));

    private GrowthMutations() {}
}
