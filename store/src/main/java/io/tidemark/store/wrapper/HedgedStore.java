package io.tidemark.store.wrapper;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ListPage;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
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
 * threads, so this suits a remote store and not a local folder. The listings and puts that a takeover needs are repeated
 * when they seem lost, and no small request outlasts its {@link Patience}.
 */
public final class HedgedStore extends RepeatingStore {
    private static final Pattern LOG_SLOT = Pattern.compile("log/[^/]+/slots/.*");

    /** With more in flight the server or the store is overloaded, and further threads and requests would add to that. */
    private static final int MOST_IN_FLIGHT = 256;

    private static final int MOST_IN_FLIGHT_BESIDE_A_FOOTER = 16;

    private static final Pattern OF_THE_CLUSTER = Pattern.compile("log/|witness/|catalog/|nodes/");
    private static final Duration SEEMS_LOST = Duration.ofMillis(400);

    private final AtomicInteger inFlight = new AtomicInteger();
    /** By bucket, or a store that is slower than the others would get every request twice. */
    private final Map<String, HedgeDelay> usual = new ConcurrentHashMap<>();

    /**
     * Every read of the latest instant waits for the next slot of a log. MinIO puts a read that meets the slot's write
     * to sleep for up to 50 ms, while a copy sent just after the write is answered at once.
     */
    private final HedgeDelay forSlots = new HedgeDelay(Duration.ofNanos(1_500_000), 5);

    private final HedgeDelay forListings = new HedgeDelay(SEEMS_LOST, 2);
    private final HedgeDelay forPuts = new HedgeDelay(SEEMS_LOST, 2);
    private final Patience patience;
    private final LockedNames locked;

    public HedgedStore(ObjectStore inner, Scheduler scheduler) {
        super(inner, scheduler);
        this.patience = new Patience(inner, scheduler);
        this.locked = new LockedNames(inner);
    }

    @Override
    public byte[] get(String location) {
        return repeated(location, () -> {
            if (locked.isSeenAbsent(location)) {
                throw new MissingObjectException(location);
            }
            return inner.get(location);
        });
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return repeated(location, () -> locked.isSeenAbsent(location) ? Optional.empty() : inner.stat(location));
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return listing(folder, () -> inner.list(folder, limit));
    }

    @Override
    public ListPage page(String folder, String from, int limit) {
        return scheduler.blocking(() -> inner.page(folder, from, limit));
    }

    @Override
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return listing(folder, () -> inner.listAfter(folder, after, limit));
    }

    private List<ObjectInfo> listing(String folder, Supplier<List<ObjectInfo>> request) {
        return OF_THE_CLUSTER.matcher(folder).lookingAt()
                ? hedge(folder, forListings, request)
                : scheduler.blocking(request);
    }

    /** The sequencer repeats the puts of its log itself. */
    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        if (bytes.length > SMALL_READ_BYTES) {
            patience.admit(location);
            return super.putIfAbsent(location, bytes);
        }
        // The request may outlive this call.
        byte[] own = bytes.clone();
        Supplier<Boolean> request = () -> inner.putIfAbsent(location, own);
        return location.startsWith("catalog/") ? hedge(location, forPuts, request) : once(location, request);
    }

    @Override
    public void put(String location, byte[] bytes) {
        if (bytes.length > SMALL_READ_BYTES) {
            patience.admit(location);
            super.put(location, bytes);
            return;
        }
        byte[] own = bytes.clone();
        once(location, () -> {
            inner.put(location, own);
            return true;
        });
    }

    @Override
    public Upload upload(String location) {
        Upload upload = inner.upload(location);
        return new Upload() {
            private CompletableFuture<?> finishing = CompletableFuture.completedFuture(true);

            @Override
            public void write(byte[] bytes, int offset, int length) {
                send(bytes, offset, length);
            }

            @Override
            public CompletableFuture<?> send(byte[] bytes, int offset, int length) {
                return upload.send(bytes, offset, length);
            }

            @Override
            public void finish() {
                patience.admit(location);
                finishing = scheduler.start(upload::finish);
                outcomeOf(location, finishing);
            }

            /** A request that is still on its way needs its buffer. */
            @Override
            public void close() {
                if (finishing.isDone()) {
                    upload.close();
                } else {
                    finishing.whenComplete((done, failure) -> upload.close());
                }
            }
        };
    }

    private <T> T once(String location, Supplier<T> request) {
        patience.admit(location);
        return outcomeOf(location, scheduler.fork(request));
    }

    private <T> T outcomeOf(String location, CompletableFuture<T> request) {
        patience.awaitDone(location, request, () -> {});
        return scheduler.await(request);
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

    private <T> T hedge(String location, HedgeDelay delay, Supplier<T> request) {
        patience.admit(location);
        if (inFlight.get() >= MOST_IN_FLIGHT && health().longSilenceOf(location).isEmpty()) {
            return scheduler.blocking(request);
        }
        List<CompletableFuture<T>> copies = new ArrayList<>(List.of(send(request)));
        boolean inTime = scheduler.awaitWhileWanted(copies.get(0), delay.get());
        if (inTime || mayCopy(location)) {
            delay.learn(inTime);
        }
        CompletableFuture<T> earliest = copies.get(0);
        while (!earliest.isDone()
                && copies.size() < delay.mostCopies()
                && inFlight.get() < MOST_IN_FLIGHT
                && mayCopy(location)) {
            copies.add(send(asSpare(request)));
            earliest = earliest.applyToEither(copies.get(copies.size() - 1), answer -> answer);
            scheduler.awaitWhileWanted(earliest, delay.get());
        }
        if (!earliest.isDone()
                && locked.mayInclude(location)
                && !scheduler.awaitWhileWanted(earliest, LockedNames.OVERDUE)) {
            locked.suspect(location, earliest);
            if (mayCopy(location)) {
                copies.add(send(asSpare(request)));
            }
        }
        return firstOf(copies, copy -> patience.awaitDone(location, copy, () -> health().failIfAway(location)));
    }
}
