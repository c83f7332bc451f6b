package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of {@code latest_by} and of updates. */
final class MergeMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "late-rivals",
                    "A commit replays the effects of those that were decided after it looked",
                    "Replay none",
                    new Edit("Verdicts", "rows[key] = rival.rows()[theirs];", "")),
            new Mutation(
                            "late-rival-markers",
                            "It also replays their markers",
                            "Leave those out",
                            new Edit(
                                    "Verdicts",
                                    "markers[key] = Math.max(markers[key], rival.writes().markerOf(theirs));",
                                    ""))
                    .shownBy("MergedWritesTest#aMarkerThatIsNotDurable*"),
            new Mutation(
                    "late-floor",
                    "A rank that leaves memory raises the bound of all that are not there",
                    "Keep the bound",
                    new Edit("RecentRanks", "shard.floor = Math.max(shard.floor, cut);", "")),
            new Mutation(
                    "late-takeover",
                    "A new sequencer knows the greatest rank of the rows that it has not seen",
                    "Record none",
                    new Edit("RankedWrites", "Math.max(old.greatest(), greatest)", "old.greatest()")),
            new Mutation(
                            "peaks-later-rows",
                            "A new sequencer reads the rows that came after the peaks, before it trusts their floor",
                            "Leave them out",
                            new Edit("PeakKeeper", "note(rowsOf(state.schema(), file));", ""))
                    .shownBy("MergedWritesTest#aClockThatIsYearsAhead*"),
            new Mutation(
                            "peaks-themselves",
                            "It also takes in the peaks",
                            "Take only their floor",
                            new Edit("PeakKeeper", "note(StoredMarkers.all(term.node(), peaks.run()));", ""))
                    .shownBy("MergedWritesTest#aClockThatIsYearsAhead*"),
            new Mutation(
                    "late-removal",
                    "After a deletion by condition a remembered rank is only a bound",
                    "Trust it",
                    new Edit("RankHistory", "recent.doubt();", "{}")),
            new Mutation(
                    "late-overtaken",
                    "A commit that ignores a write is judged again after such a deletion",
                    "Let it pass",
                    new Edit("Verdicts", "doubtful = true;", "")),
            new Mutation(
                    "late-supersedes",
                    "An ignored write supersedes no row while it is in the tail",
                    "Let it",
                    new Edit("TailEntry", "part.ignored().has(position)", "position < 0")),
            new Mutation(
                    "late-dead",
                    "An ignored row is dead before it is settled",
                    "Leave that to settling",
                    new Edit("Liveness", "check.ignore(tail.ignored().apply(file));", "")),
            new Mutation(
                    "late-settled",
                    "Settling logs the ignored rows as dead",
                    "Pass them over",
                    new Edit("ShuffleKeys", "stretches.forEach(stretch -> logIgnored(stretch, deletes));", "")),
            new Mutation(
                    "late-displaces",
                    "A lookup takes a key's highest row for its last only if that commit ignored none",
                    "Always take it",
                    new Edit("TableView", "event.ignored() == 0", "true")),
            new Mutation(
                    "markers-merged",
                    "A merge keeps the greatest marker of each key",
                    "Keep the least",
                    new Edit("MarkerRuns", "Comparator.reverseOrder()", "Comparator.<Long>naturalOrder()")),
            new Mutation(
                    "markers-named",
                    "Cleanup spares the stored markers",
                    "Forget them",
                    new Edit("NamedObjects", "markers.run().location() != null", "false")),
            new Mutation(
                    "markers-read-back",
                    "Stored markers are read back before their record",
                    "Trust the store",
                    new Edit("StoredMarkers", ".forEach(written::readBack);", ".size();")),
            new Mutation(
                            "late-repair",
                            "A later row proves a lost delete only if it is not older",
                            "Go by the order of commits",
                            new Edit("FindSuperseded", "ranks.applyAsLong(position) >=", "Long.MAX_VALUE >="))
                    .shownBy("MergedWritesTest#aRepair*"),
            new Mutation(
                            "late-give-up",
                            "Giving up deletes leaves each key one row, and none that a marker keeps out",
                            "Go by the order of commits alone",
                            new Edit("LostDeletes", "atAnyCost && state.schema().ranked()", "false"))
                    .shownBy("MergedWritesTest#givingUp*"),
            new Mutation(
                    "update-rivals",
                    "An update is merged again for the keys that a queued commit has written",
                    "Pass those over",
                    new Edit("UpdatingCommit", "stale.addAll(contested);", "")),
            new Mutation(
                            "update-lock",
                            "The lock checks an update against the commits that came after its last look",
                            "Let it pass",
                            new Edit("UpdatingCommit", "throw new Contested();", ""))
                    .shownBy("MergedWritesTest#anUpdateBehind*"),
            new Mutation(
                            "update-choice",
                            "An update does not choose among the rows of a key",
                            "Take one of them",
                            new Edit("UpdatedKey", "stored.size() < 2", "true"))
                    .shownBy("MergedWritesTest#anUpdateDoesNotChoose*"),
            new Mutation(
                            "update-removal",
                            "An update is merged again after a deletion by condition",
                            "Keep the deleted values",
                            new Edit("UpdatingCommit", ".orElse(0L) > mergedAt", ".orElse(0L) < 0"))
                    .shownBy("MergedWritesTest#anUpdateBringsBack*"),
            new Mutation(
                            "update-waits",
                            "An update waits for a running deletion that matches one of its rows",
                            "Carry the row past it",
                            new Edit("UpdatedKeys", "throw new AwaitsDeletion(pin);", ""))
                    .shownBy("MergedWritesTest#anUpdateComesAfter*"),
            new Mutation(
                            "update-begun",
                            "An update is held to a deletion that began after it read its rows",
                            "Know only the earlier ones",
                            new Edit("DoomedRows", "pin.id() > instant", "false"))
                    .shownBy("MergedWritesTest#anUpdateComesAfter*"),
            new Mutation(
                            "key-index-id",
                            "A commit's lookups keep to the very index that it chose",
                            "Take any index of that name",
                            new Edit("Probe", "throw ErrorCode.NOT_FOUND", "ErrorCode.NOT_FOUND"))
                    .shownBy("MergedWritesTest#aLookupOfAChosen*"));

    private MergeMutations() {}
}
