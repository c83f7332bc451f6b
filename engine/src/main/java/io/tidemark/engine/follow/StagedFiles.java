package io.tidemark.engine.follow;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.change.FilesStaged;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FilePage;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a snapshot's new data files in, a page at a time. Workers read the footers, and each page is recorded as it comes, so
 * that a later try reads only the rest.
 */
final class StagedFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StagedFiles.class);
    private static final int PAGES_PER_BATCH = 16;
    private static final int TASKS_PER_SLOT = 2;

    /** @param task null if an earlier try has the page */
    private record Step(
            Supplier<PackedFiles> page, @Nullable CompletableFuture<Result> task) {}

    private final Term term;
    private final Workers workers;
    private final FileRoom room;
    private final Function<List<SourceFile>, InspectFiles> inspection;
    private final Intake.Plan plan;
    private final @Nullable Intake earlier;
    private final TaskGroup group = new TaskGroup(Lane.UPKEEP, true);
    private final List<SourceFile> waiting = new ArrayList<>();
    private final Deque<Step> running = new ArrayDeque<>();
    private final Deque<CompletableFuture<Outcome>> recording = new ArrayDeque<>();
    private int pages;
    private int reusedPages;

    StagedFiles(
            Term term,
            Workers workers,
            FileRoom room,
            Intake.Plan plan,
            @Nullable Intake earlier,
            Function<List<SourceFile>, InspectFiles> inspection) {
        this.term = term;
        this.workers = workers;
        this.room = room;
        this.plan = plan;
        this.earlier = earlier;
        this.inspection = inspection;
    }

    /** A repeated request makes a table of its own, so a new one also looks at those that never got the name. */
    static @Nullable Intake earlierTry(Term term, Supplier<List<TableState>> rivals) {
        TableState state = term.state();
        Following following = Objects.requireNonNull(state.following());
        Intake own = state.files().intakeOf(Intake.FOLLOWER);
        if (own != null || following.position() != null) {
            return own;
        }
        return rivals.get().stream()
                .filter(rival -> rival.following() instanceof Following same
                        && same.source().equals(following.source())
                        && same.uuid().equals(following.uuid()))
                .flatMap(rival -> Stream.ofNullable(rival.files().intakeOf(Intake.FOLLOWER)))
                .max(Comparator.comparingInt(Intake::files))
                .orElse(null);
    }

    void add(SourceFile file) {
        waiting.add(file);
        if (waiting.size() == term.settings().filesPerPage()) {
            startPage();
        }
    }

    /** Returns the files if they were too few for a page. Otherwise all are staged. */
    List<SourceFile> finish() {
        if (pages + running.size() > 0 && !waiting.isEmpty()) {
            startPage();
        }
        while (!running.isEmpty()) {
            recordNext();
        }
        recording.forEach(term.scheduler()::await);
        if (reusedPages > 0) {
            LOG.info(
                    "Table {} had {} of its {} new pages of files from an earlier try",
                    term.state().name(),
                    reusedPages,
                    pages);
        }
        return waiting;
    }

    int pages() {
        return pages;
    }

    private void startPage() {
        List<SourceFile> files = List.copyOf(waiting);
        waiting.clear();
        long free = room.mostFiles();
        if (reusable(pages + running.size(), files) instanceof PackedFiles known) {
            running.add(new Step(() -> known, null));
            reusedPages++;
        } else if (free == 0) {
            TidemarkException refusal = room.refuse("follow a snapshot of about " + plan.files() + " more files");
            term.record(new FilesStaged(Intake.FOLLOWER, plan, 0, null));
            throw refusal;
        } else {
            CompletableFuture<Result> task =
                    term.board().submit(term.state().id(), inspection.apply(files), group, null);
            running.add(new Step(() -> pack(files, task), task));
        }
        long most = Math.min(
                (long) TASKS_PER_SLOT * term.board().slots(),
                free / term.settings().filesPerPage());
        while (running.peek() instanceof Step next
                && (running.size() > most || next.task == null || next.task.isDone())) {
            recordNext();
        }
    }

    private void recordNext() {
        PackedFiles page = running.element().page.get();
        running.remove();
        // A record replaces all later pages, so those are recorded again once there has been one.
        boolean there = recording.isEmpty()
                && term.state().files().stagedBy(Intake.FOLLOWER).get(pages) instanceof FilePage staged
                && staged.files().equals(page);
        if (!there) {
            if (recording.size() == PAGES_PER_BATCH) {
                term.scheduler().await(recording.remove());
            }
            recording.add(term.sequencer().submit(new FilesStaged(Intake.FOLLOWER, plan, pages, page), Duration.ZERO));
        }
        pages++;
    }

    /** With no sequence number, an entry of another snapshot may be another file. */
    private @Nullable PackedFiles reusable(int number, List<SourceFile> files) {
        if (earlier == null
                || !earlier.plan().rules().equals(plan.rules())
                || !(earlier.pages().get(number) instanceof FilePage page)) {
            return null;
        }
        PackedFiles known = page.files();
        List<SourceFile.Key> keys = IntStream.range(0, known.count())
                .mapToObj(place -> new SourceFile.Key(
                        known.location(place), null, Objects.requireNonNull(known.provenance(place))))
                .toList();
        boolean same = keys.equals(files.stream().map(SourceFile::key).toList())
                && (earlier.plan().snapshotId() == plan.snapshotId()
                        || files.stream().allMatch(file -> file.provenance().sequence() != 0));
        return same ? known : null;
    }

    private PackedFiles pack(List<SourceFile> files, CompletableFuture<Result> task) {
        List<ParquetSource> footers =
                workers.await(task).get(InspectFiles.Inspected.class).list();
        return PackedFiles.of(
                IntStream.range(0, files.size())
                        .mapToObj(id -> new DataFile(id, footers.get(id), 0, 0, DataFile.NOT_REMOVED, 0, null))
                        .toList(),
                id -> files.get((int) id).provenance());
    }

    @Override
    public void close() {
        running.stream().flatMap(step -> Stream.ofNullable(step.task)).forEach(task -> task.cancel(false));
    }
}
