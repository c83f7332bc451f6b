package io.tidemark.store.wrapper;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectStore;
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

/**
 * Repeats a get, a stat or a small read that is slower than nine in ten, and takes the first answer. Each such call changes
 * threads, so this suits a remote store and not a local folder.
 */
public final class HedgedStore extends RepeatingStore {
    private static final Pattern LOG_SLOT = Pattern.compile("log/[^/]+/slots/.*");

    /** With more in flight the server or the store is overloaded, and further threads and requests would add to that. */
    private static final int MOST_IN_FLIGHT = 256;

    private static final int MOST_IN_FLIGHT_BESIDE_A_FOOTER = 16;

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

    private final AtomicInteger inFlight = new AtomicInteger();
    /** By bucket, or a store that is slower than the others would get every request twice. */
    private final Map<String, HedgeDelay> usual = new ConcurrentHashMap<>();

    /**
     * Every read of the latest instant waits for the next slot of a log. MinIO puts a read that meets the slot's write
     * to sleep for up to 50 ms, while a copy sent just after the write is answered at once.
     */
    private final HedgeDelay forSlots = new HedgeDelay(Duration.ofNanos(1_500_000), 5);

    public HedgedStore(ObjectStore inner, Scheduler scheduler) {
        super(inner, scheduler);
    }

    @Override
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        return scheduler.blocking(request);
    }

    /** A commit waits for its one footer. An import's many are bound by the rate of requests, which copies would only use up. */
    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        return inFlight.get() < MOST_IN_FLIGHT_BESIDE_A_FOOTER
                ? super.readEnd(location, bytes)
                : scheduler.blocking(() -> inner.readEnd(location, bytes));
    }

    @Override
    <T> T repeated(String location, Supplier<T> request) {
        return hedge(location, LOG_SLOT.matcher(location).matches() ? forSlots : usualFor(location), request);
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

    private <T> T hedge(String location, HedgeDelay patience, Supplier<T> request) {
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
        while (!earliest.isDone() && health().hasFurtherStores() && !scheduler.awaitDone(earliest, BETWEEN_LOOKS)) {
            health().failIfAway(location);
        }
        return firstOf(copies);
    }
}
