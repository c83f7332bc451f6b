package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.part.UploadName;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What has been committed, so that nothing commits twice.
 *
 * @param recent request ids and uploads, remembered from {@code voidBefore} on
 * @param takenIn files taken in place or voided, remembered for good because their age says nothing. Old ones move to the archive.
 * @param voidBefore uploads with an earlier basis can no longer be committed
 * @param marks a few instants with their times, from which cleanup picks the next {@code voidBefore}
 * @param writers none if absent
 * @param archive receipts on the store, of which no method here knows. A commit must ask for them before the lock.
 * @param recentRuns the older part of {@code recent}, on the store too. Each run has all from the end of the one before it.
 */
public record Ledger(
        Receipts recent,
        Receipts takenIn,
        long voidBefore,
        TreePMap<Long, Long> marks,
        Writers writers,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<ReceiptRun> archive,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<ReceiptRun> recentRuns) {
    private static final int MAX_REQUEST_ID_LENGTH = 1024;

    static final Ledger EMPTY = new Ledger(Receipts.EMPTY, Receipts.EMPTY, 0, TreePMap.empty(), Writers.NONE);

    public Ledger {
        writers = Objects.requireNonNullElse(writers, Writers.NONE);
    }

    public Ledger(Receipts recent, Receipts takenIn, long voidBefore, TreePMap<Long, Long> marks, Writers writers) {
        this(recent, takenIn, voidBefore, marks, writers, null, null);
    }

    /** What a commit uses up. */
    public record Claim(String requestId, List<UploadName> uploads, List<String> files) {
        public Claim {
            files = HashedNames.of(files);
        }

        public List<String> recentNames() {
            return Stream.concat(
                            Stream.of("request " + requestId), uploads.stream().map(Ledger::nameOf))
                    .toList();
        }
    }

    public static String nameOf(UploadName upload) {
        return "upload " + upload;
    }

    public static String nameOfRejection(String request) {
        return "rejected " + request;
    }

    public static void checkRequestId(String requestId) {
        if (requestId.isEmpty() || requestId.length() > MAX_REQUEST_ID_LENGTH) {
            throw ErrorCode.INVALID.error("Invalid request_id: give 1 to " + MAX_REQUEST_ID_LENGTH + " characters");
        }
        // The log and messages hold UTF-8, in which two such ids would become one.
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(requestId)) {
            throw ErrorCode.INVALID.error(
                    "Invalid request_id: it has half of a surrogate pair, so it is not Unicode text");
        }
    }

    /** Returns the instant of the request's first commit, or nothing if it may commit now. Throws if it never may. */
    public OptionalLong judge(Claim claim) {
        OptionalLong first = recent.find("request " + claim.requestId(), heldFrom());
        if (first.isPresent()) {
            return first;
        }
        // Doubt comes before refusal: a forgotten request may have committed.
        for (UploadName upload : claim.uploads()) {
            if (upload.basis() < voidBefore) {
                throw tooOld(claim, "part " + upload);
            }
        }
        long[] takenAt = takenIn.findAll(HashedNames.of(claim.files()));
        for (int file = 0; file < takenAt.length; file++) {
            if (takenAt[file] < voidBefore) {
                throw tooOld(claim, "file " + claim.files().get(file));
            }
        }
        for (UploadName upload : claim.uploads()) {
            recent.find(nameOf(upload), heldFrom()).ifPresent(instant -> {
                throw used("Part " + upload, instant);
            });
        }
        for (int file = 0; file < takenAt.length; file++) {
            if (takenAt[file] != Receipts.ABSENT) {
                throw used("File " + claim.files().get(file), takenAt[file]);
            }
        }
        return OptionalLong.empty();
    }

    /** Whether all of the claim's uploads and files were committed at that instant. */
    public boolean tookAt(Claim claim, long instant) {
        OptionalLong then = OptionalLong.of(instant);
        return claim.uploads().stream()
                        .allMatch(upload -> recent.find(nameOf(upload), 0).equals(then))
                && claim.files().stream().allMatch(file -> takenIn.find(file, 0).equals(then));
    }

    public boolean canStillCommit(UploadName upload) {
        return upload.basis() >= voidBefore
                && recent.find(nameOf(upload), heldFrom()).isEmpty();
    }

    public boolean canStillCommit(String file) {
        return takenIn.find(file, 0).isEmpty();
    }

    public Ledger voiding(List<String> files, long instant) {
        Receipts used = takenIn;
        for (String file : files) {
            used = canStillCommit(file) ? used.plus(file, instant, 0) : used;
        }
        return new Ledger(recent, used, voidBefore, marks, writers, archive, recentRuns);
    }

    public Ledger plus(Claim claim, long instant) {
        Receipts names = recent.plusAll(HashedNames.of(claim.recentNames()), instant, heldFrom());
        Receipts files = takenIn.plusAll(HashedNames.of(claim.files()), instant, 0);
        return new Ledger(names, files, voidBefore, marks, writers, archive, recentRuns);
    }

    public Ledger rejecting(String request, long instant) {
        Receipts names = recent.plus(nameOfRejection(request), instant, heldFrom());
        return new Ledger(names, takenIn, voidBefore, marks, writers, archive, recentRuns);
    }

    public boolean rejectedAfter(String request, long instant) {
        return recent.find(nameOfRejection(request), Math.max(voidBefore, instant + 1))
                .isPresent();
    }

    public List<ReceiptRun> runs() {
        return Objects.requireNonNullElse(archive, List.of());
    }

    /** Oldest first. */
    public List<ReceiptRun> runsOfRecent() {
        return Objects.requireNonNullElse(recentRuns, List.of());
    }

    public List<ReceiptRun> everyRun() {
        return Stream.concat(runs().stream(), runsOfRecent().stream()).toList();
    }

    /** The first instant whose recent receipts are held here. Each bucket sheds earlier ones when it is next written. */
    public long heldFrom() {
        return runsOfRecent().isEmpty() ? voidBefore : runsOfRecent().getLast().before();
    }

    public Stream<Receipt> held() {
        long first = heldFrom();
        return recent.all().filter(receipt -> receipt.instant() >= first);
    }

    public Ledger storing(ReceiptRun run) {
        return new Ledger(
                recent,
                takenIn,
                voidBefore,
                marks,
                writers,
                archive,
                Stream.concat(runsOfRecent().stream(), Stream.of(run)).toList());
    }

    /** A ledger for questions about the names that were looked for in the runs. */
    public Ledger recalling(Stream<Receipt> found) {
        return new Ledger(recent.plusAll(found), takenIn, voidBefore, marks, writers, archive, null);
    }

    /** Whether a request that asked the runs as they were at that instant may have missed a receipt. */
    public boolean hasStoredSince(long judgedAt) {
        return !runsOfRecent().isEmpty() && heldFrom() > judgedAt + 1;
    }

    public void requireNoneStoredSince(long judgedAt) {
        if (hasStoredSince(judgedAt)) {
            throw ErrorCode.UNAVAILABLE.error("Cleanup overtook the request. Repeat it.");
        }
    }

    /** For a request that asked the archive as it was at that instant. */
    public void requireNoneArchivedSince(long judgedAt) {
        if (runs().stream().anyMatch(run -> run.before() > judgedAt + 1)) {
            throw ErrorCode.UNAVAILABLE.error("Cleanup overtook the commit. Repeat the request.");
        }
    }

    /** The receipts of files whose instants no longer matter, since their requests are forgotten. */
    public List<ReceiptKey> oldReceipts() {
        return OldReceipts.at(takenIn, taken -> taken < voidBefore);
    }

    public List<ReceiptKey> receiptsAfter(long instant) {
        return OldReceipts.at(takenIn, taken -> taken > instant);
    }

    public Ledger archiving(List<ReceiptKey> moved, List<ReceiptRun> replaced, ReceiptRun run) {
        List<ReceiptRun> runs = Stream.concat(runs().stream().filter(old -> !replaced.contains(old)), Stream.of(run))
                .toList();
        return new Ledger(recent, OldReceipts.without(takenIn, moved), voidBefore, marks, writers, runs, recentRuns);
    }

    public Ledger withLastOf(String writer, Snapshot snapshot) {
        return new Ledger(recent, takenIn, voidBefore, marks, writers.plus(writer, snapshot), archive, recentRuns);
    }

    public Ledger marked(long instant, long timeMillis, long spacingMillis) {
        boolean due = marks.isEmpty() || Math.abs(timeMillis - marks.lastEntry().getValue()) >= spacingMillis;
        return due
                ? new Ledger(recent, takenIn, voidBefore, marks.plus(instant, timeMillis), writers, archive, recentRuns)
                : this;
    }

    public Optional<Stamp> lastMarkBy(long timeMillis) {
        return marks.descendingMap().entrySet().stream()
                .filter(mark -> mark.getValue() <= timeMillis)
                .map(mark -> new Stamp(mark.getKey(), mark.getValue()))
                .findFirst();
    }

    public Ledger voidedBefore(long instant) {
        List<ReceiptRun> kept =
                runsOfRecent().stream().filter(run -> run.before() > instant).toList();
        return instant <= voidBefore
                ? this
                : new Ledger(
                        recent,
                        takenIn,
                        instant,
                        marks.tailMap(instant, false),
                        writers,
                        archive,
                        kept.isEmpty() ? null : kept);
    }

    public static TidemarkException tooOld(Claim claim, String what) {
        // What a deletion claims as a file is its whole condition, encoded.
        String doubt = Deletion.requestIdOf(claim)
                .map(id -> "deletion '" + id + "' committed: its first try")
                .orElseGet(() -> "request '" + claim.requestId() + "' committed: " + what);
        return ErrorCode.EXPIRED.error(
                "Cannot tell whether " + doubt + " is older than the time for which requests are remembered");
    }

    public static TidemarkException used(String what, long instant) {
        return ErrorCode.REFUSED.error(
                what + " was already committed by another request, or voided by cleanup, at instant " + instant);
    }
}
