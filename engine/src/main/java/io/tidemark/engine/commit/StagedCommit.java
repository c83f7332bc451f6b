package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.receipts.ReceiptArchiver;
import io.tidemark.store.Locations;
import io.tidemark.store.health.RetiredStores;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.FilesStaged;
import io.tidemark.timeline.change.StagedParts;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Records a commit of many files in small steps, so that it holds no other commit up. */
record StagedCommit(Term term, Committed whole, WipeGuard guard, RetiredStores retired) {
    private static final int PAGES_PER_BATCH = 4;

    /** No writer waits behind those of a table's first commit. */
    private static final int PAGES_PER_FIRST_BATCH = 128;

    private static final int FIRST_PAGES_PACKED_AT_ONCE = 8;

    /** Each later commit of files reads a page of each run of receipts, so fewer go into the state. */
    private static final int MOST_PAGES_OF_RECEIPTS = 4;

    Outcome record() {
        int pageFiles = term.settings().filesPerPage();
        if (whole.parts().size() <= pageFiles
                || whole.parts().stream().anyMatch(part -> !part.entries().isEmpty())) {
            return guard.record(whole, retired);
        }
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, Duration.ZERO)) {
            try {
                return recordUnder(job, pageFiles);
            } catch (TidemarkException e) {
                // A refusal would tell the client that no copy of its request can commit.
                throw e.code() == ErrorCode.REFUSED && !term.state().pinned(job.pin()) ? Term.ended() : e;
            }
        }
    }

    private Outcome recordUnder(Job job, int pageFiles) {
        List<List<DataFile>> pages = Groups.ofSize(
                whole.filesBeforeTheirInstant(term.state(), term.scheduler().nowMillis()), pageFiles);
        List<String> files = whole.claim().files();
        // Cleanup looks only in the state for the receipts of the files that it may delete.
        if (files.size() <= MOST_PAGES_OF_RECEIPTS * pageFiles
                || !files.stream().allMatch(Locations::isUri)) {
            stage(job, pages);
            return guard.record(whole.with(new StagedParts(job.pin(), pages.size(), null, null)), retired);
        }
        CompletableFuture<?> staging = term.scheduler().fork(() -> {
            stage(job, pages);
            return true;
        });
        List<ReceiptKey> keys =
                files.stream().map(ReceiptKey::of).sorted(ReceiptKey.ORDER).toList();
        ReceiptRun receipts = new ReceiptArchiver(term).storeAhead(job, keys);
        term.scheduler().await(staging);
        return guard.record(
                whole.with(new StagedParts(
                        job.pin(),
                        pages.size(),
                        receipts,
                        key -> Collections.binarySearch(keys, key, ReceiptKey.ORDER) >= 0)),
                retired);
    }

    private void stage(Job job, List<List<DataFile>> pages) {
        Intake.Plan plan = new Intake.Plan(0, "", whole.parts().size());
        Deque<CompletableFuture<Outcome>> sent = new ArrayDeque<>();
        boolean first = Committed.neverWritten(term.state());
        int perBatch = first ? PAGES_PER_FIRST_BATCH : PAGES_PER_BATCH;
        List<PackedFiles> packed = term.scheduler()
                .map(pages, first ? FIRST_PAGES_PACKED_AT_ONCE : 1, page -> PackedFiles.of(page, _ -> null));
        for (int number = 0; number < pages.size(); number++) {
            FilesStaged step = new FilesStaged(job.pin(), plan, number, packed.get(number));
            if (sent.size() == perBatch) {
                job.await(sent.remove());
            }
            sent.add(job.record(step));
        }
        sent.forEach(job::await);
    }
}
