package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of following an Iceberg table. */
final class FollowMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "follow-own-look",
                    "A read of the latest waits for a look at the source that began after it",
                    "Join the look that is under way",
                    new Edit(
                            "SharedRuns",
                            "waiting = null; return taken;",
                            "taken.whenComplete((value, failure) -> waiting = null); return taken;")),
            new Mutation(
                    "follow-lag",
                    "A read that accepts a lag counts it from when the last look at the source began",
                    "Count it from when the catching up ended",
                    new Edit(
                            "SourceView",
                            "noteCaughtUp(instant, start);",
                            "noteCaughtUp(instant, Moment.now(scheduler));")),
            new Mutation(
                            "follow-heads",
                            "The latest state is one that the source has shown as its current one",
                            "Take the last one that the log has",
                            new Edit(
                                    "SourceHeads",
                                    "return lastInstantThrough(state, state.instant());",
                                    "return state.instant();"))
                    .shownBy("SourceTransactionsTest"),
            new Mutation(
                            "follow-unmarked-heads",
                            "Below level 7, a read with a lag stays at the head that its server has reached",
                            "Take the log's end",
                            new Edit("SourceView", "SourceHeads.knownThrough(recorded, own)", "recorded"))
                    .shownBy("SourceTransactionsTest#belowLevelSeven*"),
            new Mutation(
                            "follow-one-time",
                            "A time that is noted in the middle of a source's commit does not part its snapshots",
                            "Move the later ones past it",
                            new Edit("SnapshotsFollowed", "&& !SourceHeads.isOnTheWay(draft.snapshots)", ""))
                    .shownBy("SourceTransactionsTest"),
            new Mutation(
                            "follow-debt-head",
                            "A lookup that avoids much debt goes back to a head",
                            "Go back by one snapshot",
                            new Edit(
                                    "HeavyDebt",
                                    "source.headWithin(options.maxLag(), file.addedAt() - 1).orElse(0)",
                                    "state.snapshots().floorKey(file.addedAt() - 1)"))
                    .shownBy("HeavyDebtTest#aLookupWithALagGoesBack*"),
            new Mutation(
                    "resting-mark",
                    "A read does without the sequencer only if the source has the mark that the table rests with",
                    "Take any look for that",
                    new Edit("SourceView", "look.resultNow().equals(after.leader().sourceMark())", "true")),
            new Mutation(
                            "resting-followed-mark",
                            "A table rests with the mark of the look that it has followed",
                            "Take that of a new look",
                            new Edit("Follower", "last.mark()", "look().mark()"))
                    .shownBy("IdleTablesTest#aCommitJustBefore*"),
            new Mutation(
                            "follow-confirmed",
                            "A sequencer that agrees with the source confirms that it still leads",
                            "Answer without that",
                            new Edit("Follower", "term.confirmedState();", ""))
                    .shownBy("CutOffSequencerTest#aDeposedFollower*"),
            new Mutation(
                            "follow-late-record",
                            "Snapshots are recorded only at the instants that their deletes were stamped with",
                            "Record them later if those have passed",
                            new Edit("SnapshotsFollowed", "state.instant() < vectors.firstInstant", "true"),
                            new Edit(
                                    "SnapshotsFollowed",
                                    ": vectors.firstInstant - 1",
                                    ": Math.max(draft.before.instant(), vectors.firstInstant - 1)"))
                    .after(
                            new Edit("Level5", "FIRST_LEAD = 1_000;", "FIRST_LEAD = 1;"),
                            new Edit("RandomRun", "followed = dice.chance(0.15);", "followed = true;"),
                            new Edit("RandomRun", "!needsNewestLevel && dice.chance(0.3)", "false"),
                            new Edit("RandomRun", "!needsNewestLevel && dice.chance(0.2)", "!needsNewestLevel")),
            new Mutation(
                    "follow-standing-deletes",
                    "Deletes that came during a rewrite apply to its output",
                    "Apply only the deletes of the same snapshot",
                    new Edit("EqualityDeletes", "rule.applies(deletes, file.location(), file.provenance())", "false")),
            new Mutation(
                    "follow-counts",
                    "A file's footer says how many rows it has",
                    "Leave out a file that is listed with none",
                    new Edit(
                            "Round",
                            "add(footers.apply(file), file.provenance());",
                            "if (file.rows() > 0) add(footers.apply(file), file.provenance());")),
            new Mutation(
                    "follow-verified-source",
                    "A verification compares a followed table with its source",
                    "Compare only the index with the table",
                    new Edit("follow/Findings", "ofIndex.exact() && same()", "ofIndex.exact()")),
            new Mutation(
                    "follow-mending",
                    "A table that differs from its source is mended",
                    "Only report it",
                    new Edit("SourceChecks", "mend.accept(latest);", "")),
            new Mutation(
                    "follow-wrong-history",
                    "An instant that differs from the source expires",
                    "Go on serving it",
                    new Edit(
                            "SourceChecks", "snapshotsThat(wrong.negate(), state)", "snapshotsThat(_ -> true, state)")),
            new Mutation(
                            "follow-doubted-history",
                            "The snapshots before a mending are not read until each has been compared",
                            "Read them meanwhile",
                            new Edit("TableState", "Following.isInDoubt(this, at)", "false"))
                    .after(new Edit(
                            "SourceChecks",
                            "mend.accept(latest);",
                            "mend.accept(latest); term.scheduler().sleep(Duration.ofSeconds(10));")),
            new Mutation(
                    "follow-own-rows",
                    "Deletes apply only where the source's rule says, so equality deletes spare the rows of their own commit",
                    "Apply them to every file of the task",
                    new Edit(
                            "follow/Deletion",
                            "&& rule.applies(file, target.file().source().location(), target.provenance())",
                            "")),
            new Mutation(
                    "follow-removed-deletes",
                    "A step that takes equality deletes away from a file is not plain",
                    "Ignore it",
                    new Edit("PlainSteps", "!round.freesAFile(deletions, rule) &&", "")),
            new Mutation(
                    "follow-removed-positions",
                    "A step that takes a row's position delete away is not plain",
                    "Log what it adds",
                    new Edit("PlainSteps", "file.getValue().mayRevive()", "false")),
            new Mutation(
                    "follow-vector-rows",
                    "A Delta file's count of dead rows includes those that are only in the log",
                    "Go by its own vector",
                    new Edit(
                            "NamedChanges",
                            "vectorRows.getOrDefault(held.file().id(), held.file().deadRows())",
                            "held.file().deadRows()")),
            new Mutation(
                    "follow-restated-file",
                    "A Delta commit may add a file that the table already has",
                    "Take it in again",
                    new Edit(
                            "NamedChanges",
                            "before.put(name, after.getOrDefault(name, 0L));",
                            "before.put(name, after.getOrDefault(name, 0L)); added.add(file);")),
            new Mutation(
                    "follow-stale-removal",
                    "A Delta commit removes a file only together with the vector that it has",
                    "Go by the name alone",
                    new Edit("NamedChanges", "deadRowsOf(name, held) == before.getOrDefault(name, 0L)", "true")),
            new Mutation(
                    "follow-renewal",
                    "A file in which a row lives again gets a new id",
                    "Keep its id, and replace its vector",
                    new Edit("WorkerDeletes", "renewed.put(id, round.renew(id))", "renewed.put(id, id)")),
            new Mutation(
                    "follow-unindexed-files",
                    "Settling through an index still reads the files that are its debt",
                    "Trust the index alone",
                    new Edit(
                            "SourceRound",
                            "RoundPlan.retained(state, index.coverage().debt())",
                            "Stream.<DataFile>empty()"),
                    new Edit(
                            "SourceRound",
                            "import java.util.List;",
                            "import java.util.List; import java.util.stream.Stream;")),
            new Mutation(
                    "tail-sequence",
                    "A deleted key spares the files whose sequence number is not below its own",
                    "Go by the order of the log",
                    new Edit("DeleteScope", "&& file.sequence() < sequence", "")),
            new Mutation(
                    "tail-partition",
                    "A deleted key counts only in its partition",
                    "Apply it in all",
                    new Edit("DeleteScope", "(partition == null || partition.equals(file.partition()))", "true")),
            new Mutation(
                    "tail-later-files",
                    "A deleted key spares the files that came later, since the source may have dropped it by then",
                    "Go by sequence numbers alone",
                    new Edit("DeleteScope", "&& fileId < toFile", ""),
                    new Edit(
                            "SnapshotsFollowed",
                            "some.standing ? firstNewFile : 0, draft.files.nextId(),",
                            "some.standing ? firstNewFile : 0, Long.MAX_VALUE >> 33,")),
            new Mutation(
                    "tail-key-columns",
                    "Each set of columns that the tail has is read",
                    "Read only the first",
                    new Edit(
                            "FileCheck",
                            "otherKeys = Stream.concat(otherKeys.stream(), Stream.of(reach)).toList();",
                            "")),
            new Mutation(
                    "tail-departed-files",
                    "A removed file keeps its sequence number and partition while the tail may reach it",
                    "Forget them with its removal",
                    new Edit("SourceTail", "keys.isEmpty() ? departed :", "true ? departed :")),
            new Mutation(
                    "tail-step-instants",
                    "A logged position delete has the instant of its own step",
                    "Give all that of the record's first",
                    new Edit("DeleteLogShard", "instants.get((int) stored)", "instants.get(0)")),
            new Mutation(
                    "tail-in-comparisons",
                    "A comparison with the source counts the rows that the tail kills",
                    "Go by the vectors and the log",
                    new Edit("KnownDeletes", "known.tail == null ?", "true ?")),
            new Mutation(
                    "tail-one-doubted-key",
                    "The delete log has doubts on one set of columns at a time",
                    "Log those of any",
                    new Edit(
                            "DeleteLog",
                            "runs.values().stream().allMatch(DeleteLogRun::certain) || isOn(key)",
                            "true")),
            new Mutation(
                            "tail-part-of-a-key",
                            "A lookup of several keys presumes nothing of a doubt from an index on part of the key",
                            "Take its row to have the key",
                            new Edit("Liveness", "keys.size() == 1 ||", "true ||"))
                    .shownBy("FollowedUpsertsTest#aDoubtFromPart*"),
            new Mutation(
                    "tail-erased-entries",
                    "A followed file's entries are erased only as far as it is folded",
                    "Erase up to the horizon",
                    new Edit("EntryErasure", "return allFolded", "return state.following() != null || allFolded")),
            new Mutation(
                    "follow-logged-deletes",
                    "A comparison counts the logged deletes of a file",
                    "Go by its vector alone",
                    new Edit("SearchDeletes", "KnownDeletes.vectors(known,", "KnownDeletes.vectors(null,")),
            new Mutation(
                            "follow-late-fold",
                            "A fold does not replace a vector that the follower has written meanwhile, as it does below level 6",
                            "Replace it",
                            new Edit("VectorsGrown", "file.foldedThrough() > through", "false"),
                            new Edit("VectorsGrown", "&& file.deadRows() > vector.deadRows()", "&& false"))
                    .shownBy("MovedVectorTest"),
            new Mutation(
                    "follow-sought-keys",
                    "A lookup takes a row to have the sought key only if no other sought key has that hash",
                    "Take it so for every key",
                    new Edit("KeyRanges", "keys.size() == 1", "true")),
            new Mutation(
                    "follow-hot-floor",
                    "A hot key is still sought in the files that its last delete spared",
                    "Seek it only in later files",
                    new Edit("IndexSearch", "spared.accumulateAndGet(number, address, Math::min);", "")),
            new Mutation(
                    "follow-hot-debt",
                    "And in those that the index did not cover then",
                    "Seek it only in later files",
                    new Edit("IndexSearch", "Address.of(source.firstUnprobed(), 0)", "Long.MAX_VALUE")),
            new Mutation(
                            "follow-first-deletes",
                            "A table that an earlier release left without its first deletes is not read",
                            "Read it",
                            new Edit("TableState", "Following.lacksDeletes(this)", "false"))
                    .shownBy("FollowedUpsertsTest#anInstantThatAnEarlierRelease*"),
            new Mutation(
                            "follow-new-beginning",
                            "Instants that never got their deletes expire",
                            "Keep them",
                            new Edit(
                                    "SnapshotsFollowed",
                                    "isEmpty() || Following.lacksDeletes(draft.before)",
                                    "isEmpty()"))
                    .shownBy("FollowedUpsertsTest#anInstantThatAnEarlierRelease*"),
            new Mutation(
                    "follow-every-survivor",
                    "A snapshot is passed over only for a fault of its own",
                    "After one that cannot be read, go straight to the newest",
                    new Edit(
                            "Mirror",
                            "place > 0 && lossOf(place, survivors)",
                            "place > 0 && Optional.of(\"s3://lake/none\")")),
            new Mutation(
                    "follow-lost-snapshots",
                    "A snapshot that has expired by itself is not read",
                    "Read it without its expired files",
                    new Edit("TableState", "Following.hasLost(this, at)", "false")),
            new Mutation(
                    "latest-starts-again",
                    "A read that names no instant is never expired",
                    "Pass that error on",
                    new Edit("LatestRead", "options.at() == null && options.after() == null", "false")),
            new Mutation(
                    "follow-lost-file",
                    "A file that the source has expired fails no build",
                    "Take it for damage",
                    new Edit("Follower", "term.lostFiles().explainWith(this::expireIfRemoved);", "")),
            new Mutation(
                    "follow-lost-read",
                    "A read that needs such a file gets `expired`",
                    "Report the damage",
                    new Edit("SourceView", "ask(new FollowCommand.ExplainLostFile(location));", "")));

    private FollowMutations() {}
}
