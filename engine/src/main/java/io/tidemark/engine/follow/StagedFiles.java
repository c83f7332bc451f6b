package io.tidemark.engine.follow;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.FooterReads;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.Locations;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
    private static final int PAGES_PER_BATCH = 32;

    /** Pages that advance together end together, and no read waits behind those of a table's first snapshot. */
    private static final int MOST_PAGES_PER_FIRST_BATCH = 128;

    private static final int TASKS_PER_SLOT = 2;

    /** A task's first footer, its slowest and its pack take some turns whatever its size, so one that reads many at once is larger. */
    private static final int READS_FOR_EACH_PACK = 8;

    private final Term term;
    private final Workers workers;
    private final FileRoom room;
    private final Function<List<SourceFile>, InspectFiles> inspection;
    private final Intake.Plan plan;
    private final @Nullable Intake earlier;
    private final TaskGroup group = new TaskGroup(Lane.UPKEEP, true);
    private final List<SourceFile> waiting = new ArrayList<>();
    private final Deque<CompletableFuture<PackedFiles>> running = new ArrayDeque<>();
    private final Set<CompletableFuture<Result>> submitted = new LinkedHashSet<>();
    private boolean closed;
    private final Deque<CompletableFuture<Outcome>> recording = new ArrayDeque<>();
    private int mostRecording = PAGES_PER_BATCH;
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
        term.board().seal(group);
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
            running.add(CompletableFuture.completedFuture(known));
            reusedPages++;
        } else if (free == 0) {
            TidemarkException refusal = room.refuse("follow a snapshot of about " + plan.files() + " more files");
            term.record(new FilesStaged(Intake.FOLLOWER, plan, 0, null));
            throw refusal;
        } else {
            running.add(read(files));
        }
        long most = Math.min(
                (long) TASKS_PER_SLOT * term.board().slots(),
                free / term.settings().filesPerPage());
        while (running.peek() instanceof CompletableFuture<PackedFiles> next
                && (running.size() > most || next.isDone())) {
            recordNext();
        }
    }

    private void recordNext() {
        PackedFiles page = workers.await(running.element());
        running.remove();
        // A record replaces all later pages, so those are recorded again once there has been one.
        boolean there = recording.isEmpty()
                && term.state().files().stagedBy(Intake.FOLLOWER).get(pages) instanceof FilePage staged
                && staged.files().equals(page);
        if (!there) {
            // Those that were still being read have had room in the heap until now.
            mostRecording = Math.max(
                    mostRecording, isFirstSnapshot() ? Math.min(running.size(), MOST_PAGES_PER_FIRST_BATCH) : 0);
            if (recording.size() == mostRecording) {
                term.scheduler().await(recording.remove());
            }
            recording.add(term.sequencer().submit(new FilesStaged(Intake.FOLLOWER, plan, pages, page), Duration.ZERO));
        }
        pages++;
    }

    private boolean isFirstSnapshot() {
        return Objects.requireNonNull(term.state().following()).position() == null;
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

    /**
     * In a bucket, or with more slots than pages, several tasks read a page. Each queues the next when it ends, so that all pages advance together and the
     * reads stay spread over the source's prefixes.
     */
    private CompletableFuture<PackedFiles> read(List<SourceFile> files) {
        long allPages = Math.max(1, Math.ceilDiv(plan.files(), term.settings().filesPerPage()));
        int slots = term.board().slots();
        int level = term.state().header().level();
        int atOnce = (int) Math.ceilDiv(slots, allPages);
        long allPacks = plan.files() / FooterPacks.FILES_PER_PACK;
        int reads = FooterReads.inEachOf(Math.min(slots, allPacks));
        int packs = Math.clamp(allPacks / Math.max(1, slots), 1, Math.max(1, reads / READS_FOR_EACH_PACK));
        InspectFiles whole = inspection.apply(files);
        List<InspectFiles> tasks = (atOnce > 1
                                || Locations.isS3Uri(files.getFirst().location()))
                        && files.size() == Footers.PER_TASK
                        && level >= InspectFiles.LEVEL_OF_SHARES
                ? whole.inShares(
                        packs * FooterPacks.FILES_PER_PACK, level >= InspectFiles.LEVEL_OF_COUNTED_READS ? reads : 0)
                : List.of(whole);
        List<CompletableFuture<Result>> results = new ArrayList<>();
        for (InspectFiles task : tasks) {
            int before = results.size() - Math.max(1, atOnce);
            results.add(before < 0 ? submit(task) : results.get(before).thenCompose(_ -> submit(task)));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> term.scheduler().forAll(() -> term.scheduler().fork(() -> pack(files, results))));
    }

    private CompletableFuture<Result> submit(InspectFiles task) {
        CompletableFuture<Result> result = term.board().submit(term.state().id(), task, group, null);
        boolean late;
        synchronized (submitted) {
            submitted.removeIf(CompletableFuture::isDone);
            submitted.add(result);
            late = closed;
        }
        if (late) {
            result.cancel(false);
        }
        return result;
    }

    private static PackedFiles pack(List<SourceFile> files, List<CompletableFuture<Result>> results) {
        List<ParquetSource> footers = results.stream()
                .flatMap(result -> result.resultNow().get(InspectFiles.Inspected.class).list().stream())
                .toList();
        return PackedFiles.of(
                IntStream.range(0, files.size())
                        .mapToObj(id -> new DataFile(id, footers.get(id), 0, 0, DataFile.NOT_REMOVED, 0, null))
                        .toList(),
                id -> files.get((int) id).provenance());
    }

    @Override
    public void close() {
        List<CompletableFuture<Result>> left;
        synchronized (submitted) {
            closed = true;
            left = List.copyOf(submitted);
        }
        left.forEach(task -> task.cancel(false));
    }
}
