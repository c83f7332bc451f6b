package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceManifest;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a table to one of its source's snapshots. One thread at a time uses it. */
final class Mirror {
    private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
    private static final int MOST_STEPS = 64;
    private static final double ENTRIES_PER_TASK = 20_000;
    private static final int FOOTERS_PER_TASK = 4_000;
    private static final int QUICK_FOOTERS = 256;
    private static final long FIRST_LEAD = 1_000;
    private static final long LONGEST_LEAD = 1_000_000;

    private final Term term;
    private final Workers workers;
    private final IndexedDeletes indexedDeletes;
    private final Runnable beforeRecording;
    private final PassingOver passing;

    /** Kept until a round is recorded, so that one that has to start again does not read them all again. */
    private final Map<SourceFile.Key, ParquetSource> footers = new HashMap<>();

    private @Nullable LiveFiles live;

    /** How many instants other jobs may take while one task finds deletes. */
    private long lead = FIRST_LEAD;

    Mirror(Term term, Runnable beforeRecording) {
        this.term = term;
        this.workers = new Workers(term);
        this.indexedDeletes = new IndexedDeletes(term);
        this.beforeRecording = beforeRecording;
        this.passing = new PassingOver(term.node().store(), term.scheduler());
    }

    /** Follows each snapshot up to the current one. Those that cannot be read, or no longer, are passed over. */
    void reach(SourceHead head) {
        int mostSteps = MOST_STEPS;
        for (SourceSnapshot position = position();
                position == null || position.id() != head.current().id();
                position = position()) {
            if (position == null) {
                reconcile(head, head.current());
                return;
            }
            List<SourceSnapshot> pending = Lineage.since(position, head);
            if (pending.isEmpty()) {
                resumeAt(head, Lineage.oldest(head));
                continue;
            }
            List<SourceSnapshot> steps = pending.subList(0, Math.min(mostSteps, pending.size()));
            try {
                if (!advance(head, position, steps)) {
                    mostSteps = Math.ceilDiv(steps.size(), 2);
                    if (steps.size() == 1) {
                        reconcile(head, steps.getFirst());
                    }
                }
            } catch (TidemarkException e) {
                if (!liesInSource(e)) {
                    throw e;
                }
                mostSteps = Math.ceilDiv(steps.size(), 2);
                if (steps.size() == 1) {
                    resumeAt(head, steps.getFirst());
                }
            }
        }
    }

    /** The way here is gone, but this snapshot and later ones may still be asked for. */
    private void resumeAt(SourceHead head, SourceSnapshot snapshot) {
        if (snapshot.id() == head.current().id()) {
            reconcile(head, snapshot);
            return;
        }
        passing.tryFirst(snapshot.id(), () -> reconcile(head, snapshot)).ifPresent(e -> {
            LOG.info(
                    "Table {} goes straight to its source's current snapshot. {}",
                    term.state().name(),
                    e.getMessage());
            reconcile(head, head.current());
        });
    }

    /** Whether trying again at once would meet the same error. */
    static boolean liesInSource(TidemarkException e) {
        return e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.REFUSED;
    }

    private @Nullable SourceSnapshot position() {
        return Objects.requireNonNull(term.state().following()).position();
    }

    /** By what changed. Returns false if that is too much for one task, or may bring a row back. */
    private boolean advance(SourceHead head, SourceSnapshot position, List<SourceSnapshot> steps) {
        List<SourceSnapshot> snapshots =
                Stream.concat(Stream.of(position), steps.stream()).toList();
        List<Difference> differences = workers.run(new CompareSnapshots(head.layout(), snapshots), true)
                .list();
        return !differences.isEmpty() && follow(head, steps, differences, false);
    }

    /** By comparing all of a snapshot's files with the table's. It needs nothing of any earlier snapshot. */
    private void reconcile(SourceHead head, SourceSnapshot snapshot) {
        term.node().metrics().counter(Follower.FULL_COMPARISONS).increment();
        List<SourceManifest> manifests = workers.run(new ListManifests(head.layout(), snapshot.listing()), true)
                .list();
        List<ReadManifests> tasks = Groups.packed(manifests, manifest -> manifest.files() / ENTRIES_PER_TASK).stream()
                .map(group -> new ReadManifests(head.layout(), group))
                .toList();
        List<SourceFile> all = workers.runAll(tasks, tasks.size() == 1).stream()
                .flatMap(entries -> entries.list().stream())
                .sorted(Comparator.comparingLong(file -> file.provenance().sequence()))
                .toList();
        List<LiveFiles.Entry> had = List.copyOf(live().byLocation());
        List<SourceFile> removed = Difference.minus(had, LiveFiles.Entry::key, all, SourceFile::key).stream()
                .map(entry -> new SourceFile(entry.location(), 0, 0, entry.provenance(), Map.of(), null))
                .toList();
        Difference difference =
                new Difference(Difference.minus(all, SourceFile::key, had, LiveFiles.Entry::key), removed, List.of());
        follow(head, List.of(snapshot), List.of(difference), true);
    }

    private boolean follow(
            SourceHead head, List<SourceSnapshot> steps, List<Difference> differences, boolean complete) {
        inspect(head, differences);
        Round round = new Round(term.state(), live());
        for (int i = 0; i < differences.size(); i++) {
            round.addStep(
                    steps.get(i),
                    head.becameCurrentMillis(steps.get(i)),
                    differences.get(i),
                    file -> Objects.requireNonNull(footers.get(file.key())));
        }
        List<DeleteSearch.Share> shares = new DeleteSearch(term, head.layout(), round).divide(complete, indexedDeletes);
        if (shares.isEmpty()) {
            beforeRecording.run();
            record(round, null);
            return true;
        }
        try (Job job = Job.pinned(term, Pin.Kind.FOLLOW, Duration.ZERO)) {
            long firstInstant = Math.ceilDiv(job.pin() + lead * shares.size(), FIRST_LEAD) * FIRST_LEAD;
            List<FindDeletes> tasks = shares.stream()
                    .map(share -> new FindDeletes(
                            head.layout(), share.deletions(), share.targets(), complete, firstInstant, job.output()))
                    .toList();
            Map<Long, VectorRef> vectors = new TreeMap<>();
            for (FindDeletes.Found deletes : workers.runAll(tasks, small(shares))) {
                if (!complete && !deletes.revived().isEmpty()) {
                    return false;
                }
                Map<Long, Long> renewed = new HashMap<>();
                deletes.revived().forEach(id -> renewed.put(id, round.renew(id)));
                deletes.vectors().forEach((id, vector) -> vectors.put(renewed.getOrDefault(id, id), vector));
            }
            beforeRecording.run();
            if (term.state().instant() >= firstInstant) {
                lead = Math.min(LONGEST_LEAD, lead * 10);
            }
            record(round, vectors.isEmpty() ? null : new SnapshotsFollowed.Vectors(job.pin(), firstInstant, vectors));
            return true;
        }
    }

    private boolean small(List<DeleteSearch.Share> shares) {
        DeleteSearch.Share first = shares.getFirst();
        long most = 2 * term.settings().smallRunRows();
        return shares.size() == 1
                && first.targets().stream().mapToLong(DeleteSearch::rowsToRead).sum() <= most
                && first.deletions().stream()
                                .mapToLong(deletion -> deletion.file().rows())
                                .sum()
                        <= most;
    }

    private void inspect(SourceHead head, List<Difference> differences) {
        List<SourceFile> added = differences.stream()
                .flatMap(difference -> difference.added().stream())
                .filter(SourceFile::holdsRows)
                .toList();
        footers.keySet().retainAll(added.stream().map(SourceFile::key).collect(Collectors.toSet()));
        List<SourceFile> unread =
                added.stream().filter(file -> !footers.containsKey(file.key())).toList();
        List<InspectFiles> tasks = Groups.ofSize(unread, FOOTERS_PER_TASK).stream()
                .map(files -> new InspectFiles(head.layout(), head.schema(), files))
                .toList();
        Iterator<SourceFile> files = unread.iterator();
        workers.runAll(tasks, unread.size() <= QUICK_FOOTERS)
                .forEach(inspected -> inspected
                        .list()
                        .forEach(footer -> footers.put(files.next().key(), footer)));
    }

    private void record(Round round, SnapshotsFollowed.@Nullable Vectors vectors) {
        term.record(round.change(vectors));
        live = round.live();
        footers.clear();
    }

    private LiveFiles live() {
        if (live == null) {
            live = LiveFiles.of(term.state());
        }
        return live;
    }
}
