package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of reading a source's snapshots before they are recorded. */
final class UnrecordedMutations {
    private static final String PASSED = "UnrecordedSnapshotsTest#oneWhoseInstantOtherRecordsPass*";
    private static final String TAKEN_BACK = "UnrecordedSnapshotsTest#oneThatIsTakenBack*";

    private static final String RESTORED = "UnrecordedSnapshotsTest#aCommitAfterTheSourceWasRestored*";
    private static final String STALLED = "UnrecordedSnapshotsTest#oneWhoseReadStalls*";

    private static final String LOST_PAST = "UnrecordedSnapshotsTest#oneWhosePastExpires*";

    static final List<Mutation> ALL = List.of(
            new Mutation(
                            "name-without-past",
                            "A name stands for its snapshot though the source has expired the steps to it",
                            "Let it expire",
                            new Edit("PassedSteps", "new Ordered(named(),", "new Ordered(turn,"))
                    .shownBy(LOST_PAST),
            new Mutation(
                            "name-order",
                            "A snapshot that keeps its name without its steps gets its files in the order of their commits",
                            "Go by their locations alone",
                            new Edit("PassedSteps", "commitOf.getOrDefault(file.location(), 0L)", "0L"))
                    .shownBy(LOST_PAST),
            new Mutation(
                            "name-other-ids",
                            "No read goes on under such a name with the file ids that it had before the record",
                            "Take it for any other former name",
                            new Edit("SnapshotInstants", "|| instant < bearer.renumberedAt()", ""))
                    .shownBy(LOST_PAST),
            new Mutation(
                            "name-file-back",
                            "No read names a snapshot that brings back a file which an unrecorded one has removed",
                            "Name it",
                            new Edit("Overlay", "!bringsAFileBack(recording.change())", "true"))
                    .shownBy("UnrecordedSnapshotsTest#oneThatBringsAFileBack*"),
            new Mutation(
                            "name-kept-free",
                            "No other record takes an instant that a read may have given to a snapshot",
                            "Let records take every instant",
                            new Edit("SnapshotInstants", "from % BLOCK < HALF &&", "false &&"))
                    .shownBy(PASSED),
            new Mutation(
                            "name-beyond-reach",
                            "A snapshot that cannot have its instant passes all that reads may have given out",
                            "Record it at the next free one",
                            new Edit("SnapshotInstants", "free = Math.max(free, endOfReach(last.getKey()));", ""))
                    .after(new Edit("SnapshotInstants", "Math.floorMod(checksum, HALF / 2) * 2", "0"))
                    .shownBy(PASSED),
            new Mutation(
                            "name-former",
                            "An instant that other records have passed still stands for its snapshot",
                            "Let it expire",
                            new Edit("SnapshotInstants", "later.formerNames().contains(instant)", "false"))
                    .shownBy(PASSED),
            new Mutation(
                            "name-read-once",
                            "A read names a snapshot only if that has the stored claim of the name",
                            "Ignore whose it is",
                            new Edit("Overlay", "SUCCESS && claim.resultNow()", "SUCCESS"))
                    .shownBy(RESTORED),
            new Mutation(
                            "name-silence",
                            "A read takes no failed or slow claim for a given one",
                            "Go on without it",
                            new Edit(
                                    "Overlay",
                                    "== Future.State.SUCCESS && claim.resultNow()",
                                    "!= Future.State.SUCCESS || claim.resultNow()"))
                    .shownBy(RESTORED),
            new Mutation(
                            "name-former-claim",
                            "A former name stands only for the snapshot that has its claim",
                            "Let it stand for any that comes to it",
                            new Edit("SourceView", "bearer.checksum() != 0", "false"))
                    .shownBy(RESTORED),
            new Mutation(
                            "name-stored-order",
                            "The claims tell the order of files that the source has forgotten",
                            "Let such a name expire",
                            new Edit("PassedSteps", "ways.apply(named().next())", "Optional.empty()"))
                    .shownBy(LOST_PAST),
            new Mutation(
                            "name-late-claim",
                            "A claim counts only if cleanup cannot have deleted an earlier one",
                            "Trust the put",
                            new Edit("Overlay", "fresh.get().horizon() <= key.name", "true"))
                    .shownBy("UnrecordedSnapshotsTest#aClaimThatLands*"),
            new Mutation(
                            "name-kept-claim",
                            "A claim is kept for as long as its name can be read",
                            "Delete it at once",
                            new Edit(
                                    "SnapshotInstants",
                                    "resolveRows(state, name) < state.horizon() && !mayAwaitItsSnapshot(state, name)",
                                    "true"),
                            new Edit(
                                    "Cleanup",
                                    "state.paths().claimOf(state.horizon())",
                                    "state.paths().claimOf(Long.MAX_VALUE)"))
                    .shownBy("UnrecordedSnapshotsTest#claimsGo*"),
            new Mutation(
                            "name-recorded-once",
                            "The follower records no snapshot under a name that a read has given to another",
                            "Record it there",
                            new Edit("RecordedNames", "given < claims.size()", "false"))
                    .shownBy(RESTORED),
            new Mutation(
                            "name-past-expiry",
                            "The follower takes the steps that reads have named, though the source has expired them",
                            "Go by its present head alone",
                            new Edit("Follower", "earlier.ifPresent(kept -> mirror().keepNames(kept, found));", ""))
                    .shownBy("UnrecordedSnapshotsTest#oneKeepsItsInstantAndPagesIfTheSourceExpires*"),
            new Mutation(
                            "name-by-worker",
                            "A step that a worker takes keeps its name",
                            "Record it beyond all names",
                            new Edit("Recorder", "round.addStep(step.turn(),", "round.addStep(step.turn().anew(),"))
                    .shownBy(STALLED),
            new Mutation(
                            "follow-second-read",
                            "With no worker, a step whose read has stalled is read once more",
                            "Wait for the first",
                            new Edit("Recorder", "if (!repeated)", "if (false)"))
                    .shownBy(STALLED),
            new Mutation(
                            "name-unused",
                            "An instant whose snapshot was not recorded there is expired",
                            "Read the snapshot before it",
                            new Edit("TableState", "if (SnapshotInstants.isUnusedName(this, at))", "if (false)"))
                    .shownBy(TAKEN_BACK),
            new Mutation(
                            "name-recorded",
                            "A snapshot is recorded at the instant that reads have given it",
                            "Let that depend on the records before it",
                            new Edit(
                                    "SnapshotInstants",
                                    "nameAfter(last.getKey(), next, timeMillis)",
                                    "nameAfter(used, next, timeMillis)"))
                    .shownBy(PASSED),
            new Mutation(
                            "unrecorded-removal",
                            "A run is left out of lookups only for removals that the log has",
                            "Remember those of unrecorded snapshots too",
                            new Edit(
                                    "RunLives", "removedAt > recorded ? DataFile.NOT_REMOVED : removedAt", "removedAt"),
                            new Edit("RunLives", "file.removedAt() > state.recordedThrough()", "!file.removed()"))
                    .shownBy(TAKEN_BACK),
            new Mutation(
                            "unrecorded-keys",
                            "The tail that all reads share holds only recorded commits",
                            "Add the keys of unrecorded snapshots to it",
                            new Edit(
                                    "TableViews", "recorded = state.recordedThrough();", "recorded = state.instant();"))
                    .shownBy(PASSED),
            new Mutation(
                            "unrecorded-cut",
                            "A state with unrecorded snapshots uses the shared tail only as far as its own log",
                            "Use all that is before its instant",
                            new Edit(
                                    "TableViews",
                                    "continuedAfter( lastRecorded,",
                                    "continuedAfter(Long.MAX_VALUE >> 8,"),
                            new Edit(
                                    "TailIndex",
                                    "entry != null && entry.order().compareTo(end) <= 0) { return entry;",
                                    "entry != null) { return entry.order().compareTo(end) <= 0 ? entry : null;"))
                    .shownBy("UnrecordedSnapshotsTest#aQueryOfOneThatIsNever*"),
            new Mutation(
                            "unrecorded-lag",
                            "A read that accepts a lag counts it from when the last look began",
                            "Count it from when the snapshots had been read",
                            new Edit(
                                    "SourceView",
                                    "state.snapshots().lastKey(), start);",
                                    "state.snapshots().lastKey(), Moment.now(scheduler));"))
                    .shownBy("UnrecordedSnapshotsTest#aLagCounts*"));

    private UnrecordedMutations() {}
}
