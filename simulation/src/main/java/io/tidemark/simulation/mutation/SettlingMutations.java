package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of settling, of the delete log and of folding. */
final class SettlingMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "settle-snapshot",
                    "A settling round advances only the files in its snapshot",
                    "Advance every file",
                    new Edit("DeleteLog", "file.id() < fileIds ?", "true ?")),
            new Mutation(
                    "settle-removed",
                    "That snapshot includes removed but retained files",
                    "Read the keys of only the latest files",
                    new Edit(
                            "RoundPlan",
                            "index == null ? state.retainedFiles(FileQuery.ANY)",
                            "index == null ? state.filesAt(state.instant())")),
            new Mutation(
                    "probe-removed",
                    "So does the share of the record-key index that it probes",
                    "Leave out the entries of every removed file",
                    new Edit(
                            "IndexShare",
                            "state.tail().log().settledThrough(file) < file.removedAt() - 1",
                            "!file.removed()")),
            new Mutation(
                    "settle-round",
                    "The writes of one round supersede each other",
                    "Look only for older rows",
                    new Edit("SettleRange", "supersedeEachOther(sorted, deletes);", "")),
            new Mutation(
                    "settle-part",
                    "So do those of one part, of which only the last goes on",
                    "Drop the others with no delete",
                    new Edit("ShuffleKeys", "&& part.newRows()", "&& false")),
            new Mutation(
                    "settle-debt",
                    "Settling reads the keys of the record-key index's debt",
                    "Trust the index for those files too",
                    new Edit("RoundPlan", "retained(state, index.coverage().debt())", "Stream.<DataFile>empty()")),
            new Mutation(
                    "settle-late",
                    "A file that compaction added since the last round meets the writes that it missed",
                    "Treat it as the file of a new commit",
                    new Edit(
                            "WriteWindow",
                            "exceptions.isEmpty() ? usual : exceptions.getOrDefault(fileId, usual)",
                            "usual")),
            new Mutation(
                    "settle-behind",
                    "A round does not advance a file that it could not read",
                    "Advance that file too",
                    new Edit("DeleteLog", "behind.getOrDefault(file.id(), through)", "through")),
            new Mutation(
                    "behind-tail",
                    "The tail keeps the keys that such a file needs",
                    "Forget them with the round",
                    new Edit("DeleteLog", "behind.values().stream().reduce(floor, Math::min)", "floor")),
            new Mutation(
                    "sifted-key",
                    "A row whose key was read dies only by that key",
                    "Go by its hash",
                    new Edit("SettleRange", "&& sorted.digest(from).equals(rows.digest(row))", "")),
            new Mutation(
                    "doubt",
                    "A hit of the record-key index is logged in doubt",
                    "Log it as certain",
                    new Edit(
                            "IndexSearch",
                            "found.add(address, instant, writes.digest(from));",
                            "found.add(address, instant, io.tidemark.format.key.KeyDigest.NONE);")),
            new Mutation(
                    "doubt-key",
                    "A lookup reads the key of a row in doubt",
                    "Take such a row for live",
                    new Edit("FileCheck", " || doubts.containsKey(position)", "")),
            new Mutation(
                    "stored-tail",
                    "A read searches the stored keys of a tail that is too long to hold",
                    "Go by the keys in memory",
                    new Edit("TailSearch", "inStore.accept(hits);", "")),
            new Mutation(
                    "untouched-hit",
                    "A count reads the key of a row whose hash the tail has",
                    "Take every row of a probed run for untouched",
                    new Edit("ProbedRun", "Arrays.binarySearch(some, ordinal) < 0", "true")),
            new Mutation(
                    "untouched-run",
                    "A count reads the key of a row whose run it has not probed",
                    "Take such a row for untouched",
                    new Edit("UntouchedRows", "run.ordinalOf(address)) >= 0", "run.ordinalOf(address)) >= -1")),
            new Mutation(
                    "untouched-hot",
                    "A count asks which of its rows have a hash whose entries were too many to list",
                    "Go by those that were listed",
                    new Edit("ProbedRun", "run, frequent(),", "run, new long[0],")),
            new Mutation(
                            "untouched-late",
                            "A count reads the keys of a file that the last round did not settle",
                            "Probe only the newer commits for it too",
                            new Edit("UntouchedRows", "log.settledThrough(file) >= log.through()", "true"))
                    .shownBy("UnreadableObjectTest#aCountDoesNotTake*"),
            new Mutation(
                    "hot-key",
                    "A worker skips a hot key's old rows only for a write that a recorded round has settled",
                    "Skip them after a round that failed too",
                    new Edit("HotKeys", "words[at + LAST_INSTANT] <= settledThrough", "true")),
            new Mutation(
                    "vector-union",
                    "Vectors only grow, by union",
                    "Replace a vector with the new deletes",
                    new Edit(
                            "FileCheck",
                            "return folded.union(found());",
                            "return found().size() > folded.size() ? found() : folded.union(found());")),
            new Mutation(
                    "review-removed",
                    "A review keeps the deletes that retained instants need",
                    "Drop those of every removed file",
                    new Edit(
                            "MergeDeletes",
                            "instant >= limits.before()[file]",
                            "limits.before()[file] != DataFile.NOT_REMOVED")),
            new Mutation(
                    "carry",
                    "Compaction carries its inputs' later deletes over to its output",
                    "Give the output no vector",
                    new Edit("Compaction", "carried == null ?", "true ?")),
            new Mutation(
                            "carry-floor",
                            "Its output commits only while the tail has every later commit",
                            "Let the tail move on meanwhile; don't check",
                            new Edit("Compacted", "settledThrough >= state.tail().log().floor()", "true"))
                    .after(new Edit("DeletesLogged", "held.kind() == Pin.Kind.COMPACT", "false")),
            new Mutation(
                    "log-named",
                    "Cleanup spares the delete log",
                    "Leave it out of what a state names",
                    new Edit("NamedObjects", "log().shards().stream()", "log().shards().stream().limit(0)")));

    private SettlingMutations() {}
}
