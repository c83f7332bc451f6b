package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.merge.ReadMarkers;
import io.tidemark.engine.receipts.ReadReceipts;
import io.tidemark.engine.receipts.RunOfReceipts;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.MarkersMerged;
import io.tidemark.timeline.change.ReceiptsArchived;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.MarkerRun;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** What new commits are judged by: the receipts of files and requests, and the markers of deletes. It finds and gives up lost runs. */
public record CommitMemory(Term term) {
    private static final MarkerRun NO_MARKERS = new MarkerRun(0, Long.MIN_VALUE, 0, List.of(), null);

    /** By location. */
    static Map<String, StorageTask<Boolean>> readsOf(TableState state) {
        Map<String, StorageTask<Boolean>> reads = new TreeMap<>();
        state.ledger().everyRun().forEach(run -> reads.put(run.location(), new ReadReceipts(run)));
        state.tail().ranks().markers().values().stream()
                .filter(run -> run.location() != null)
                .forEach(run -> reads.put(run.location(), new ReadMarkers(run)));
        return reads;
    }

    public void requireNoneLost() {
        requireNoneLost(
                ReadReceipts.class,
                "Each such object tells which files or requests were committed, and new ones are refused without it."
                        + " Restore it, or give it up with `--give-up OBJECT`. A file that compaction has replaced"
                        + " may then be IMPORTED A SECOND TIME, and so may a request of the last day that is repeated with new parts.");
        requireNoneLost(
                ReadMarkers.class,
                "Each such object has the markers of deletes, and commits of older events are refused without it."
                        + " Restore it, or give it up with `--give-up OBJECT`. A late event can then make a deleted row COME BACK,"
                        + " until you repeat those deletes.");
    }

    private void requireNoneLost(Class<?> kind, String advice) {
        TableState state = term.confirmedState();
        List<String> problems = readsOf(state).entrySet().stream()
                .filter(read -> kind.isInstance(read.getValue()))
                .flatMap(read -> term
                        .readFaults()
                        .damageIn(
                                state,
                                read.getKey(),
                                Set.of(read.getKey()),
                                ReadFaults.Patience.OF_UPKEEP,
                                () -> read.getValue().run(term.node()))
                        .filter(_ -> readsOf(term.confirmedState()).containsKey(read.getKey()))
                        .stream())
                .map(DamagedObjectException::getMessage)
                .toList();
        if (!problems.isEmpty()) {
            throw UnreadableFiles.report(problems, advice);
        }
    }

    void giveUp(LossInquiry.Proof proof) {
        term.state().ledger().runs().stream()
                .filter(run -> proof.covers(run.location()))
                .forEach(this::replace);
        // As if their time were up, so that the uploads which they name cannot commit again.
        term.state().ledger().runsOfRecent().stream()
                .filter(run -> proof.covers(run.location()))
                .forEach(run -> voidBefore(run.before()));
        term.state().tail().ranks().markers().forEach((instant, run) -> {
            if (run.location() instanceof String location && proof.covers(location)) {
                forget(instant, run);
            }
        });
    }

    private void voidBefore(long instant) {
        boolean hasMarkers =
                !term.state().tail().ranks().markers().headMap(instant, false).isEmpty();
        term.record(new Cleaned(0, instant, List.of(), List.of(), 0, hasMarkers));
    }

    private void forget(long instant, MarkerRun lost) {
        try (Job job = Job.pinned(term, Pin.Kind.REPAIR, Duration.ZERO)) {
            if (lost.equals(job.snapshot().tail().ranks().markers().get(instant))) {
                job.await(job.record(new MarkersMerged(job.pin(), List.of(instant), NO_MARKERS)));
            }
        }
    }

    /** The new run has every file that is still known to have been committed. */
    private void replace(ReceiptRun lost) {
        try (Job job = Job.pinned(term, Pin.Kind.REPAIR, Duration.ZERO)) {
            TableState state = job.snapshot();
            Stream<String> kept = state.files()
                    .with(FileTrait.OUTSIDE_STORE)
                    .map(file -> file.source().location());
            // No run may be empty, and nothing can be committed under the lost one's name.
            Stream<ReceiptKey> keys = Stream.of(
                            kept, new ReleasedFiles(term.node(), state.paths()).locations(), Stream.of(lost.location()))
                    .flatMap(Function.identity())
                    .map(ReceiptKey::of)
                    .sorted(ReceiptKey.ORDER)
                    .distinct();
            RunOfReceipts written = RunOfReceipts.write(
                    term.node(), job.output().nameInMainStore(term.node(), "receipts"), keys, lost.before());
            written.requireWhole();
            job.await(job.record(new ReceiptsArchived(job.pin(), List.of(), List.of(lost), written.run())));
        }
    }
}
