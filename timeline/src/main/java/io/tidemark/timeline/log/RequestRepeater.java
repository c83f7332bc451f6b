package io.tidemark.timeline.log;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats a sequencer's requests until the store answers. An empty answer is none, and is what all get once it has ended. */
public record RequestRepeater(Scheduler scheduler, CompletableFuture<?> ended) {
    public static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    /** Soon enough that a locked step with one slow request still ends within a second. */
    public static final Duration OVERDUE = Duration.ofMillis(300);

    private static final int PUT_BYTES_PER_MILLI = 5000;

    public static Duration overdueFor(byte[] bytes) {
        return OVERDUE.plusMillis(bytes.length / PUT_BYTES_PER_MILLI);
    }

    /** False once it has ended. */
    public boolean promptly(Supplier<Optional<Boolean>> question) {
        return persistently(() -> firstAnswer(OVERDUE, question)).orElse(false);
    }

    /** Sends another copy of an overdue request, at ever longer intervals. All are the same, so any answer will do. */
    public <T> Optional<T> firstAnswer(Duration firstLimit, Supplier<Optional<T>> request) {
        CompletableFuture<Optional<T>> first = scheduler.fork(request);
        for (Duration limit = firstLimit; !scheduler.awaitDone(first, limit); limit = limit.multipliedBy(2)) {
            if (ended.isDone()) {
                return Optional.empty();
            }
            first = first.applyToEither(scheduler.fork(request), answer -> answer);
        }
        return scheduler.await(first);
    }

    public <T> Optional<T> persistently(Supplier<Optional<T>> question) {
        while (!ended.isDone()) {
            try {
                Optional<T> answer = question.get();
                if (answer.isPresent()) {
                    return answer;
                }
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
            }
            scheduler.sleep(RETRY_PAUSE);
        }
        return Optional.empty();
    }
}
