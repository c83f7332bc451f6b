package io.tidemark.engine.cleanup;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Deletes garbage as soon as no job can read it. A job that began earlier works on an earlier state, which may still name some. It takes
 * no worker: these objects are garbage only in this server's store, and a worker may have another.
 *
 * @param patience for what a long job holds. A later round then finds that again.
 */
public record Sweep(Term term, ReadPins reads, Duration patience) {
    public static final Duration TO_THE_END = Duration.ofDays(365);

    private static final int OBJECTS_PER_REQUEST = 1000;
    private static final int PARALLEL_DELETES = 2;
    private static final long NO_PIN = -1;

    public void delete(Cleanup.Doomed doomed) {
        if (doomed.locations().isEmpty()) {
            return;
        }
        term.awaitCondition(() -> lastInstantInUse(doomed) < ReadPins.ANY_INSTANT);
        long inUse = lastInstantInUse(doomed);
        if (inUse == NO_PIN) {
            delete(doomed.locations());
            return;
        }
        TableState state = term.state();
        Predicate<String> tooNew = location -> state.paths().basisOf(location) > inUse;
        delete(doomed.only(tooNew).locations());
        List<String> held = doomed.only(tooNew.negate()).locations();
        // No listing shows the scratch of a running build as garbage.
        boolean foundOnlyOnce = held.stream()
                .flatMapToLong(location -> state.paths().pinOf(location).stream())
                .anyMatch(state::pinned);
        if (!held.isEmpty()
                && term.awaitCondition(
                        foundOnlyOnce ? TO_THE_END : patience, () -> lastInstantInUse(doomed) == NO_PIN)) {
            delete(held);
        }
    }

    /** Of the states that the jobs from before the marking read. */
    private long lastInstantInUse(Cleanup.Doomed doomed) {
        return term.state().pins().headMap(doomed.instant(), true).values().stream()
                .mapToLong(reads::lastInstantOf)
                .max()
                .orElse(NO_PIN);
    }

    private void delete(List<String> all) {
        List<Integer> starts = Stream.iterate(0, start -> start < all.size(), start -> start + OBJECTS_PER_REQUEST)
                .toList();
        term.scheduler().map(starts, PARALLEL_DELETES, start -> {
            if (!term.lifetime().alive()) {
                throw Term.ended();
            }
            term.node()
                    .store()
                    .delete(List.copyOf(all.subList(start, Math.min(all.size(), start + OBJECTS_PER_REQUEST))));
            return start;
        });
    }
}
