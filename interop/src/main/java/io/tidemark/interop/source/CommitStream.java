package io.tidemark.interop.source;

import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.client.IndexStatus;
import io.tidemark.client.TableInfo;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** Commits to a source at a steady rate, and times each commit and how long its file stays uncovered. */
public final class CommitStream {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int COMMITS_PER_EXPIRY = 50;

    private record Commit(long snapshotId, long acknowledgedNanos) {}

    private final ParcelSource source;
    private final Scheduler scheduler;
    private final long gapNanos;
    private final boolean deletes;
    private final Samples commits = new Samples();
    private final Samples coverage = new Samples();
    private final List<Commit> made = new CopyOnWriteArrayList<>();

    public CommitStream(ParcelSource source, Scheduler scheduler, double perSecond, boolean deletes) {
        this.source = source;
        this.scheduler = scheduler;
        this.gapNanos = (long) (1e9 / perSecond);
        this.deletes = deletes;
    }

    public Samples commits() {
        return commits;
    }

    public Samples coverage() {
        return coverage;
    }

    public Window run(Duration length) {
        long startNanos = System.nanoTime();
        for (long due = startNanos; System.nanoTime() - startNanos < length.toNanos(); due += gapNanos) {
            Runnable commit = source.prepareCommit(deletes);
            scheduler.sleep(Duration.ofNanos(Math.max(0, due - System.nanoTime())));
            long called = System.nanoTime();
            commit.run();
            commits.add(called);
            made.add(new Commit(source.table().currentSnapshot().snapshotId(), System.nanoTime()));
            if (made.size() % COMMITS_PER_EXPIRY == 0) {
                source.expireSnapshots();
            }
        }
        return Window.since(startNanos);
    }

    /**
     * As {@link #run}, and until every file is covered. Asking for a table's description does not make it catch up. Each
     * commit has one data file and debt is paid oldest first, so the debt says which commits are covered.
     */
    public Window runUntilCovered(Duration length, Supplier<TableInfo> table) {
        int covered = made.size();
        CompletableFuture<Window> running = scheduler.fork(() -> run(length));
        while (!running.isDone() || covered < made.size()) {
            TableInfo info = table.get();
            long followed = Objects.requireNonNull(
                    Objects.requireNonNull(info.follows()).snapshotId());
            long debt = info.indexes().stream()
                    .mapToLong(IndexStatus::debtFiles)
                    .max()
                    .orElse(0);
            long through = made.stream().map(Commit::snapshotId).toList().indexOf(followed) - debt;
            for (; covered <= through; covered++) {
                coverage.add(made.get(covered).acknowledgedNanos);
            }
            scheduler.sleep(POLL);
        }
        return scheduler.await(running);
    }
}
