package io.tidemark.simulation.mutation;

import java.util.List;
import java.util.stream.Stream;

/** Each rule that exactness rests on, and how to take it out.  */
final class Mutations {
    /** Lets rounds of upkeep overlap, which they never do in the product. */
    private static final Edit OVERLAPPING_ROUNDS =
            new Edit("Rounds", "term.awaitCondition(() -> running.compareAndSet(false, true));", "");

    /** Tries the final check while files from before its cut are still debt, which the product never does. */
    private static final Edit CHECK_BEFORE_PAYING = new Edit(
            "FinalCheck",
            "payer.payAll(job);",
            "long cut = job.pin(); if (passes(new IndexReadied(index.id(), cut))) return; payer.payAll(job);");

    private static final Edit UNCONFIRMED_DAMAGE = new Edit("BuildInquiry", "confirm(file, damage)", "true");

    private static final List<Mutation> TIMELINE = List.of(
            new Mutation(
                    "batch-state",
                    "A request is decided against the earlier records of its batch",
                    "Decide against the last durable state",
                    new Edit("Sequencer", "StateMachine.decide(state,", "StateMachine.decide(head.state(),")),
            new Mutation(
                    "resting-visit",
                    "A table that rests or was dropped is opened again when its entry in the agenda falls due",
                    "Open only the tables that are awake",
                    new Edit("HostedTables", "entry.dueMillis() <= now", "entry.dueMillis() == 0")),
            new Mutation(
                    "old-part",
                    "A retry too old to judge gets `expired`, never a second commit",
                    "Don't check a part's age",
                    new Edit("Ledger", "if (upload.basis() < voidBefore)", "if (false)")),
            new Mutation(
                    "old-file",
                    "A retry too old to judge gets `expired`, never `refused`",
                    "Don't check when a file was first taken in",
                    new Edit("Ledger", "takenAt[file] < voidBefore", "false")),
            new Mutation(
                            "writer-boundary",
                            "The sequencer checks the boundary after each put",
                            "Lose no objects, and make no checks after a gap; reply without that check",
                            new Edit("NumberedWriter", "Optional.of(log.trusts(slot))", "Optional.of(true)"))
                    .after(
                            new Edit("NumberedWriter", "(gap &&", "(false &&"),
                            LossMutations.NO_LOOK_BEHIND_THE_SLOT,
                            new Edit("Ending", "new Losses(cluster, client).tryOne();", "")),
            new Mutation(
                    "overdue-put",
                    "An overdue log put counts only once one of its copies is answered",
                    "Take it for won",
                    new Edit(
                            "RequestRepeater",
                            "first = first.applyToEither(scheduler.fork(request), answer -> answer);",
                            "first = CompletableFuture.completedFuture((Optional<T>) Optional.of(true));")),
            new Mutation(
                    "follower-boundary",
                    "Followers check the boundary before they trust a slot or its absence",
                    "Follow without that check",
                    new Edit("NumberedReader", "if (!log.trusts(reached.slot() + 1))", "if (false)")),
            new Mutation(
                    "single-boundary",
                    "Boundaries are immutable, and the highest counts",
                    "Keep one boundary and overwrite it",
                    new Edit(
                            "NumberedLog",
                            "store.putIfAbsent(boundaryName(raised.generation()),",
                            "store.put(boundaryName(1),"),
                    new Edit("NumberedLog", "boundaryName(known.generation() + 1)", "boundaryName(1)")));

    private static final List<Mutation> TABLES = List.of(
            new Mutation(
                    "last-wins",
                    "Within a commit the last row of a key wins",
                    "Count a file as settled through its own commit",
                    new Edit("Committed", "carriesKeys ? instant - 1 : instant", "instant")),
            new Mutation(
                    "part-order",
                    "That is by part order, and then by position",
                    "Take every file for the first part",
                    new Edit("FileCheck", "file.addedAt(), file.part(),", "file.addedAt(), 0,")),
            new Mutation(
                    "compaction-settled",
                    "Compaction's output is settled only as far as its inputs were",
                    "Count it as settled through its commit",
                    new Edit(
                            "Compacted",
                            "DataFile.NOT_REMOVED, settledThrough,",
                            "DataFile.NOT_REMOVED, draft.instant,")),
            new Mutation(
                            "compaction-inputs",
                            "Compaction commits only if its inputs are still in the table",
                            "Let rounds overlap; don't check",
                            new Edit("Compacted", "input != null && !input.removed()", "input != null"),
                            new Edit("Compaction", "|| file.removed()", ""))
                    .after(OVERLAPPING_ROUNDS));

    private static final List<Mutation> INDEXES = List.of(
            new Mutation(
                    "masking",
                    "A file that is indexed twice is covered once",
                    "Don't mask the file in its second run",
                    new Edit("FilesCovered", "run.retaining(coverage.debt()::contains)", "run"),
                    new Edit(
                            "FilesCovered",
                            ".anyMatch(state.index(index).coverage().debt()::contains)",
                            ".anyMatch(id -> state.index(index).maintained())")),
            new Mutation(
                    "duplicates",
                    "Lookups deduplicate by address",
                    "Keep every candidate",
                    new Edit("AddressWindow", "inTable && address != previous", "inTable")),
            new Mutation(
                    "merge-retained",
                    "A merge drops entries only of files that no retained instant needs",
                    "Drop those of every removed file",
                    new Edit(
                            "RunUpkeep",
                            ".retaining(state::retains)",
                            ".retaining(id -> state.retains(id) && !state.file(id).removed())")),
            new Mutation(
                    "dead-debt",
                    "The record that kills a file removes its debt",
                    "Leave the debt",
                    new Edit("Cleaned", "coverage.minusDebt(expiredFiles)", "coverage")),
            new Mutation(
                    "hash-lookup",
                    "A hash hit is confirmed before its row is returned",
                    "Return every candidate",
                    new Edit("RowFetcher", "if (matching == null ||", "if (true ||")),
            new Mutation(
                    "hash-delete",
                    "A hash hit is confirmed before its row is deleted",
                    "Let any write with the same hash supersede a row",
                    new Edit("TailHit", "confirmed = Arrays.equals(", "confirmed = true || Arrays.equals(")),
            new Mutation(
                    "backfill-retained",
                    "The backfill indexes files that only older instants need",
                    "Sort only the latest files",
                    new Edit(
                            "SegmentBackfill",
                            "retainedFiles(gap.fromId(), gap.toId())",
                            "retainedFiles(gap.fromId(), gap.toId()).filter(f -> !f.removed())")),
            new Mutation(
                    "clip-wanted-ranges",
                    "A backfill that resumes its merge clips the ranges that are left",
                    "Clip the first ranges",
                    new Edit("ClipPieces", "ranges.get(place)", "place")),
            new Mutation(
                    "final-check",
                    "An index becomes ready only with zero debt, or with none up to a cut and little after it",
                    "Ignore the debt",
                    new Edit("IndexReadied", "debt.isEmpty() ||", "true ||")),
            new Mutation(
                            "final-cut",
                            "Every file up to the cut has its run",
                            "Allow any small debt",
                            new Edit("IndexReadied", "debt.since() > cut", "cut != Long.MAX_VALUE"))
                    .after(CHECK_BEFORE_PAYING),
            new Mutation(
                            "final-own-cut",
                            "The cut is the start of the build's own last payment",
                            "Take the start of an earlier job for it",
                            new Edit(
                                    "FinalCheck",
                                    "long cut = job.pin();",
                                    "long cut = job.snapshot().pins().headMap(job.pin(), false).values().stream()"
                                            + ".filter(pin -> pin.kind() == Pin.Kind.INDEX).mapToLong(Pin::id).max().orElse(job.pin());"))
                    .after(CHECK_BEFORE_PAYING),
            new Mutation(
                            "final-files",
                            "Only a bounded number of files may be debt after the cut",
                            "Lower the bound to one file; don't check it",
                            new Edit("IndexReadied", "&& debt.isSmall()", ""))
                    .after(
                            new Edit("Debt", "SMALL_FILES = 1024", "SMALL_FILES = 1"),
                            new Edit("Readiness", "MOST_FILES = 1024", "MOST_FILES = 1")),
            new Mutation(
                            "final-rows",
                            "Their rows are bounded too",
                            "Lower the bound to four rows; count only files",
                            new Edit("Debt", "rows / Math.max(", "0 * Math.max("))
                    .after(
                            new Edit("Debt", "SMALL_ROWS = 1 << 25", "SMALL_ROWS = 4"),
                            new Edit("Readiness", "MOST_ROWS = 1 << 25", "MOST_ROWS = 4")),
            new Mutation(
                    "read-debt",
                    "Lookups read a straggler's files directly until they are covered",
                    "Use only the runs",
                    new Edit(
                            "CandidateFinder",
                            "index.coverage().debt().stream()",
                            "index.coverage().debt().stream().limit(0)")));

    private static final List<Mutation> CLEANUP = List.of(
            new Mutation(
                    "pinned-inputs",
                    "A pin holds what its job reads",
                    "Delete without waiting for earlier jobs",
                    new Edit("Sweep", ".mapToLong(reads::lastInstantOf)", ".mapToLong(_ -> NO_PIN)")),
            new Mutation(
                    "pinned-past",
                    "Beside a long job, cleanup takes only what was written after that job's state",
                    "Take the earlier objects too",
                    new Edit("Sweep", "basisOf(location) > inUse", "basisOf(location) >= 0")),
            new Mutation(
                            "pinned-scratch",
                            "A long read's pin holds what it writes under its last state",
                            "Take that as soon as the read goes no further",
                            new Edit("Sweep", "basisOf(location) > inUse", "basisOf(location) >= inUse"))
                    .shownBy("LongPinTest"),
            new Mutation(
                            "pinned-later-state",
                            "A read's pin holds later states until the read says which is its last",
                            "Hold only the state in which it was taken",
                            new Edit(
                                    "ReadPins",
                                    "getOrDefault(pin.id(), ANY_INSTANT)",
                                    "getOrDefault(pin.id(), pin.id())"))
                    .shownBy("LongPinTest"),
            new Mutation(
                    "pinned-outputs",
                    "A pin holds what its job writes",
                    "Treat uncommitted work as garbage",
                    new Edit("Garbage", "&& !state.pinned(pin.getAsLong())", "")),
            new Mutation(
                            "ended-pin",
                            "Work whose pin has ended cannot commit",
                            "Let a slow job end its pin and leave its tasks running; don't check the pin",
                            new Edit("Compacted", "Checks.pin(state, pin);", ""),
                            new Edit("VectorsGrown", "Checks.pin(state, pin);", ""),
                            new Edit("FilesCovered", "Checks.pin(state, pin);", ""))
                    .after(
                            new Edit("Job", "left.forEach(task -> task.cancel(false));", ""),
                            new Edit(
                                    "Job",
                                    "T await(CompletableFuture<T> future) {",
                                    "T await(CompletableFuture<T> future) { if (snapshot.pins().containsKey(pin) && term.scheduler().random().nextBoolean()"
                                            + " && !term.scheduler().awaitDone(CompletableFuture.anyOf(future, failed), Duration.ofSeconds(2)))"
                                            + " throw ErrorCode.UNAVAILABLE.error(\"Too slow\");")),
            new Mutation(
                    "void-first",
                    "An upload is deleted only after a record has made its commit impossible",
                    "Delete uploads that are older than the horizon",
                    new Edit(
                            "Garbage",
                            "!ledger.canStillCommit(upload)",
                            "!ledger.canStillCommit(upload) || upload.basis() < state.horizon()")));

    private static final List<Mutation> NEIGHBOURS = List.of(
            new Mutation(
                    "cache-columns",
                    "A cache key holds how its file was read",
                    "Key the run of a file in debt by the file and the index's id",
                    new Edit("DebtRuns", "Layout layout, IndexTerms terms, List<Column> carried)", "long index)"),
                    new Edit("DebtRuns", "index.layout(), index.terms(), index.carried());", "index.id());")),
            new Mutation(
                    "cache-file",
                    "A cache key tells a new file from the one that was at its path",
                    "Key that run by the path and the columns",
                    new Edit("DebtRuns", "Key(ParquetSource origin,", "Key(io.tidemark.store.Slice origin,"),
                    new Edit(
                            "DebtRuns",
                            "new Key(file,",
                            "new Key(new io.tidemark.store.Slice(file.location(), 0, 0),")),
            new Mutation(
                    "other-workers",
                    "A task that fails goes to the other workers",
                    "Let the worker that failed it take it again, and no other",
                    new Edit(
                            "Attempts",
                            "int place = placeInLine(seat, nowNanos);",
                            "if (!failures.isEmpty()) return failures.containsKey(seat); int place = 0;")),
            new Mutation(
                            "second-look",
                            "The server looks for itself at what a worker calls missing",
                            "Let builds believe a task's failure, with no stale mounts; take the workers' word",
                            new Edit("MissingFileCheck", "failure == null ||", "failure == null || store != null ||"))
                    .after(UNCONFIRMED_DAMAGE, new Edit("RandomRun", "Oddity.STALE_MOUNT,", "Oddity.BLIND,")),
            new Mutation(
                    "foreign-worker",
                    "A node deals only with those whose new proof it finds in its own store",
                    "Give any caller a pass",
                    new Edit("PeerAuthenticator", "!proof.isEmpty() && proofs.has(proof)", "!proof.isEmpty()")),
            new Mutation(
                    "own-receipts",
                    "A merge takes only the receipts of its own cuts",
                    "Name a receipt by its range alone",
                    new Edit("MergeReceipts", "prefix + merge + ", "prefix + ")),
            new Mutation(
                            "confirmed-damage",
                            "A build fails on a data file only if the sequencer cannot read it either",
                            "Take the workers' word",
                            UNCONFIRMED_DAMAGE)
                    .shownBy("OddWorkersTest#aBuildWaitsForAWorker*"));

    static final List<Mutation> ALL = Stream.of(
                    TIMELINE,
                    LogMutations.ALL,
                    TABLES,
                    SettlingMutations.ALL,
                    DeletionMutations.ALL,
                    INDEXES,
                    CLEANUP,
                    NEIGHBOURS,
                    FollowMutations.ALL,
                    UnrecordedMutations.ALL,
                    PlanMutations.ALL,
                    TermMutations.ALL,
                    QueryMutations.ALL,
                    BackupMutations.ALL,
                    SieveMutations.ALL,
                    WipeMutations.ALL,
                    MergeMutations.ALL,
                    EntryMutations.ALL,
                    LossMutations.ALL,
                    StoreMutations.ALL,
                    ScriptedMutations.ALL,
                    CommitMutations.ALL,
                    CopyMutations.ALL,
                    PanelMutations.ALL,
                    GrowthMutations.ALL,
                    PageMutations.ALL,
                    EvidenceMutations.ALL,
                    ErasureMutations.ALL)
            .flatMap(List::stream)
            .toList();

    private Mutations() {}
}
