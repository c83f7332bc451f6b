package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Answers the requests that wait while the mount of a folder store hangs, since no call to a folder can be broken off. Their work
 * goes on, as after a client's time-out. Time is counted in ticks, so that a pause of this process is no hang.
 */
public final class HungRequests {
    public static final Duration TICK = Duration.ofMillis(500);

    private static final int TICKS_UNTIL_DOUBT = 2;
    private static final int TICKS_UNTIL_HUNG = 20;

    /** Each ping that hangs keeps a thread. */
    private static final int TICKS_BETWEEN_PINGS = 8;

    private final Map<Consumer<TidemarkException>, Long> waitingSince = new ConcurrentHashMap<>();
    private final AtomicInteger quietTicks = new AtomicInteger();
    private volatile long ticks;

    void begin(Consumer<TidemarkException> refusal) {
        waitingSince.put(refusal, ticks);
    }

    void end(Consumer<TidemarkException> refusal) {
        waitingSince.remove(refusal);
    }

    /** @param ping makes a small call to the store. It is sent only while some request is slow. */
    public synchronized void tick(Runnable ping, Executor background) {
        long now = ticks + 1;
        ticks = now;
        if (waitingSince.values().stream().allMatch(since -> now - since < TICKS_UNTIL_DOUBT)) {
            quietTicks.set(0);
            return;
        }
        if (quietTicks.getAndIncrement() % TICKS_BETWEEN_PINGS == 0) {
            background.execute(() -> send(ping));
        }
        if (quietTicks.get() > TICKS_UNTIL_HUNG - TICKS_UNTIL_DOUBT) {
            waitingSince.forEach((refusal, since) -> {
                if (now - since >= TICKS_UNTIL_HUNG) {
                    end(refusal);
                    refusal.accept(ErrorCode.UNAVAILABLE.error(
                            "The store's folder has answered nothing for 10 s. Check its mount."));
                }
            });
        }
    }

    private void send(Runnable ping) {
        try {
            ping.run();
        } catch (TidemarkException failure) {
            // A store that fails ends its requests by itself.
        }
        quietTicks.set(0);
    }
}
