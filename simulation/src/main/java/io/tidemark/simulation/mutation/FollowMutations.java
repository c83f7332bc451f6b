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
                    new Edit("SourceView", "caughtUp = start;", "caughtUp = Moment.now(scheduler);")),
            new Mutation(
                    "resting-mark",
                    "A read does without the sequencer only if the source has the mark that the table rests with",
                    "Take any look for that",
                    new Edit("SourceView", "look.resultNow().equals(after.leader().sourceMark())", "true")),
            new Mutation(
                            "resting-followed-mark",
                            "A table rests with the mark of the look that it has followed",
                            "Take that of a new look",
                            new Edit("Follower", "last.head.mark()", "look().mark()"))
                    .after(
                            new Edit(
                                    "RandomRun",
                                    "followed = dice.chance(0.15);",
                                    "followed = settings.openTables() == 1;"),
                            new Edit(
                                    "Follower",
                                    "stopped = true;",
                                    "stopped = true; term.scheduler().sleep(Duration.ofSeconds(4));"),
                            new Edit("SourceReads", "ROUNDS_OF_REST = 3", "ROUNDS_OF_REST = 10")),
            new Mutation(
                    "follow-confirmed",
                    "A sequencer that agrees with the source confirms that it still leads",
                    "Answer without that",
                    new Edit("Follower", "term.confirmedState();", "")),
            new Mutation(
                            "follow-late-record",
                            "Snapshots are recorded only at the instants that their deletes were stamped with",
                            "Record them later if those have passed",
                            new Edit("SnapshotsFollowed", "state.instant() < vectors.firstInstant", "true"),
                            new Edit(
                                    "SnapshotsFollowed",
                                    ": vectors.firstInstant - 1",
                                    ": Math.max(draft.before.instant(), vectors.firstInstant - 1)"))
                    .after(new Edit("Mirror", "FIRST_LEAD = 1_000;", "FIRST_LEAD = 1;")),
            new Mutation(
                    "follow-standing-deletes",
                    "Deletes that came during a rewrite apply to its output",
                    "Apply only the deletes of the same snapshot",
                    new Edit(
                            "follow/Deletion",
                            "case STANDING -> target.firstStep() == step;",
                            "case STANDING -> false;")),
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
                    "A removed delete file makes the follower compare the whole snapshot",
                    "Ignore it",
                    new Edit("FindDeletes", "found.get(i).mayRevive()", "false")),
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
                    new Edit("Mirror", "renewed.put(id, round.renew(id))", "renewed.put(id, id)")),
            new Mutation(
                    "follow-unindexed-files",
                    "Equality deletes that go through an index still scan the files of their own round",
                    "Trust the index alone",
                    new Edit(
                            "DeleteSearch",
                            "? round.addedIds().stream()",
                            "? round.addedIds().stream().filter(id -> deletion.role() != Deletion.Role.ADDED)")),
            new Mutation(
                    "follow-doubts",
                    "A row that only shares its hash with a deleted key lives",
                    "Log every hit as certain",
                    new Edit("DoubtedDeletes", "deletion.step(), key)", "deletion.step(), KeyDigest.NONE)")),
            new Mutation(
                    "follow-logged-deletes",
                    "A follower's new vector has the logged deletes of its file",
                    "Start from the old vector alone",
                    new Edit("FindDeletes", "KnownDeletes.vectors( logged,", "KnownDeletes.vectors(null,")),
            new Mutation(
                    "follow-late-fold",
                    "A fold does not replace a vector that the follower has written meanwhile",
                    "Replace it",
                    new Edit("VectorsGrown", "file.foldedThrough() > through", "false")),
            new Mutation(
                    "follow-sought-keys",
                    "A lookup takes a row to have the sought key only if no other sought key has that hash",
                    "Take it so for every key",
                    new Edit("KeyRanges", "keys.size() == 1", "true")),
            new Mutation(
                    "follow-hot-keys",
                    "A hot key's last delete spares the log only the files to which it applied",
                    "Spare it all older files",
                    new Edit(
                            "DoubtedDeletes",
                            "&& rule.applies(earlier.deletes, target.file().source().location(), target.provenance())",
                            "")),
            new Mutation(
                    "follow-hot-floor",
                    "A hot key is still sought in the files that its last delete spared",
                    "Seek it only in later files",
                    new Edit("DoubtedDeletes", "firstSpared.getOrDefault(keys.key(row), fileIds)", "fileIds")),
            new Mutation(
                    "follow-first-deletes",
                    "A table is not read before it has its first snapshot's deletes",
                    "Read it",
                    new Edit("TableState", "Following.lacksDeletes(this)", "false")),
            new Mutation(
                            "follow-new-beginning",
                            "Instants that never got their deletes expire",
                            "Keep them",
                            new Edit(
                                    "SnapshotsFollowed",
                                    "isEmpty() || Following.lacksDeletes(draft.before)",
                                    "isEmpty()"))
                    .after(new Edit("Follower", "&& isMissed(location)", "")),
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
