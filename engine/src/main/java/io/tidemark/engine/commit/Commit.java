package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.CommitCopies;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.health.RetiredStores;
import io.tidemark.timeline.change.CommitRejected;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.log.Completion;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits parts, and then files that are taken in place, atomically.
 *
 * @param upsert never treat the files as a keyed table's first import
 * @param catalog holds the files of a commit of the Iceberg catalog. {@code files} then names those that it holds copies of.
 * @param imports the files stay in place until their owner asks otherwise, as those of a table's first import do
 * @param awaited tells a new try from a copy that was on its way when another was rejected
 */
public record Commit(
        String requestId,
        List<String> parts,
        List<String> files,
        boolean upsert,
        @Nullable CatalogFiles catalog,
        boolean imports,
        CommitCopies.@Nullable Awaited awaited)
        implements Command {
    /** Beside other commits, reading the keys of a large file may take a second. */
    private static final int MOST_LARGE_FILES = 64;

    private static final int MOST_FILES_READ_UNJUDGED = 16;

    /** A commit of many keys may wait its turn behind others, and a repeat would only lengthen that queue. */
    private static final Duration WAIT_FOR_MEMORY = Duration.ofSeconds(60);

    private static final long SIDECAR_BYTES_OF_MANY_KEYS = 256 << 10;

    private static final long MOST_UPSERTED_ROWS = 50_000_000;

    public Commit {
        Ledger.checkRequestId(requestId);
    }

    public Commit(
            String requestId,
            List<String> parts,
            List<String> files,
            boolean upsert,
            @Nullable CatalogFiles catalog,
            boolean imports) {
        this(requestId, parts, files, upsert, catalog, imports, null);
    }

    public Commit(String requestId, List<String> parts, List<String> files, boolean upsert) {
        this(requestId, parts, files, upsert, null, false);
    }

    public Commit(String requestId, List<String> parts, List<String> files, boolean upsert, CatalogFiles catalog) {
        this(requestId, parts, files, upsert, catalog, false);
    }

    public static Commit of(String requestId, CatalogFiles catalog, boolean upsert) {
        return new Commit(requestId, List.of(), List.of(), upsert, catalog, false);
    }

    public Commit with(CommitCopies.Awaited since) {
        return new Commit(requestId, parts, files, upsert, catalog, imports, since);
    }

    /** It was prepared from what that term knew, so no other may record it. */
    public Commit onlyInTermOf(TableState state) {
        return with(new CommitCopies.Awaited(state.leader().epoch(), 0));
    }

    /** Whether a copy that was sent at that instant must not commit, since its client may have heard otherwise since. */
    public boolean isOvertaken(long sentAt, PastRequests past) {
        Ledger held = past.state().ledger();
        Ledger ledger =
                held.hasStoredSince(sentAt) ? past.knowing(List.of(Ledger.nameOfRejection(nameOfCopies()))) : held;
        return ledger.rejectedAfter(nameOfCopies(), sentAt)
                && past.instantOf(requestId).isEmpty();
    }

    /** For a ledger that holds all its receipts. */
    public boolean wasRejectedIn(Ledger ledger) {
        return ledger.rejectedAfter(nameOfCopies(), 0);
    }

    /** The request may yet commit, or may have long ago, so no later copy may be told that it was rejected. */
    public static boolean leavesOutcomeOpen(TidemarkException failure) {
        return failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.EXPIRED;
    }

    /** An empty commit stands in for one of files, so only parts can tell two requests of one id apart. */
    private String nameOfCopies() {
        return (hasOnlyParts() ? parts.hashCode() : "files") + " " + requestId;
    }

    private boolean hasOnlyParts() {
        return !parts.isEmpty() && files.isEmpty() && catalog == null;
    }

    @Override
    public long run(Leadership leader) {
        return run(leader, () -> {});
    }

    /** @param ifRecorded runs if this very call makes the commit, and no earlier one has */
    long run(Leadership leader, Runnable ifRecorded) {
        // A small repeat costs little, and may overtake a copy whose read is slow.
        try (var _ = isLarge()
                ? leader.commitCopies().turns().await(leader.term().scheduler(), requestId, timeout())
                : null) {
            return leader.writes().committing(parts.size(), () -> commit(leader, ifRecorded));
        }
    }

    private long commit(Leadership leader, Runnable ifRecorded) {
        Term term = leader.term();
        Following.refuseWrite(term.state());
        Ledger.Claim idAlone = new Ledger.Claim(requestId, List.of(), List.of());
        // The table may have been dropped under a later sequencer, and another table may have its name.
        OptionalLong first =
                new PastRequests(term.node(), term.state()).judge(idAlone).isPresent()
                        ? confirmedPast(term).judge(idAlone)
                        : OptionalLong.empty();
        if (first.isPresent()) {
            return first.getAsLong();
        }
        Optional<CommitCopies.Copy> admitted = leader.commitCopies().enter(requestId, nameOfCopies(), awaited);
        if (admitted.isEmpty()) {
            return CommitCopies.TURNED_AWAY;
        }
        try (CommitCopies.Copy copy = admitted.get();
                CommitMemory memory = new CommitMemory(
                        term.scheduler(), () -> leader.commitCopies().turns().isWanted(requestId))) {
            return loadAndRecord(leader, idAlone, copy, memory, ifRecorded);
        }
    }

    private long loadAndRecord(
            Leadership leader, Ledger.Claim idAlone, CommitCopies.Copy copy, CommitMemory memory, Runnable ifRecorded) {
        Term term = leader.term();
        term.sequencer().expectChange();
        Ledger.Claim claim = idAlone;
        Schema schema = term.state().schema();
        RetiredStores retired = RetiredStores.of(term.node().store().health());
        Committed committed;
        CommitLoader.Loaded loaded;
        // A copy that has lost the race to another need not read on.
        try (var _ = term.scheduler()
                .bound(() -> term.lifetime().alive()
                        && term.state().ledger().judge(idAlone).isEmpty())) {
            CommitLoader loader = new CommitLoader(leader, this);
            claim = loader.claim();
            CompletableFuture<TableState> judging = beginToRequireNew(term, claim);
            try {
                loaded = loader.load(memory);
            } catch (TidemarkException unusable) {
                // A file may be gone because it was committed long ago.
                term.scheduler().await(judging);
                throw unusable;
            }
            TableState judged = term.scheduler().await(judging);

            // Or else a load that takes longer than receipts stay in the state could never commit.
            if (term.state().ledger().hasStoredSince(judged.instant())) {
                judged = requireNew(term, claim);
            }
            committed = loaded.change()
                    .withFilesJudgedIn(judged)
                    .withSnapshotId(SnapshotIds.draw(term.scheduler().random()));
        } catch (TidemarkException unusable) {
            return reject(term, schema, claim, copy, unusable);
        }
        try {
            Outcome outcome = record(leader, committed, loaded, retired, memory);
            if (outcome.recorded()) {
                ifRecorded.run();
            }
            return outcome.instant();
        } catch (TidemarkException e) {
            // Another copy may find no value in its way.
            if (e.code() == ErrorCode.INVALID || e.code() == ErrorCode.DAMAGED || e.code() == ErrorCode.TOO_LARGE) {
                return reject(term, schema, claim, copy, e);
            }
            if (e.code() != ErrorCode.EXPIRED) {
                throw e;
            }
            // If only what this server uploaded for the commit has been voided, another try uploads it anew.
            return confirmedPast(term)
                    .judge(claim)
                    .orElseThrow(
                            () -> ErrorCode.UNAVAILABLE.error("Cleanup overtook the commit. Repeat the request.", e));
        }
    }

    /** Updates become whole rows, late rows are marked, large commits are staged, and rows that would wipe a value are refused. */
    private Outcome record(
            Leadership leader,
            Committed whole,
            CommitLoader.Loaded loaded,
            RetiredStores retired,
            CommitMemory memory) {
        RankedCommit.Recording guarded = (change, offered, completion) -> new StagedCommit(
                        leader.term(),
                        change,
                        new WipeGuard(leader, offered, loaded.schema(), catalog, completion),
                        retired)
                .record();
        UpdatingCommit.Recording ranked =
                (change, offered, check) -> loaded.schema().ranked()
                        ? new RankedCommit(
                                        leader,
                                        offered,
                                        catalog != null && catalog.terms().id() != 0,
                                        guarded)
                                .record(change, check, memory)
                        : guarded.record(change, offered, Completion.NONE.after(check));
        if (loaded.parts().stream().anyMatch(OfferedPart::updates)) {
            return new UpdatingCommit(leader, loaded.parts(), loaded.schema(), memory).record(whole, ranked);
        }
        leader.reservations()
                .giveWay(() -> UnwrittenKeys.keysOf(loaded.parts())
                        .flatMap(keys -> leader.hashes().hashesOf(keys).stream())
                        .flatMapToLong(Arrays::stream)
                        .toArray());
        return loaded.schema().ranked()
                ? ranked.record(whole, loaded.parts(), _ -> {})
                : guarded.record(whole, loaded.parts(), Completion.NONE);
    }

    /** After a large import that takes a read of the archive, which a few files need not wait for. */
    private static CompletableFuture<TableState> beginToRequireNew(Term term, Ledger.Claim claim) {
        boolean beside = !term.state().ledger().runs().isEmpty()
                && !claim.files().isEmpty()
                && claim.files().size() <= MOST_FILES_READ_UNJUDGED;
        return beside
                ? term.scheduler().fork(() -> requireNew(term, claim))
                : CompletableFuture.completedFuture(requireNew(term, claim));
    }

    /** Returns the state in which nothing of the claim was used up. */
    private static TableState requireNew(Term term, Ledger.Claim claim) {
        TableState judged = term.state();
        if (new TakenFiles(term.node(), judged, term::confirmedState)
                .judge(claim)
                .isPresent()) {
            throw ErrorCode.UNAVAILABLE.error("Another copy of the request has committed. Repeat the request.");
        }
        return judged;
    }

    private static PastRequests confirmedPast(Term term) {
        return new PastRequests(term.node(), term.confirmedState());
    }

    /** Throws, unless another copy has committed. */
    private long reject(
            Term term, Schema schema, Ledger.Claim claim, CommitCopies.Copy copy, TidemarkException unusable) {
        TableState confirmed = term.confirmedState();
        // Another server can show a new column before its sequencer hears that the put has landed.
        if (!confirmed.schema().equals(schema)) {
            throw ErrorCode.UNAVAILABLE.error("The table's columns changed meanwhile. Repeat the request.");
        }
        // The objects may be gone because an earlier try committed them long ago. The ledger knows better.
        OptionalLong first = new PastRequests(term.node(), confirmed).judge(claim);
        if (first.isPresent() || leavesOutcomeOpen(unusable)) {
            return first.orElseThrow(() -> unusable);
        }
        // The record comes first, so that the server of a copy that is turned away finds it.
        if (copy.isAlone()) {
            // Parts whose very tokens are wrong fail in every copy.
            if (!hasOnlyParts() || !claim.uploads().isEmpty()) {
                term.record(new CommitRejected(nameOfCopies()));
            }
            if (copy.leave(true)) {
                return confirmedPast(term).judge(claim).orElseThrow(() -> unusable);
            }
        }
        throw ErrorCode.UNAVAILABLE.error(
                "Another copy of the request may still commit. Repeat the request.", unusable);
    }

    @Override
    public Duration timeout() {
        int allFiles = files.size() + (catalog == null ? 0 : catalog.sources().size());
        return Command.super
                .timeout()
                .plusMillis(200L * (parts.size() + allFiles))
                .plusSeconds(Math.min(allFiles, MOST_LARGE_FILES))
                .plus(hasManyKeys() ? WAIT_FOR_MEMORY : Duration.ZERO);
    }

    /** Its work may outlast a caller's patience. */
    public boolean isLarge() {
        return !files.isEmpty() || catalog != null || hasManyKeys();
    }

    private boolean hasManyKeys() {
        try {
            return parts.stream()
                            .mapToLong(part -> PartToken.parse(part).sidecarSize())
                            .sum()
                    > SIDECAR_BYTES_OF_MANY_KEYS;
        } catch (TidemarkException forTheSequencerToJudge) {
            return false;
        }
    }

    public static void requireFewEnoughToUpsert(List<ParquetSource> files) {
        if (files.stream().mapToLong(ParquetSource::rows).sum() > MOST_UPSERTED_ROWS) {
            throw ErrorCode.TOO_LARGE.error("Cannot upsert more than " + MOST_UPSERTED_ROWS
                    + " rows from files in one commit. Commit them in several.");
        }
    }
}
