package io.tidemark.engine.cleanup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.index.IndexJobs;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.lookup.MapNames;
import io.tidemark.engine.plan.PlanObjects;
import io.tidemark.engine.receipts.ReceiptArchiver;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.store.OldVersion;
import io.tidemark.store.Reserve;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.PeaksNoted;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Peaks;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Stamp;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.packed.PackedTexts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** First moves the horizon on the timeline, then deletes the objects that nothing names any more. */
public final class Cleanup {
    private static final Logger LOG = LoggerFactory.getLogger(Cleanup.class);
    private static final int FILES_PER_RECORD = 1000;
    private static final int PARALLEL_KEY_SETS = 8;
    private static final int LEAST_LISTS_PER_ROUND = 4;
    /** Looking for a list's files may take a thousand requests, so a round takes a share of the lists. */
    private static final int ROUNDS_PER_LIST = 12;

    private static final Duration LONGEST_WATCH_OF_A_COPY = Duration.ofHours(6);

    private final Term term;
    private final IndexJobs indexes;
    private final BuildScratch builds;
    private final Listings listings;
    private final InstantAges ages;
    private final FilePacking packing;
    private final Consumer<PartKeys> giveTwoCopies;
    private volatile long oldestOpenUpload = Long.MAX_VALUE;

    /** Of the folders that erasure reads, those in which the last round found nothing. */
    private volatile List<String> emptyFolders = List.of();

    /** @param giveTwoCopies returns once a key set no longer depends on its data file, or cannot be saved */
    public Cleanup(Term term, IndexJobs indexes, Consumer<PartKeys> giveTwoCopies) {
        this.giveTwoCopies = giveTwoCopies;
        this.term = term;
        this.indexes = indexes;
        this.listings = new Listings(term);
        this.ages = new InstantAges(term);
        this.packing = new FilePacking(term);
        this.builds = new BuildScratch(term, ages);
    }

    public void start() {
        ages.passOnEarly();
        packing.start();
    }

    /** Objects that neither the state at an instant nor a later one names. */
    public record Doomed(long instant, List<String> locations) {
        public Doomed only(Predicate<String> kept) {
            return new Doomed(instant, PackedTexts.of(locations.stream().filter(kept)));
        }
    }

    /** All of a round but the deleting. */
    public Doomed mark(Retention retention, long furthestHorizon, Effort effort) {
        expire(retention, furthestHorizon, effort);
        indexes.purgeRuns(effort);
        new HeldKeys(term).move(effort);
        endPeaks(effort);
        List<String> scratch = builds.release(effort);
        List<String> incoming = voidAbandoned(retention, effort);
        term.lifetime().attempt("Archiving receipts", () -> new ReceiptArchiver(term).archiveIfDue(effort.patience()));
        term.lifetime().attempt("Storing receipts", () -> new ReceiptArchiver(term).storeRequests(effort.patience()));
        Doomed unnamed = mark(term.confirmedState(), incoming, effort);
        Predicate<String> isScratch = Set.copyOf(scratch)::contains;
        return new Doomed(
                unnamed.instant(),
                PackedTexts.of(
                        Stream.concat(unnamed.locations().stream().filter(isScratch.negate()), scratch.stream())));
    }

    /** The steps of {@link #mark} that erasure cannot do without, for a term that may end before its first round. */
    public Doomed markOverdue() {
        TableState first = term.state();
        if (first.indexes().values().stream().anyMatch(index -> RunUpkeep.isOverdue(term, first, index))) {
            indexes.purgeRuns(Effort.BACKGROUND);
        }
        new HeldKeys(term).move(Effort.BACKGROUND);
        List<String> scratch = builds.release(Effort.BACKGROUND);
        List<String> incoming = voidAbandoned(first.header().retention(), Effort.BACKGROUND);
        TableState state = term.confirmedState();
        return new Doomed(
                state.instant(),
                Stream.concat(incoming.stream().filter(garbageAmong(state, incoming)), scratch.stream())
                        .toList());
    }

    /** They have the digests of keys that may have been deleted since, and only spare a new sequencer some lookups. */
    private void endPeaks(Effort effort) {
        TableState state = term.state();
        long keptMillis = state.header().retention().eraseSeconds() * 1000 / 4;
        if (state.tail().ranks().peaks() instanceof Peaks peaks
                && (effort == Effort.PURGE
                        || peaks.run().timeMillis() + keptMillis
                                <= term.scheduler().nowMillis())) {
            try (Job job = Job.pinned(term, Pin.Kind.CLEAN, effort.patience())) {
                job.await(job.record(new PeaksNoted(job.pin(), null)));
            }
        }
    }

    private Predicate<String> garbageAmong(TableState state, List<String> listed) {
        Set<String> garbage =
                Set.copyOf(Garbage.recalling(term.node(), state, listed).among(listed));
        String incoming = state.paths().incoming();
        return location -> garbage.contains(location)
                || (location.startsWith(incoming) && AbandonedFiles.checksAUsedFile(location, state.ledger()));
    }

    /** Takes expired files out of their pages. The background leaves a few to {@link #eraseLeftovers}. */
    public void repack(Effort effort) {
        if (term.state().files().keepsExpiredPaths()) {
            packing.round(effort != Effort.BACKGROUND);
        }
    }

    /** Erases what no listing shows, and the values that are left of expired files' paths. */
    public void eraseLeftovers(Effort effort) {
        repack(Effort.REQUESTED);
        NodeContext node = term.node();
        TableState state = term.confirmedState();
        List<String> empty = effort == Effort.PURGE ? List.of() : emptyFolders;
        if (!empty.contains(state.paths().maps())) {
            node.store().delete(MapNames.strays(node.store(), state));
        }
        ReleasedFiles released = new ReleasedFiles(node, state.paths());
        if (empty.contains(state.paths().released())
                ? ReleasedFiles.hasPathValues(state)
                : released.mayHaveHadPathValues(state)) {
            node.store().delete(StaleManifests.find(node, state, term::confirmedState));
            released.addMissingWitnesses();
            List<String> lists = new ArrayList<>(released.lists());
            Collections.shuffle(lists, term.scheduler().random());
            lists.stream()
                    .limit(
                            effort == Effort.PURGE
                                    ? lists.size()
                                    : Math.max(LEAST_LISTS_PER_ROUND, lists.size() / ROUNDS_PER_LIST))
                    .forEach(released::veilAbsent);
        }
        new UnfinishedWrites(node, state).discardUseless(effort);
    }

    /** Whether the stamps call an instant or an upload old that no server has watched for long enough. */
    public boolean awaitsAges() {
        TableState state = term.state();
        Retention retention = state.header().retention();
        long now = term.scheduler().nowMillis();
        long stampedOld = state.lastStampedBy(now - retention.instantSeconds() * 1000)
                .map(Stamp::instant)
                .orElse(0L);
        Long snapshot = state.snapshots().floorKey(stampedOld);
        long markedOld = state.ledger()
                .lastMarkBy(now - retention.requestSeconds() * 1000)
                .map(Stamp::instant)
                .orElse(0L);
        return (snapshot != null && snapshot > state.horizon()) || oldestOpenUpload < markedOld;
    }

    /** How long this process has been measuring the table's ages. */
    public Duration watched() {
        return term.node().ages().of(term.state().id()).instants().watched();
    }

    /** What can go with no rewrite of a run. Leaves out the files of Iceberg clients. */
    public Doomed markUnnamed(Effort effort) {
        return mark(term.confirmedState(), List.of(), effort);
    }

    /** Any durable state will do, however old. Leaves out the files of Iceberg clients. */
    public Doomed markAsOf(TableState state) {
        return mark(state, List.of(), Effort.BACKGROUND);
    }

    public void expire(Retention retention, long furthestHorizon, Effort effort) {
        try {
            TableState state = term.state();
            // A background round may have waited since before the retention was changed.
            Retention inForce = effort == Effort.BACKGROUND ? state.header().retention() : retention;
            expire(state, new RetentionInquiry(term, ages).prove(state, inForce, furthestHorizon), effort);
        } finally {
            ages.passOnIfDue();
        }
    }

    private void expire(TableState state, RetentionInquiry.Proof proof, Effort effort) {
        List<Long> dead = state.files().idsRemovedThrough(proof.horizon);
        Map<Long, TidemarkException> needed = dead.isEmpty() ? Map.of() : stillNeededForKeys(state, proof.horizon);
        expire(state, proof, dead.stream().filter(id -> !needed.containsKey(id)).toList(), effort);
        needed.values().stream().findFirst().ifPresent(failure -> {
            if (effort != Effort.BACKGROUND) {
                throw failure;
            }
            LOG.warn("Table {} keeps old files until their keys have a twin. {}", state.name(), failure.getMessage());
        });
    }

    /** A file is the second copy of its unsettled keys, so they get another first. Returns, by file, why that failed. */
    private Map<Long, TidemarkException> stillNeededForKeys(TableState state, long horizon) {
        Map<Long, TidemarkException> failures = new ConcurrentSkipListMap<>();
        term.scheduler().map(state.tail().keysBetween(0, horizon), PARALLEL_KEY_SETS, keys -> {
            if (state.files().addedBy(keys) instanceof DataFile file && file.removedAt() <= horizon) {
                try {
                    giveTwoCopies.accept(keys);
                } catch (TidemarkException e) {
                    // Only expiry can make room in a full store.
                    if (!Reserve.isFull(e)) {
                        failures.put(file.id(), e);
                    }
                }
            }
            return keys;
        });
        return failures;
    }

    private void expire(TableState state, RetentionInquiry.Proof proof, List<Long> dead, Effort effort) {
        long horizon = proof.horizon;
        long voidBefore = proof.voidBefore;
        if (dead.isEmpty()
                && horizon == state.horizon()
                && voidBefore == state.ledger().voidBefore()) {
            return;
        }
        for (List<Long> files : dead.isEmpty() ? List.of(dead) : Groups.ofSize(dead, FILES_PER_RECORD)) {
            List<DataFile> expiring = files.stream()
                    .map(id -> Objects.requireNonNull(state.file(id)))
                    .toList();
            term.lifetime()
                    .attempt("Deleting maps", () -> MapNames.delete(term.node().store(), state, expiring));
            int list = new ReleasedFiles(term.node(), state.paths()).add(state, expiring, term.state());
            listings.expect(state, expiring);
            emptyFolders = List.of();
            term.scheduler()
                    .await(term.sequencer()
                            .submit(
                                    new Cleaned(horizon, voidBefore, files, List.of(), list),
                                    effort.patience(),
                                    () -> requireNoLongerRetention(state, effort)));
        }
    }

    private void requireNoLongerRetention(TableState proved, Effort effort) {
        if (effort == Effort.BACKGROUND
                && term.state().header().retention().instantSeconds()
                        > proved.header().retention().instantSeconds()) {
            throw ErrorCode.REFUSED.error("The table's retention has been raised");
        }
    }

    /** A versioned bucket keeps what cleanup has deleted. That may stay for the table's period of erasure, as a backup. */
    public void eraseOldVersions() {
        TableState state = term.confirmedState();
        long deletedBy =
                term.scheduler().nowMillis() - state.header().retention().eraseSeconds() * 1000;
        new Unerased(term.node(), state)
                .eraseOldVersions(deletedBy).stream()
                        .filter(OldVersion::stuck)
                        .findFirst()
                        .ifPresent(old -> LOG.warn(
                                "Erased rows of table {} stay in {}: {}", state.name(), old.location(), old.why()));
    }

    /** Returns the clients' files that may be garbage. */
    private List<String> voidAbandoned(Retention retention, Effort effort) {
        List<String> incoming =
                listings.of(term.state(), RootListing.NONE, term.state().paths().incoming(), effort);
        List<String> abandoned = AbandonedFiles.among(
                incoming, ages.all().clientFiles(), term.state().ledger(), retention);
        for (List<String> files : Groups.ofSize(abandoned, FILES_PER_RECORD)) {
            term.scheduler().await(term.sequencer().submit(new Cleaned(0, 0, List.of(), files), effort.patience()));
        }
        return incoming;
    }

    /** An upload store that is away must not keep the other stores' garbage. Whoever asked for a round hears of it. */
    private void listUploads(TableState state, RootListing root, Effort effort, Consumer<List<String>> stretches) {
        LongSummaryStatistics open = new LongSummaryStatistics();
        try {
            listings.forEachStretch(state, root, state.paths().uploads(), effort, uploads -> {
                uploads.stream()
                        .flatMap(location -> state.paths().uploadOf(location).stream())
                        .filter(state.ledger()::canStillCommit)
                        .mapToLong(UploadName::basis)
                        .forEach(open);
                stretches.accept(uploads);
            });
        } catch (TidemarkException e) {
            if (effort != Effort.BACKGROUND || e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            LOG.warn("The uploads of table {} wait for a later round of cleanup. {}", state.name(), e.getMessage());
        }
        oldestOpenUpload = open.getMin();
    }

    private Doomed mark(TableState state, List<String> incoming, Effort effort) {
        List<String> doomed = new PackedTexts();
        Consumer<List<String>> judge =
                stretch -> stretch.stream().filter(garbageAmong(state, stretch)).forEach(doomed::add);
        RootListing root = listings.ofRoot(state, effort);
        emptyFolders = Stream.of(state.paths().maps(), state.paths().released())
                .filter(root::showsEmpty)
                .toList();
        listUploads(state, root, effort, judge);
        listings.forEachStretch(state, root, state.paths().work(), effort, judge);
        List<String> plans = listings.of(state, root, state.paths().plans(), effort);
        List<String> iceberg = listings.of(state, root, state.paths().iceberg(), effort);
        if (state.following() != null) {
            listings.forEachStretchBefore(
                    root, state.paths().names(), state.paths().claimOf(state.horizon()), judge);
        }
        List<String> listed =
                Stream.of(plans, iceberg, incoming).flatMap(List::stream).toList();
        Predicate<String> garbage = garbageAmong(state, listed);
        Set<String> oldCopies = oldCopiesOfRows(state, plans);
        Set<String> ofLostHistory = ofLostHistory(state, plans);
        listed.stream()
                .filter(location -> garbage.test(location)
                        || oldCopies.contains(location)
                        || PlanObjects.isCopyOfExpiredRows(term.node(), state, location)
                        || ofLostHistory.contains(location))
                .forEach(doomed::add);
        return new Doomed(state.instant(), doomed);
    }

    /** A plan may be newer than the state that the round began with, but not than one that is confirmed after the listing. */
    private Set<String> ofLostHistory(TableState state, List<String> plans) {
        List<String> ahead = plans.stream()
                .filter(location -> PlanObjects.isAhead(state, location))
                .toList();
        if (ahead.isEmpty()) {
            return Set.of();
        }
        TableState latest = term.confirmedState();
        return ahead.stream()
                .filter(location -> PlanObjects.isAhead(latest, location) || PlanObjects.outdated(latest, location))
                .collect(Collectors.toSet());
    }

    /** A copy's name has the time of its planner's clock, so it must also have been there for as long as a query may run. */
    private Set<String> oldCopiesOfRows(TableState state, List<String> plans) {
        long seconds = Math.min(state.header().retention().instantSeconds(), LONGEST_WATCH_OF_A_COPY.toSeconds());
        return term
                .node()
                .ages()
                .of(state.id())
                .copiesOfRows()
                .olderThan(Duration.ofSeconds(seconds), plans.stream())
                .stream()
                .filter(location ->
                        PlanObjects.tooOld(state, location, term.scheduler().nowMillis()))
                .collect(Collectors.toSet());
    }
}
