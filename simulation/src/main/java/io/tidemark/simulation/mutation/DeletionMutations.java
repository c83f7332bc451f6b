package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of deletion by condition. */
final class DeletionMutations {

    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "deletion-snapshot",
                    "A deletion searches only the files of its first instant",
                    "Search later ones too",
                    new Edit("DeletionJob", "candidates.below(pin().fileIds())", "candidates.below(Long.MAX_VALUE)")),
            new Mutation(
                    "deletion-holds",
                    "No compaction replaces a file that a deletion is searching",
                    "Let it",
                    new Edit("Compacted", "Deletion.holds(state, id)", "false"),
                    new Edit("Compaction", "!Deletion.holds(term.state(), inputs.getFirst().id())", "true")),
            new Mutation(
                            "deletion-carried",
                            "A compaction carries over each deletion that came while it ran",
                            "Don't check",
                            new Edit("Compacted", "VectorRef.deletedAt(input) > known", "false"),
                            new Edit("Compaction", "lastDeletionIn(term.state(), ids) < job.pin()", "true"))
                    .shownBy("DeletionTest#aCompactionThatBeganEarlier*"),
            new Mutation(
                    "deletion-instant",
                    "A deletion takes the instant that its vectors hold",
                    "Take the next one",
                    new Edit("RowsDeleted", "draft.skipTo(stamp);", "")),
            new Mutation(
                    "deletion-redated",
                    "Folding dates a deleted row back to the commit that had replaced it",
                    "Keep a vector that has not grown",
                    new Edit("FoldDeletes", "redated ||", "")),
            new Mutation(
                    "deletion-once",
                    "A repeat joins the deletion that is under way",
                    "Begin another",
                    new Edit("DeletionBegun", "pin.isPresent()", "false"),
                    new Edit("Deletions", "deletion.pinIn(judged).isPresent()", "false")),
            new Mutation(
                    "deletion-failed",
                    "No copy of a deletion that has failed begins it again",
                    "Record no failure",
                    new Edit("Deletions", "new DeletionFailed(pin)", "new io.tidemark.timeline.change.PinEnded(pin)")),
            new Mutation(
                    "deletion-nulls",
                    "A file goes unread only if it has no nulls",
                    "Go by its bounds alone",
                    new Edit("FindMatches", "node.parquet().hasNoNulls(file, column)", "true")));

    private DeletionMutations() {}
}
