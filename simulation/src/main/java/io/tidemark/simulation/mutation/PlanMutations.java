package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of query plans, and of lookups that workers share. */
final class PlanMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "plan-unsearched-files",
                    "A search that is cut short keeps the files that it has not ruled out",
                    "Keep only those with a match so far",
                    new Edit("MatchFinder", "tally.entries.putIfAbsent(id, 1L)", "tally.entries.get(id)")),
            new Mutation(
                    "plan-greatest-value",
                    "A file's bounds include its greatest value",
                    "End them at that value",
                    new Edit("FileBounds", "return KeyRange.exactly(key).to();", "return key;")),
            new Mutation(
                            "plan-unconfirmed-bounds",
                            "Another writer's bounds rule a file out only once they are confirmed",
                            "Believe them",
                            new Edit("ConfirmedBounds", "if (!isForeign(file) ||", "if (true ||"))
                    .shownBy("ConfirmedBoundsTest"),
            new Mutation(
                    "plan-erased-bounds",
                    "Statistics go once one of their files has expired",
                    "Keep them",
                    new Edit("PlanObjects", "return last < state.files().nextId()", "return last < 0")),
            new Mutation(
                    "plan-later-deletes",
                    "A plan's position deletes are those of its instant",
                    "Give all that the vector has",
                    new Edit("TableReader", ".deadAt(view.instant())", ".deadAt(Long.MAX_VALUE)")),
            new Mutation(
                    "plan-foreign-digests",
                    "A doubt is decided by the key that its own file has there",
                    "Share the digests among files",
                    new Edit(
                            "DoubtedKeys",
                            "new DigestsKey(check.file().source(),",
                            "new DigestsKey(view.filesFrom(0).findFirst().orElseThrow().source(),")),
            new Mutation(
                    "plan-erased-rows",
                    "A copy of rows goes once its instant has expired",
                    "Keep it",
                    new Edit("PlanObjects", "Long.parseLong(rows.group(1)) < state.horizon()", "false")),
            new Mutation(
                    "plan-erased-copies",
                    "A copy of a file goes once that file has expired",
                    "Keep it",
                    new Edit("PlanObjects", ": id < state.files().nextId();", ": id < 0;")),
            new Mutation(
                    "plan-copied-dead-rows",
                    "A copy of a file has only its live rows",
                    "Copy them all",
                    new Edit("FileCopies", "dead::contains", "_ -> false")),
            new Mutation(
                    "spread-failed-task",
                    "The server fetches the rows of a task that has failed",
                    "Take such rows for fetched",
                    new Edit("SpreadFetch", "failed.forEach(rows::remove)", "failed.size()")));

    private PlanMutations() {}
}
