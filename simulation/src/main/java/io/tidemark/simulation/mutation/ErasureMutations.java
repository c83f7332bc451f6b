package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules by which erasure takes nothing that can still be read, and no delete is undone. */
final class ErasureMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "erased-entries",
                    "An entry is erased only once no retained instant has its row",
                    "Erase those of all dead rows",
                    new Edit("EntryErasure", "Math.min(state.horizon(), file.foldedThrough())", "file.foldedThrough()"),
                    new Edit("MergeBegun", "entries.through() <= state.horizon() &&", "")),
            new Mutation(
                    "twin-written",
                    "A deletion vector is stored twice",
                    "Write no twin",
                    new Edit("VectorPack", "Twins.put(store, location,", "store.put(location,")),
            new Mutation(
                    "twin-of-log",
                    "So is the delete log",
                    "Write no twin",
                    new Edit("DeleteLogFormat", "Twins.put(store, location,", "store.put(location,")),
            new Mutation(
                    "twin-of-keys",
                    "So are the keys of deletes",
                    "Upload them once",
                    new Edit("Placement", "List.of(sidecar, Twins.of(sidecar))", "List.of(sidecar)")),
            new Mutation(
                    "twin-kept",
                    "A twin stays for as long as its object",
                    "Take it for garbage",
                    new Edit("NamedObject", "Stream.of(location(), Twins.of(location()))", "Stream.of(location())")),
            new Mutation(
                    "twin-mended",
                    "A lost copy is written again from the other",
                    "Leave it lost",
                    new Edit("TwinRepair", "sound.size() == 1", "false")),
            new Mutation(
                    "held-digests",
                    "A key that has been erased still kills its rows",
                    "Settle the digest as if it were the key",
                    new Edit("KeySetReader", "if (keys.digested())", "if (false)")),
            new Mutation(
                    "erased-noted",
                    "An index knows exactly which entries it lacks",
                    "Keep the note when a file is indexed anew",
                    new Edit("Coverage", "erased.minusAll(fileIds)", "erased")));

    private ErasureMutations() {}
}
