package io.tidemark.store.wrapper;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a get, a stat or a small read that is slower than nine in ten, and takes the first answer. Each such call changes
 * threads, so this suits a remote store and not a local folder.
 */
public final class HedgedStore extends ForwardingStore {
    private static final int SMALL_READ_BYTES = 512 * 1024;
    private static final Pattern LOG_SLOT = Pattern.compile("log/[^/]+/slots/.*");

    /** With more in flight the server or the store is overloaded, and further threads and requests would add to that. */
    private static final int MOST_IN_FLIGHT = 256;

    private final Scheduler scheduler;
    private final AtomicInteger inFlight = new AtomicInteger();
    /** By bucket, or a store that is slower than the others would get every request twice. */
    private final Map<String, HedgeDelay> usual = new ConcurrentHashMap<>();

    /**
     * Every read of the latest instant waits for the next slot of a log. MinIO puts a read that meets the slot's write
     * to sleep for up to 50 ms, while a copy sent just after the write is answered at once.
     */
    private final HedgeDelay forSlots = new HedgeDelay(Duration.ofNanos(1_500_000), 5);

    public HedgedStore(ObjectStore inner, Scheduler scheduler) {
        super(inner);
        this.scheduler = scheduler;
    }

    @Override
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        return scheduler.blocking(request);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        if (slice.length() > SMALL_READ_BYTES) {
            super.read(slice, etag, target, targetOffset);
            return;
        }
        ReadChecks.requireValid(slice, target, targetOffset);
        // The loser outlives this call, so it must not write to the caller's array.
        byte[] bytes = hedge(usualFor(slice.location()), () -> {
            byte[] own = new byte[(int) slice.length()];
            inner.read(slice, etag, own, 0);
            return own;
        });
        System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
    }

    @Override
    public byte[] get(String location) {
        return hedge(LOG_SLOT.matcher(location).matches() ? forSlots : usualFor(location), () -> inner.get(location));
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        return hedge(usualFor(location), () -> inner.readEnd(location, bytes));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return hedge(usualFor(location), () -> inner.stat(location));
    }

    private HedgeDelay usualFor(String location) {
        return usual.computeIfAbsent(
                Locations.bucketOf(inner.uriOf(location)), bucket -> new HedgeDelay(Duration.ofMillis(5), 2));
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

    private <T> T hedge(HedgeDelay patience, Supplier<T> request) {
        if (inFlight.get() >= MOST_IN_FLIGHT) {
            return scheduler.blocking(request);
        }
        List<CompletableFuture<T>> copies = new ArrayList<>(List.of(send(request)));
        patience.learn(scheduler.awaitDone(copies.get(0), patience.get()));
        CompletableFuture<T> earliest = copies.get(0);
        while (!earliest.isDone() && copies.size() < patience.mostCopies() && inFlight.get() < MOST_IN_FLIGHT) {
            copies.add(send(request));
            earliest = earliest.applyToEither(copies.get(copies.size() - 1), answer -> answer);
            scheduler.awaitDone(earliest, patience.get());
        }
        try {
            return scheduler.await(earliest);
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return scheduler.await(copies.stream()
                    .filter(copy -> !copy.isCompletedExceptionally())
                    .findFirst()
                    .orElseThrow(() -> e));
        }
    }
}
