package io.tidemark.engine.cleanup;

import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Rounds;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.FilesPacked;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.pcollections.TreePMap;

/** Packs a large table's list of files into pages, off the lock. */
public final class FilePacking {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** A commit may share its batch with them, so they add under half a megabyte. */
    private static final int PAGES_PER_BATCH = 4;

    private final Term term;
    private final Rounds rounds;

    /** The fewest files that have been loose since the last round. */
    private final AtomicInteger leftLoose = new AtomicInteger();

    public FilePacking(Term term) {
        this.term = term;
        this.rounds = new Rounds(term, Duration.ZERO);
    }

    void start() {
        term.whenever("Packing the files of table " + term.state().name(), this::isDue, PAUSE, () -> round(false));
    }

    private boolean isDue() {
        TableState state = term.state();
        int loose = state.files().loose().size();
        return !state.header().dropped()
                && loose - leftLoose.accumulateAndGet(loose, Math::min)
                        >= term.settings().filesPerPage();
    }

    /** @param erasing leaves no path of a file that has expired by now */
    public void round(boolean erasing) {
        rounds.run(() -> {
            TableState state = term.state();
            if (!state.header().dropped()) {
                List<PagePlan.Range> ranges =
                        PagePlan.of(state.files(), term.settings().filesPerPage(), erasing);
                Duration patience = erasing || ranges.size() > PAGES_PER_BATCH ? Duration.ZERO : Term.PATIENCE;
                Groups.ofSize(ranges, PAGES_PER_BATCH).forEach(batch -> pack(batch, patience));
                TreePMap<Long, DataFile> loose = state.files().loose();
                leftLoose.set(loose.size()
                        - ranges.stream()
                                .mapToInt(range -> loose.subMap(range.fromId(), range.toId())
                                        .size())
                                .sum());
            }
        });
    }

    private void pack(List<PagePlan.Range> batch, Duration patience) {
        TableState state = term.state();
        List<FilesPacked> pages = batch.stream()
                .filter(range -> state.files().count(range.fromId(), range.toId()) > 0)
                .map(range -> FilesPacked.of(state, range.fromId(), range.toId()))
                .toList();
        pages.stream()
                .map(page -> term.sequencer().submit(page, patience))
                .toList()
                .forEach(term.scheduler()::await);
    }
}
