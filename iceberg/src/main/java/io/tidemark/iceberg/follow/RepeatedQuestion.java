package io.tidemark.iceberg.follow;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Asks a silent catalog again, and takes the first outcome. All of a table's reads wait for one look, so a request that was lost in an
 * outage would otherwise hold them until it times out.
 */
final class RepeatedQuestion<T> implements Supplier<T> {
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);
    private static final int TIMES_THE_USUAL = 3;

    private record Timed<T>(T answer, Duration time) {}

    private final Scheduler scheduler;
    private final Semaphore copies;
    private final Supplier<T> question;
    private final BooleanSupplier isArriving;
    private final Runnable beforeACopy;
    private volatile Duration patience = LEAST_PATIENCE.multipliedBy(2);

    /**
     * @param copies bounds those under way, for all of a catalog's tables
     * @param isArriving whether a large answer is being read, which a copy would only slow
     */
    RepeatedQuestion(
            Scheduler scheduler,
            Semaphore copies,
            Supplier<T> question,
            BooleanSupplier isArriving,
            Runnable beforeACopy) {
        this.scheduler = scheduler;
        this.copies = copies;
        this.question = question;
        this.isArriving = isArriving;
        this.beforeACopy = beforeACopy;
    }

    @Override
    public T get() {
        CompletableFuture<Timed<T>> earliest = scheduler.fork(this::ask);
        while (!scheduler.awaitDone(earliest, patience)) {
            if (!isArriving.getAsBoolean() && copies.tryAcquire()) {
                earliest = earliest.applyToEither(scheduler.fork(this::askAgain), answer -> answer);
            }
        }
        Timed<T> first = scheduler.await(earliest);
        // One answer that an outage has delayed says little about the next.
        Duration earned =
                Collections.min(List.of(first.time().multipliedBy(TIMES_THE_USUAL), patience.multipliedBy(2)));
        patience = Collections.max(List.of(LEAST_PATIENCE, earned));
        return first.answer();
    }

    private Timed<T> askAgain() {
        try {
            beforeACopy.run();
            return ask();
        } finally {
            copies.release();
        }
    }

    private Timed<T> ask() {
        long startNanos = scheduler.nanoTime();
        T answer = question.get();
        return new Timed<>(answer, scheduler.since(startNanos));
    }
}
