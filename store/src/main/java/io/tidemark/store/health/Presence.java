package io.tidemark.store.health;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a data or upload store answers this process. While requests fail or wait, it asks the store for its claim.
 * Time is counted in ticks, so that a pause of the process itself is no silence.
 */
final class Presence {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final int TICKS_UNTIL_SILENT = 4;
    private static final int TICKS_UNTIL_AWAY = 12;
    private static final int TICKS_UNTIL_LONG_AWAY = 40;
    private static final Duration PING_INTERVAL = Duration.ofSeconds(2);

    private final Scheduler scheduler;
    private final Supplier<?> ping;
    private int waiting;
    private int quietTicks;
    private boolean ticking;
    private boolean heardInThisTick;
    private boolean pinging;
    private long pingedNanos;

    /** Why the last ping failed. An emptied store answers other requests, so only a ping clears it. */
    private @Nullable String refusal;

    /** @param ping throws unless the store is there */
    Presence(Scheduler scheduler, Supplier<?> ping) {
        this.scheduler = scheduler;
        this.ping = ping;
        this.pingedNanos = scheduler.nanoTime();
    }

    <T> T during(Supplier<T> request) {
        begin();
        boolean answered = true;
        try {
            return request.get();
        } catch (TidemarkException e) {
            answered = isAnAnswer(e);
            throw e;
        } finally {
            end(answered);
            if (!answered) {
                pingIfDue(true);
            }
        }
    }

    /** Keeps what is known of an idle store up to date. */
    void look() {
        pingIfDue(false);
    }

    /** Enough to leave the work to a server that the store does answer. */
    synchronized boolean isSilent() {
        return quietTicks >= TICKS_UNTIL_SILENT;
    }

    /** Why a request would be in vain. */
    synchronized Optional<String> absence() {
        return refusal == null && hasLasted() ? Optional.of("It does not answer") : Optional.ofNullable(refusal);
    }

    synchronized boolean hasLasted() {
        return quietTicks >= TICKS_UNTIL_AWAY;
    }

    synchronized boolean isLongAway() {
        return quietTicks >= TICKS_UNTIL_LONG_AWAY;
    }

    static boolean isAnAnswer(TidemarkException error) {
        return error.code() != ErrorCode.UNAVAILABLE || StoreFault.is(StoreFault.Kind.THROTTLED, error);
    }

    private synchronized void begin() {
        waiting++;
        if (!ticking) {
            ticking = true;
            later(TICK, this::tick);
        }
    }

    private synchronized void end(boolean answered) {
        waiting--;
        if (answered && refusal == null) {
            heardInThisTick = true;
            quietTicks = 0;
        }
    }

    private synchronized void tick() {
        ticking = waiting > 0 || refusal != null;
        if (ticking) {
            later(TICK, this::tick);
            if (!heardInThisTick) {
                quietTicks++;
                pingIfDue(true);
            }
        }
        heardInThisTick = false;
    }

    private synchronized void pingIfDue(boolean inDoubt) {
        if ((inDoubt && !pinging) || scheduler.since(pingedNanos).compareTo(PING_INTERVAL) >= 0) {
            long nanos = scheduler.nanoTime();
            pinging = true;
            pingedNanos = nanos;
            begin();
            later(Duration.ZERO, () -> send(nanos));
        }
    }

    private void send(long nanos) {
        String failure = null;
        try {
            var unused = ping.get();
        } catch (TidemarkException e) {
            failure = isAnAnswer(e) ? null : e.getMessage();
        } finally {
            pinged(nanos, failure);
        }
    }

    /** A ping that has hung may fail long after the store is back. */
    private synchronized void pinged(long nanos, @Nullable String failure) {
        if (nanos == pingedNanos || failure == null) {
            refusal = failure;
        }
        pinging &= nanos != pingedNanos;
        end(failure == null);
    }

    private void later(Duration delay, Runnable work) {
        try {
            scheduler.after(delay, work);
        } catch (RejectedExecutionException closed) {
            // Requests may outlast their store.
        }
    }
}
