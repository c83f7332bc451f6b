package io.tidemark.store.health;

import io.tidemark.core.Deadline;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For how long the main or the log store has been asked, and has answered nothing. */
final class Silence {
    private final Scheduler scheduler;
    private int waiting;
    private @Nullable String lastFailure;
    private long sinceNanos;

    Silence(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    <T> T during(Supplier<T> request) {
        begin();
        try {
            T answer = request.get();
            note(null);
            return answer;
        } catch (TidemarkException e) {
            if (!(e instanceof Deadline.Passed)) {
                note(Presence.isAnAnswer(e) ? null : e.getMessage());
            }
            throw e;
        } finally {
            end();
        }
    }

    synchronized boolean hasLasted(Duration time) {
        return (waiting > 0 || lastFailure != null)
                && scheduler.since(sinceNanos).compareTo(time) >= 0;
    }

    synchronized String problem() {
        return Objects.requireNonNullElse(lastFailure, "It does not answer");
    }

    private synchronized void begin() {
        if (waiting == 0 && lastFailure == null) {
            sinceNanos = scheduler.nanoTime();
        }
        waiting++;
    }

    private synchronized void end() {
        waiting--;
    }

    private synchronized void note(@Nullable String failure) {
        lastFailure = failure;
        if (failure == null) {
            sinceNanos = scheduler.nanoTime();
        }
    }
}
