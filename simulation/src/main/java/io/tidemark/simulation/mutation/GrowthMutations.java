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
                    new Edit("Compacted", "input != null && input.upserted()", "true")),
            new Mutation(
                    "large-merge-retained",
                    "A recorded merge keeps the entries of removed but retained files",
                    "Drop those of every removed file",
                    new Edit(
                            "MergeBegun",
                            "!draft.before.retains(file)",
                            "(!draft.before.retains(file) || draft.before.file(file).removed())")),
            new Mutation(
                    "run-life",
                    "A lookup reads a run until the last of its files has left",
                    "Stop when its last-listed file has",
                    new Edit("RunLives", "if (removedAt >= until) {", "{")),
            new Mutation(
                    "key-duplicates",
                    "A key lookup that has found a live row still searches the files of a first import",
                    "Take them for upserted",
                    new Edit("CandidateFinder", "partitioningBy(DataFile::upserted)", "partitioningBy(file -> true)"),
                    new Edit("CandidateFinder", "lives.mayHaveDuplicates(index, stored, view.instant())", "false")),
            new Mutation(
                    "key-live",
                    "Only a live row ends the search for a key",
                    "Stop at any candidate",
                    new Edit("Lookup", "return !rowsOfKey.isEmpty();", "return found.length > 0;")),
            new Mutation(
                    "repair-removed",
                    "The repair of a shard covers removed but retained files",
                    "Read only the latest files",
                    new Edit("RunRepair", "state.retains(file.id())", "!file.removed()")),
            new Mutation(
                            "repair-ordinals",
                            "Repaired entries keep their ordinals, whatever has expired",
                            "Number each task's rows from its first file on",
                            new Edit(
                                    "GapWriter",
                                    "ordinal = starts[file];",
                                    "starts[file] = file == 0 ? starts[0] : ordinal; ordinal = starts[file];"))
                    .shownBy("RunPatchTest#filesKeepTheirOrdinals*"),
            new Mutation(
                    "merge-dropped",
                    "A resumed merge leaves out the files that its first ranges did",
                    "Leave out all that have expired by now",
                    new Edit(
                            "LargeMerge",
                            "merge.runsIn(coverage)",
                            "merge.runsIn(coverage).stream().map(run -> run.retaining(job.snapshot()::retains)).toList()")),
            new Mutation(
                    "merge-pin",
                    "Cleanup spares the ranges of a recorded merge",
                    "Spare only what jobs and builds wrote",
                    new Edit(
                            "Garbage",
                            "!state.pinned(pin.getAsLong())",
                            "!(state.pins().containsKey(pin.getAsLong()) || state.indexes().containsKey(pin.getAsLong()) && state.pinned(pin.getAsLong()))")),
            new Mutation(
                    "checkpoint-parts",
                    "Trimming spares the parts of the checkpoint that it trims to",
                    "Delete those too",
                    new Edit(
                            "CheckpointStore",
                            "slotOf(location) < checkpointSlot",
                            "slotOf(location) < checkpointSlot + (location.contains(PART) ? 1 : 0)")));

    private GrowthMutations() {}
}
