package io.tidemark.engine.merge;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * An update must be merged again whenever another commit writes one of its keys first, which for a hot key would never end. So
 * after a few tries it reserves its keys, and commits that share one let it go first. So do deletions by condition, after each of
 * which it must read all its rows again. No answer rests on this.
 */
public final class KeyReservations {
    /** An update whose reads have stalled holds nobody up for longer. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

    /** A deletion may take long anyway, and must outwait the merge of a large update. */
    private static final Duration LONGEST_WAIT_OF_A_DELETION = Duration.ofMinutes(1);

    public final class Reservation implements AutoCloseable {
        private final LongPredicate hashes;
        private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

        private Reservation(LongPredicate hashes) {
            this.hashes = hashes;
        }

        @Override
        public void close() {
            open.remove(this);
            ended.complete(true);
        }
    }

    private final Scheduler scheduler;
    private final List<Reservation> open = new CopyOnWriteArrayList<>();

    public KeyReservations(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns once the earlier reservations of any of these hashes have ended. */
    public Reservation reserve(Set<Long> hashes) {
        Reservation own = new Reservation(hashes::contains);
        open.add(own);
        for (Reservation earlier :
                open.stream().takeWhile(other -> !other.equals(own)).toList()) {
            if (hashes.stream().anyMatch(earlier.hashes::test)) {
                scheduler.awaitDone(earlier.ended, LONGEST_WAIT);
            }
        }
        return own;
    }

    /** For a deletion that is about to begin. */
    public void giveWayToAll() {
        scheduler.awaitDone(
                CompletableFuture.allOf(open.stream().map(other -> other.ended).toArray(CompletableFuture<?>[]::new)),
                LONGEST_WAIT_OF_A_DELETION);
    }

    /** @param hashes of a commit's keys. They are asked for only if some are reserved. */
    public void giveWay(Supplier<long[]> hashes) {
        List<Reservation> earlier = List.copyOf(open);
        if (!earlier.isEmpty()) {
            long[] own = hashes.get();
            scheduler.awaitDone(
                    CompletableFuture.allOf(earlier.stream()
                            .filter(other -> Arrays.stream(own).anyMatch(other.hashes))
                            .map(other -> other.ended)
                            .toArray(CompletableFuture<?>[]::new)),
                    LONGEST_WAIT);
        }
    }
}
