package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules by which erasure takes nothing that can still be read. */
final class ErasureMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "erased-entries",
                    "An entry is erased only once no retained instant has its row",
                    "Erase those of all dead rows",
                    new Edit("EntryErasure", "Math.min(state.horizon(), file.foldedThrough())", "file.foldedThrough()"),
                    new Edit("MergeBegun", "entries.through() <= state.horizon() &&", "")),
            new Mutation(
                    "erased-noted",
                    "An index knows exactly which entries it lacks",
                    "Keep the note when a file is indexed anew",
                    new Edit("Coverage", "erased.minusAll(fileIds)", "erased")));

    private ErasureMutations() {}
}
