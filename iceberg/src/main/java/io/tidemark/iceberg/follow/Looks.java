package io.tidemark.iceberg.follow;

import io.tidemark.core.Pace;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.engine.source.Sources;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One question to a catalog, which concurrent callers share. After a failure the next one waits, since the catalog's quota is its writers' too. */
final class Looks<T> {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(125);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    /** Below this, waiting for the question under way costs a read little. */
    private static final Duration LEAST_STAGGER = Duration.ofMillis(25);

    private final Scheduler scheduler;
    private final int mostAtOnce;
    private final SharedRuns<CompletableFuture<T>> runs;

    /** The oldest first. Each ends with its question, and does not hold the answer. Only the runs use it. */
    private final Deque<CompletableFuture<?>> underWay = new ArrayDeque<>();

    private long begunNanos;
    private volatile Duration usualTime = Duration.ZERO;
    private volatile Duration pause = Duration.ZERO;
    private volatile long failedNanos;

    /** @param mostAtOnce with more than one, a caller need not wait for a slow answer to an earlier question, and then for its own */
    Looks(Scheduler scheduler, int mostAtOnce, Supplier<T> load) {
        this.scheduler = scheduler;
        this.mostAtOnce = mostAtOnce;
        this.failedNanos = scheduler.nanoTime();
        Pace pace = new Pace(scheduler, Sources.GAP_OF_LOOKS);
        this.runs = new SharedRuns<>(scheduler, () -> awaitTurn(pace), () -> begin(load));
    }

    T next() {
        return scheduler.await(scheduler.await(runs.next()));
    }

    /** Questions are spread over the time of an answer, and go one at a time to a catalog that has failed. */
    private void awaitTurn(Pace pace) {
        if (underWay.peekLast() instanceof CompletableFuture<?> last) {
            Duration stagger = Collections.max(List.of(LEAST_STAGGER, usualTime.dividedBy(mostAtOnce)));
            scheduler.awaitDone(
                    last, Collections.max(List.of(Duration.ZERO, stagger.minus(scheduler.since(begunNanos)))));
        }
        underWay.removeIf(CompletableFuture::isDone);
        while (underWay.size() >= (pause.isZero() ? mostAtOnce : 1)) {
            scheduler.awaitDone(
                    CompletableFuture.anyOf(underWay.toArray(CompletableFuture<?>[]::new)), Duration.ofDays(1));
            underWay.removeIf(CompletableFuture::isDone);
        }
        pace.awaitTurn();
        Duration left = pause.minus(scheduler.since(failedNanos));
        if (left.isPositive()) {
            scheduler.sleep(left);
        }
    }

    private CompletableFuture<T> begin(Supplier<T> load) {
        begunNanos = scheduler.nanoTime();
        CompletableFuture<T> answer = scheduler.fork(() -> ask(load));
        underWay.addLast(answer.handle((_, _) -> true));
        return answer;
    }

    private T ask(Supplier<T> load) {
        long startNanos = scheduler.nanoTime();
        try {
            T answer = load.get();
            pause = Duration.ZERO;
            usualTime =
                    usualTime.multipliedBy(3).plus(scheduler.since(startNanos)).dividedBy(4);
            return answer;
        } catch (RuntimeException e) {
            failedNanos = scheduler.nanoTime();
            pause = pause.isZero() ? FIRST_PAUSE : Collections.min(List.of(LONGEST_PAUSE, pause.multipliedBy(2)));
            throw e;
        }
    }
}
