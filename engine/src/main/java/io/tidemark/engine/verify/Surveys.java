package io.tidemark.engine.verify;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Settings;
import io.tidemark.engine.job.Groups;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sizes surveys, and takes them on the workers, or on this server while there are none. */
record Surveys(Scheduler scheduler, @Nullable Surveyors workers) {
    static final int MOST_AT_ONCE = 256;

    static final int PARALLELISM = 8;

    long taskRows() {
        return workers == null ? Settings.DEFAULT.taskRows() : workers.taskRows();
    }

    int slots() {
        return workers == null ? 0 : workers.slots();
    }

    boolean hasWorkers() {
        return slots() > 0;
    }

    /** Null if no worker will need it. */
    @Nullable
    Slice share(RunFileList roster) {
        return workers == null ? null : workers.share(roster.encode());
    }

    /**
     * Makes each survey only when it is taken. Threads call {@code tally} together.
     *
     * @param onlyHere the parts that need the tail, which only a server has
     */
    <T, R, S extends Survey<R>> void takeAll(
            List<T> parts,
            Predicate<T> onlyHere,
            Function<T, S> surveyOf,
            Function<S, R> takeHere,
            BiConsumer<T, R> tally) {
        List<T> left = scheduler
                .map(parts, PARALLELISM, part -> {
                    if (!onlyHere.test(part) && hasWorkers()) {
                        return Optional.of(part);
                    }
                    tally.accept(part, takeHere.apply(surveyOf.apply(part)));
                    return Optional.<T>empty();
                })
                .stream()
                .flatMap(Optional::stream)
                .toList();
        if (workers != null && !left.isEmpty()) {
            Groups.mapInterleaved(scheduler, left, Math.clamp(workers.slots(), PARALLELISM, MOST_AT_ONCE), part -> {
                tally.accept(part, workers.take(surveyOf.apply(part)));
                return part;
            });
        }
    }
}
