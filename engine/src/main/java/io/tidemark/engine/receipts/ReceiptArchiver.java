package io.tidemark.engine.receipts;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.SortedStreams;
import io.tidemark.engine.job.Term;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.ReceiptsArchived;
import io.tidemark.timeline.change.RequestsStored;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Receipt;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the receipts of files that are older than any remembered request from the state to runs on the store, and those of
 * requests once there are many.
 *
 * @param batch how many move at once. Fewer stay.
 */
public record ReceiptArchiver(Term term, int batch) {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiptArchiver.class);
    private static final int BATCH = 1 << 15;
    private static final int MOST_REQUESTS_IN_A_RUN = 1 << 20;
    /** About 1 GB, so that a merge holds up a round of cleanup for no more than a minute or so. */
    private static final long LARGEST_RUN = 1L << 26;

    public ReceiptArchiver(Term term) {
        this(term, BATCH);
    }

    /** @param patience how long its records may wait to share a batch */
    public void archiveIfDue(Duration patience) {
        TableState state = term.state();

        List<ReceiptKey> old = state.ledger().oldReceipts();
        if (old.size() < batch) {
            return;
        }
        String incoming = state.paths().incoming();
        // Cleanup tells a client's committed file from an uncommitted one by its receipt in the state.
        Set<ReceiptKey> stillThere = Stream.concat(
                        term.node().store().list(incoming, Integer.MAX_VALUE).stream()
                                .map(ObjectInfo::location),
                        state.files()
                                .matching(FileQuery.without(FileTrait.OUTSIDE_STORE))
                                .map(file -> file.source().location())
                                .filter(location -> location.startsWith(incoming)))
                .map(ReceiptKey::of)
                .collect(Collectors.toSet());
        List<ReceiptKey> movable =
                old.stream().filter(key -> !stillThere.contains(key)).toList();
        for (List<ReceiptKey> keys : Groups.ofSize(movable, batch)) {
            if (keys.size() == batch) {
                archive(keys, state.ledger().voidBefore(), patience);
            }
        }
    }

    /** Moves the receipts of requests, oldest first, until fewer than a run and a quarter are left. */
    public void storeRequests(Duration patience) {
        int size = Math.clamp(term.settings().receiptsPerRun(), 1, MOST_REQUESTS_IN_A_RUN);
        if (term.state().ledger().recent().size() <= size) {
            return;
        }
        long[] instants = term.state()
                .ledger()
                .held()
                .mapToLong(Receipt::instant)
                .sorted()
                .toArray();
        for (int end = size; end + size / 4 < instants.length; end += size) {
            long before = instants[end - 1] + 1;
            try (Job job = Job.pinned(term, Pin.Kind.CLEAN, patience)) {
                Ledger ledger = job.snapshot().ledger();
                List<Receipt> oldest = ledger.held()
                        .filter(receipt -> receipt.instant() < before)
                        .toList();
                if (!oldest.isEmpty()) {
                    String location = job.output()
                            .names(term.node(), RunOfRequests.EXTENSION)
                            .get();
                    ReceiptRun run = RunOfRequests.write(term.node(), location, oldest, before);
                    job.await(job.record(new RequestsStored(job.pin(), ledger.heldFrom(), run)));
                }
            }
        }
    }

    /** Writes the receipts of a large commit, which its record then names. */
    public ReceiptRun storeAhead(Job job, List<ReceiptKey> keys) {
        try {
            return write(job, keys, List.of(), 0);
        } catch (DamagedObjectException e) {
            throw ErrorCode.UNAVAILABLE.error("The store did not keep a commit's receipts. " + e.getMessage(), e);
        }
    }

    /** Replaces a run by one with the same receipts, which lies in the main store as all new ones do. */
    public void rewrite(ReceiptRun run) {
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, Duration.ZERO)) {
            ReceiptRun copy = write(job, List.of(), List.of(run), run.before());
            job.await(job.record(new ReceiptsArchived(job.pin(), List.of(), List.of(run), copy)));
        }
    }

    private void archive(List<ReceiptKey> keys, long before, Duration patience) {
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, patience)) {
            List<ReceiptRun> replaced = toMergeWith(
                    keys.size(),
                    job.snapshot().ledger().runs().stream()
                            .filter(old -> old.before() <= before)
                            .toList());
            ReceiptRun run;
            try {
                run = write(job, keys, replaced, before);
            } catch (DamagedObjectException e) {
                LOG.warn(
                        "Runs of receipts of table {} stay unmerged. {}",
                        job.snapshot().name(),
                        e.getMessage());
                replaced = withoutDamaged(replaced);
                run = write(job, keys, replaced, before);
            }
            job.await(job.record(new ReceiptsArchived(job.pin(), keys, replaced, run)));
        }
    }

    /** Each run stays over twice as large as the next, so a commit has few to look at. */
    private static List<ReceiptRun> toMergeWith(long count, List<ReceiptRun> runs) {
        List<ReceiptRun> chosen = new ArrayList<>();
        for (ReceiptRun run : runs.stream()
                .sorted(Comparator.comparingLong(ReceiptRun::count))
                .toList()) {
            if (run.count() <= 2 * count && count + run.count() <= LARGEST_RUN) {
                chosen.add(run);
                count += run.count();
            }
        }
        return chosen;
    }

    private List<ReceiptRun> withoutDamaged(List<ReceiptRun> runs) {
        return runs.stream()
                .filter(run -> {
                    try {
                        new RunOfReceipts(term.node(), run).requireWhole();
                        return true;
                    } catch (DamagedObjectException damaged) {
                        return false;
                    }
                })
                .toList();
    }

    private ReceiptRun write(Job job, List<ReceiptKey> keys, List<ReceiptRun> replaced, long before) {
        List<Iterator<ReceiptKey>> inputs = new ArrayList<>();
        inputs.add(keys.stream().sorted(ReceiptKey.ORDER).iterator());
        replaced.forEach(run -> inputs.add(new RunOfReceipts(term.node(), run).keys()));
        RunOfReceipts written = RunOfReceipts.write(
                term.node(),
                job.output().nameInMainStore(term.node(), "receipts"),
                SortedStreams.merged(inputs, ReceiptKey.ORDER),
                replaced.stream().mapToLong(ReceiptRun::before).reduce(before, Math::max));
        // It is about to become the only copy.
        written.requireWhole();
        return written.run();
    }
}
