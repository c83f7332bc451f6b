package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lets a table's builds read its files once. Each offers the stretches of files that it has yet to sort. When a worker takes one
 * build's task, the others that offer the same stretch ride along. All of it is soft state: each build records its own piece, and
 * one whose ride fails sorts the stretch by itself. See journal/decisions/one-pass-for-several-builds.md.
 */
final class Passes {

    private static final Duration LONGEST_WAIT_FOR_COMPANY = Duration.ofMillis(500);

    /** The files from one id up to another. */
    record Stretch(long fromId, long toId) {}

    private final Term term;
    private final Map<Stretch, List<Offer>> open = new LinkedHashMap<>();
    private final AtomicInteger arriving = new AtomicInteger();
    private final AtomicBoolean dividing = new AtomicBoolean();

    Passes(Term term) {
        this.term = term;
    }

    /** Says that a build is about to make its offers. Run the result, once or more, when it has or never will. */
    Runnable expect() {
        arriving.incrementAndGet();
        AtomicBoolean arrived = new AtomicBoolean();
        return () -> {
            if (arrived.compareAndSet(false, true) && arriving.decrementAndGet() == 0) {
                term.changes().raise();
            }
        };
    }

    /** Waits only for builds that have been asked for, so a lone one loses no time. */
    void awaitExpected() {
        term.awaitCondition(LONGEST_WAIT_FOR_COMPANY, () -> arriving.get() == 0);
    }

    /** Builds divide their files in turn, so that each can take over the stretches of those before it. */
    <T> T inTurn(Supplier<T> divideAndOffer) {
        term.awaitCondition(() -> dividing.compareAndSet(false, true));
        try {
            return divideAndOffer.get();
        } finally {
            dividing.set(false);
            term.changes().raise();
        }
    }

    /** For a build that has not made its offers yet. */
    synchronized boolean hasCompany() {
        return arriving.get() > 1 || !open.isEmpty();
    }

    /** By first id, the ends of the stretches that builds with this limit offer. */
    synchronized NavigableMap<Long, Long> offeredAt(long rowsPerSecond) {
        NavigableMap<Long, Long> ends = new TreeMap<>();
        open.forEach((stretch, offers) -> {
            if (offers.stream().anyMatch(offer -> offer.hasLimit(rowsPerSecond))) {
                ends.putIfAbsent(stretch.fromId, stretch.toId);
            }
        });
        return ends;
    }

    synchronized Offer offer(
            Job job, IndexSpec index, IndexFiles.Purpose purpose, Stretch stretch, List<String> footerPacks) {
        Offer offer = new Offer(job, new IndexFiles.Rider(index, purpose, job.output()), stretch, footerPacks);
        open.computeIfAbsent(stretch, _ -> new ArrayList<>()).add(offer);
        return offer;
    }

    synchronized void withdraw(IndexSpec index) {
        open.values()
                .forEach(offers -> offers.removeIf(offer -> offer.wish.index().id() == index.id()));
        open.values().removeIf(List::isEmpty);
    }

    /** A build that has not paid for the stretch yet rides only at a pace that its own limit allows, and pays afterwards. */
    private synchronized List<Offer> board(Offer driver) {
        List<Offer> offers = open.get(driver.stretch);
        if (offers == null || !offers.remove(driver)) {
            return List.of();
        }
        OptionalLong pace = driver.limit();
        List<Offer> riders = offers.stream()
                .filter(offer ->
                        offer.queued ? offer.limit().isPresent() : pace.stream().anyMatch(offer::hasLimit))
                .toList();
        offers.removeAll(riders);
        open.remove(driver.stretch, List.of());
        return riders;
    }

    /** One build's wish to have one stretch sorted. */
    final class Offer {
        private final Job job;
        private final IndexFiles.Rider wish;
        private final Stretch stretch;
        private final List<String> footerPacks;
        private final CompletableFuture<Void> boarded = new CompletableFuture<>();
        private final CompletableFuture<Optional<Segment.Piece>> ride = new CompletableFuture<>();
        private volatile boolean queued;

        private Offer(Job job, IndexFiles.Rider wish, Stretch stretch, List<String> footerPacks) {
            this.footerPacks = footerPacks;
            this.job = job;
            this.wish = wish;
            this.stretch = stretch;
        }

        /** @param files the stretch's retained files in a state */
        CompletableFuture<Segment.Piece> sort(Function<TableState, List<DataFile>> files, TaskGroup group) {
            queued = true;
            if (boarded.isDone()) {
                return afterRide(files, group);
            }
            return drive(files, group, boarded)
                    .exceptionallyCompose(failure ->
                            boarded.isDone() ? afterRide(files, group) : CompletableFuture.failedFuture(failure));
        }

        private CompletableFuture<Segment.Piece> afterRide(
                Function<TableState, List<DataFile>> files, TaskGroup group) {
            return ride.thenCompose(piece -> piece.map(CompletableFuture::completedFuture)
                    .orElseGet(() -> drive(files, group, new CompletableFuture<>())));
        }

        /** A file that expires meanwhile may be deleted under the task. No instant needs it then, so it is left out. */
        private CompletableFuture<Segment.Piece> drive(
                Function<TableState, List<DataFile>> retained, TaskGroup group, CompletableFuture<?> noLongerNeeded) {
            TableState state = term.state();
            // Thousands of tasks may be waiting, so none keeps its files unpacked.
            Supplier<List<DataFile>> files = () -> retained.apply(state);
            if (files.get().isEmpty()) {
                return CompletableFuture.completedFuture(pieceOf(List.of(), new Shards(List.of())));
            }
            CompletableFuture<List<Offer>> riders = new CompletableFuture<>();
            CompletableFuture<Shards> task =
                    job.runLate(() -> depart(files.get(), riders), Shards.class, group, noLongerNeeded);
            task.handle((written, _) -> Optional.ofNullable(written))
                    .thenAcceptBoth(
                            riders,
                            (written, others) -> others.forEach(rider -> rider.ride.complete(written.flatMap(all ->
                                            all.ofRider(rider.wish.index().id()))
                                    .map(shards -> pieceOf(files.get(), shards)))));
            return task.thenApply(written -> pieceOf(files.get(), written))
                    .exceptionallyCompose(failure -> mayBeOfARider(failure, riders.getNow(List.of()))
                                    || (failure.getCause() instanceof DamagedObjectException
                                            && files.get().stream()
                                                    .anyMatch(file ->
                                                            !term.state().retains(file.id())))
                            ? drive(retained, group, noLongerNeeded)
                            : CompletableFuture.failedFuture(failure));
        }

        /** All the columns of a pass are read together, and may not fit together. */
        private static boolean mayBeOfARider(Throwable failure, List<Offer> riders) {
            return !riders.isEmpty()
                    && failure.getCause() instanceof TidemarkException error
                    && error.code() == ErrorCode.TOO_LARGE;
        }

        private IndexFiles depart(List<DataFile> files, CompletableFuture<List<Offer>> onBoard) {
            // A rider may be why an earlier try went wrong, or else the driver is, and the riders must not wait for it.
            onBoard.getNow(List.of()).forEach(rider -> rider.ride.complete(Optional.empty()));
            List<Offer> riders = board(this);
            riders.forEach(rider -> rider.boarded.complete(null));
            onBoard.complete(riders);
            return new IndexFiles(
                    wish.index(),
                    files.stream().map(DataFile::source).toList(),
                    wish.purpose(),
                    wish.output(),
                    riders.isEmpty()
                            ? null
                            : riders.stream().map(rider -> rider.wish).toList(),
                    footerPacks.isEmpty() ? null : footerPacks);
        }

        private Segment.Piece pieceOf(List<DataFile> files, Shards written) {
            return new Segment.Piece(
                    stretch.fromId, stretch.toId, IndexTasks.runOf(files, written), false, written.keeper());
        }

        private boolean hasLimit(long rowsPerSecond) {
            return limit().equals(OptionalLong.of(rowsPerSecond));
        }

        /** Empty once the build or its attempt has ended. */
        private OptionalLong limit() {
            return !job.failed() && term.state().indexes().get(wish.index().id()) instanceof Index index
                    ? OptionalLong.of(index.maxRowsPerSecond())
                    : OptionalLong.empty();
        }
    }
}
