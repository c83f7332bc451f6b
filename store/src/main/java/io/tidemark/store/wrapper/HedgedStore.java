package io.tidemark.store.wrapper;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a get, a stat or a small read that is slower than nine in ten, and takes the first answer. Each such call changes
 * threads, so this suits a remote store and not a local folder.
 */
public final class HedgedStore extends ForwardingStore {
    private static final int SMALL_READ_BYTES = 512 * 1024;
    private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(5).toNanos();
    private static final long MOST_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();
    // Nine steps down undo one step up, so the patience settles where a tenth of the calls outlast it.
    private static final double STEP_DOWN = 0.99;
    private static final double STEP_UP = Math.pow(STEP_DOWN, -9);

    /** With more in flight the server or the store is overloaded, and further threads and requests would add to that. */
    private static final int MOST_IN_FLIGHT = 256;

    private final Scheduler scheduler;
    private final AtomicInteger inFlight = new AtomicInteger();
    private final AtomicLong patienceNanos =
            new AtomicLong(Duration.ofMillis(50).toNanos());

    public HedgedStore(ObjectStore inner, Scheduler scheduler) {
        super(inner);
        this.scheduler = scheduler;
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        if (slice.length() > SMALL_READ_BYTES) {
            inner.read(slice, etag, target, targetOffset);
            return;
        }
        ReadChecks.requireValid(slice, target, targetOffset);
        // The loser outlives this call, so it must not write to the caller's array.
        byte[] bytes = hedge(() -> {
            byte[] own = new byte[(int) slice.length()];
            inner.read(slice, etag, own, 0);
            return own;
        });
        System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
    }

    /** Nearly all of these ask for the next slot of a log, which every read of the latest instant waits for. */
    @Override
    public byte[] get(String location) {
        return hedge(() -> inner.get(location));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return hedge(() -> inner.stat(location));
    }

    private <T> CompletableFuture<T> send(Supplier<T> request) {
        inFlight.incrementAndGet();
        return scheduler.fork(() -> {
            try {
                return request.get();
            } finally {
                inFlight.decrementAndGet();
            }
        });
    }

    private <T> T hedge(Supplier<T> request) {
        if (inFlight.get() >= MOST_IN_FLIGHT) {
            return request.get();
        }
        CompletableFuture<T> first = send(request);
        boolean inTime = scheduler.awaitDone(first, Duration.ofNanos(patienceNanos.get()));
        double step = inTime ? STEP_DOWN : STEP_UP;
        patienceNanos.updateAndGet(
                nanos -> Math.max(LEAST_PATIENCE_NANOS, Math.min(MOST_PATIENCE_NANOS, (long) (nanos * step))));
        if (inTime || inFlight.get() >= MOST_IN_FLIGHT) {
            return scheduler.await(first);
        }
        CompletableFuture<T> second = send(request);
        try {
            return scheduler.await(first.applyToEither(second, answer -> answer));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return scheduler.await(first.isCompletedExceptionally() ? second : first);
        }
    }
}
