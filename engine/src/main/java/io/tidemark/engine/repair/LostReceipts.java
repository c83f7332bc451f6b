package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.receipts.ReadReceipts;
import io.tidemark.engine.receipts.RunOfReceipts;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.ReceiptsArchived;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds runs of receipts that cannot be read, and replaces those that are given up. */
public record LostReceipts(Term term) {
    public void requireNone() {
        TableState state = term.confirmedState();
        List<String> problems = state.ledger().everyRun().stream()
                .flatMap(run -> term
                        .readFaults()
                        .damageIn(
                                state,
                                run.location(),
                                Set.of(run.location()),
                                ReadFaults.Patience.OF_UPKEEP,
                                () -> new ReadReceipts(run).run(term.node()))
                        .filter(_ -> term.confirmedState().ledger().everyRun().contains(run))
                        .stream())
                .map(DamagedObjectException::getMessage)
                .toList();
        if (!problems.isEmpty()) {
            throw UnreadableFiles.report(
                    problems,
                    "Each such object tells which files or requests were committed, and new ones are refused without it."
                            + " Restore it, or give it up with `--give-up OBJECT`. A file that compaction has replaced"
                            + " may then be IMPORTED A SECOND TIME, and so may a request of the last day that is repeated with new parts.");
        }
    }

    void giveUp(LossInquiry.Proof proof) {
        term.state().ledger().runs().stream()
                .filter(run -> proof.covers(run.location()))
                .forEach(this::replace);
        // As if their time were up, so that the uploads which they name cannot commit again.
        term.state().ledger().runsOfRecent().stream()
                .filter(run -> proof.covers(run.location()))
                .forEach(run -> term.record(new Cleaned(0, run.before(), List.of(), List.of())));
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
