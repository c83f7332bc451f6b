package io.tidemark.store.health;

import io.tidemark.core.Deadline;
import io.tidemark.core.Errand;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One store of a cluster, whose requests are timed. Reads, writes and the requests of logs are judged apart, since each can fail alone. */
public final class WatchedStore extends ForwardingStore {
    /** The object by which a store is known to be the cluster's. */
    public static final String CLAIM = "layout/claim";

    private static final String PROBE = "probe/health";

    /** So that a store which is nearly full does not pass. */
    private static final int PROBE_BYTES = 64 << 10;

    private static final double BYTES_PER_ROUND_TRIP = 1 << 20;
    private static final int LONGEST_TIMED_LISTING = 16;
    private static final int WRITES_REMEMBERED = 5;

    private static final Duration DOUBT = Duration.ofMillis(300);
    private static final Duration SILENCE = Duration.ofSeconds(1);
    private static final Duration LONG_SILENCE = Duration.ofSeconds(10);

    private final Scheduler scheduler;
    private final Outstanding reads;
    private final Outstanding writes;
    private final Outstanding logPuts;
    private final Outstanding logListings;
    private final Outstanding listings;
    private final Deque<Duration> writeTimes = new ArrayDeque<>();
    private final @Nullable Presence presence;
    private final Silence silence;
    /** A store may go on answering reads. */
    private final Silence logSilence;

    private final boolean doubtsAbsence;
    private volatile @Nullable Runnable unpassedCheck;
    private volatile boolean retired;

    /** @param check for a data or upload store, which may be away. It must pass once before the store is used. */
    public WatchedStore(ObjectStore inner, Scheduler scheduler, @Nullable Runnable check) {
        this(inner, scheduler, check, check != null);
    }

    /** @param doubtsAbsence whether an object is missing only if the claim is there */
    public WatchedStore(ObjectStore inner, Scheduler scheduler, @Nullable Runnable check, boolean doubtsAbsence) {
        super(inner);
        this.doubtsAbsence = doubtsAbsence;
        this.scheduler = scheduler;
        this.reads = new Outstanding(scheduler);
        this.writes = new Outstanding(scheduler);
        this.logPuts = new Outstanding(scheduler);
        this.logListings = new Outstanding(scheduler);
        this.listings = new Outstanding(scheduler);
        this.silence = new Silence(scheduler);
        this.logSilence = new Silence(scheduler);
        this.unpassedCheck = check;
        this.presence = check == null ? null : new Presence(scheduler, claimed(() -> requireClaim(inner)));
    }

    public void retire() {
        retired = true;
    }

    public boolean hasPassedCheck() {
        return unpassedCheck == null;
    }

    public Standing standing() {
        if (retired) {
            return Standing.RETIRED;
        }
        return presence != null && presence.isLongAway() ? Standing.AWAY : Standing.IN_USE;
    }

    public boolean isRetired() {
        return retired;
    }

    Optional<Presence> presence() {
        return Optional.ofNullable(presence);
    }

    /** Spares a request its retries. A folder fails at once by itself, and so works again at once. */
    public void failIfAway() {
        Optional<String> absence = presence().flatMap(Presence::absence);
        if (absence.isPresent() && !Locations.isFileUri(uriOf(""))) {
            throw new StoreFault(
                    StoreFault.Kind.AWAY, null, "The store " + uriOf("") + " is away. " + absence.get(), null);
        }
    }

    /** One request that hangs is no silence, so this sends another when in doubt. Call it twice a second. */
    boolean isSilent() {
        if (presence != null) {
            return presence.isSilent();
        }
        if (silence.hasLasted(DOUBT) && !silence.hasLasted(LONG_SILENCE)) {
            scheduler.fork(() -> stat(CLAIM));
        }
        // Later the failures of its puts are a lasting trouble.
        boolean doubtsPuts = logSilence.hasLasted(DOUBT) && !logSilence.hasLasted(LONG_SILENCE);
        if (doubtsPuts) {
            scheduler.fork(() -> logSilence.during(() -> {
                inner.put(PROBE, new byte[0]);
                return true;
            }));
        }
        return silence.hasLasted(SILENCE) || (doubtsPuts && logSilence.hasLasted(SILENCE));
    }

    String whySilent() {
        return silence.problem();
    }

    Optional<TidemarkException> longSilence() {
        return (presence == null ? silence.hasLasted(LONG_SILENCE) : presence.isLongAway())
                ? Optional.of(new StoreFault(
                        StoreFault.Kind.AWAY, null, "The store " + uriOf("") + " is away. " + whySilent(), null))
                : Optional.empty();
    }

    public ObjectStore unwatched() {
        return inner;
    }

    /** Runs the check now, and throws its own error. */
    public void check() {
        watch(reads, 0, () -> {
            passCheck();
            return true;
        });
    }

    @Override
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        if (kind == RequestKind.LIST && presence == null) {
            return notingOutcome(checked(request));
        }
        // Listings and deletes take as long as they are large, which nobody knows beforehand.
        return kind == RequestKind.GET || kind == RequestKind.STAT
                ? watch(reads, 0, checked(doubtingAbsence(request)))
                : checked(kind == RequestKind.LIST ? doubtingAbsence(request) : request)
                        .get();
    }

    @Override
    protected <T> T around(RequestKind kind, long bytes, Supplier<T> request) {
        return switch (kind) {
            case READ -> watch(reads, bytes, checked(doubtingAbsence(request)));
            case PUT, UPLOAD -> watch(writes, bytes, checked(request));
            case PUT_IF_ABSENT -> putInLog(bytes, request);
            default -> super.around(kind, bytes, request);
        };
    }

    @Override
    public void put(String location, byte[] bytes) {
        if (isOfALog(location)) {
            putInLog(bytes.length, () -> {
                inner.put(location, bytes);
                return true;
            });
        } else {
            super.put(location, bytes);
        }
    }

    private <T> T putInLog(long bytes, Supplier<T> put) {
        return watch(logPuts, bytes, checked(() -> logSilence.during(put)));
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return listing(folder, limit, () -> super.list(folder, limit));
    }

    @Override
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return listing(folder, limit, () -> super.listAfter(folder, after, limit));
    }

    /** Each commit waits for a short listing of its log, so those are timed. */
    private List<ObjectInfo> listing(String folder, int limit, Supplier<List<ObjectInfo>> request) {
        return isOfALog(folder) && limit <= LONGEST_TIMED_LISTING ? watch(logListings, 0, request) : request.get();
    }

    private static boolean isOfALog(String location) {
        return location.startsWith("log/");
    }

    /** A full disk or a refused part shows long before the upload finishes. */
    @Override
    public Upload upload(String location) {
        Upload upload = notingFailure(writes, claimed(() -> super.upload(location)));
        return new Upload() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                send(bytes, offset, length);
            }

            @Override
            public CompletableFuture<?> send(byte[] bytes, int offset, int length) {
                return notingFailure(writes, () -> upload.send(bytes, offset, length));
            }

            @Override
            public void finish() {
                upload.finish();
            }

            @Override
            public void close() {
                upload.close();
            }
        };
    }

    /** How long a small write and a read take, or nothing if they fail. */
    Optional<Duration> probe() {
        long startNanos = scheduler.nanoTime();
        try {
            put(PROBE, new byte[PROBE_BYTES]);
            stat(PROBE);
            return Optional.of(scheduler.since(startNanos));
        } catch (TidemarkException e) {
            return Optional.empty();
        }
    }

    boolean hasStumbled() {
        return kinds().anyMatch(Outstanding::anyBad) || isAway();
    }

    boolean isFailing() {
        return kinds().anyMatch(Outstanding::failsOrIsSilent) || isAway();
    }

    private boolean isAway() {
        return presence().flatMap(Presence::absence).isPresent();
    }

    Optional<Outstanding.Trouble> lastingTrouble() {
        return kinds().flatMap(kind -> kind.lastingTrouble().stream())
                .max(Comparator.comparing(Outstanding.Trouble::failing).thenComparing(Outstanding.Trouble::usual));
    }

    boolean troublesLogPuts() {
        return logPuts.lastingTrouble().isPresent();
    }

    /** The median of the last few, so that one slow write means nothing. */
    synchronized Optional<Duration> usualWrite() {
        return writeTimes.size() < 3
                ? Optional.empty()
                : writeTimes.stream().sorted().skip((writeTimes.size() - 1) / 2).findFirst();
    }

    synchronized void forget() {
        kinds().forEach(Outstanding::forget);
        writeTimes.clear();
    }

    private Stream<Outstanding> kinds() {
        return Stream.of(reads, writes, logPuts, logListings, listings);
    }

    private <T> Supplier<T> checked(Supplier<T> request) {
        Presence watching = presence;
        return watching == null ? () -> silence.during(request) : () -> watching.during(claimed(request));
    }

    /** A store that has come up with the wrong disk lacks every object. It may get the right one between two requests. */
    private <T> Supplier<T> doubtingAbsence(Supplier<T> read) {
        return !doubtsAbsence ? read : () -> doubtingAbsence(inner, read);
    }

    public static <T> T doubtingAbsence(ObjectStore store, Supplier<T> read) {
        try {
            T found = read.get();
            if (!Optional.empty().equals(found) && !List.of().equals(found)) {
                return found;
            }
        } catch (MissingObjectException doubted) {
            // The second read throws it again.
        }
        requireClaim(store);
        return read.get();
    }

    public static ObjectInfo requireClaim(ObjectStore store) {
        return store.stat(CLAIM).orElseThrow(() -> unclaimed(store.uriOf("")));
    }

    public static StoreFault unclaimed(String store) {
        return new StoreFault(
                StoreFault.Kind.AWAY,
                null,
                "The store " + store + " lacks its " + CLAIM + ", so it was emptied or has the wrong disk",
                null);
    }

    private <T> Supplier<T> claimed(Supplier<T> request) {
        return () -> {
            try {
                passCheck();
            } catch (TidemarkException e) {
                // It says nothing of the object that was asked for.
                throw e instanceof Deadline.Passed || StoreFault.is(StoreFault.Kind.THROTTLED, e)
                        ? e
                        : new StoreFault(StoreFault.Kind.AWAY, null, e.getMessage(), null);
            }
            return request.get();
        };
    }

    /** For a step whose success proves nothing, since it may only have filled a buffer. */
    private <T> T notingFailure(Outstanding kind, Supplier<T> step) {
        try {
            return step.get();
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE && !(e instanceof Deadline.Passed)) {
                kind.failed(kind.begin(1), e.getMessage());
            }
            throw e;
        }
    }

    /** An idle worker sends nothing but listings. */
    private <T> T notingOutcome(Supplier<T> listing) {
        T result = notingFailure(listings, listing);
        listings.forget();
        return result;
    }

    private void passCheck() {
        Runnable check = unpassedCheck;
        if (check != null) {
            check.run();
            unpassedCheck = null;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private <T> T watch(Outstanding kind, long bytes, Supplier<T> request) {
        Outstanding.Request sent = kind.begin(1 + bytes / BYTES_PER_ROUND_TRIP);
        try {
            T result = sent.inLine.of(request);
            kind.answered(sent);
            if (kind == writes) {
                wrote(sent.age());
            }
            return result;
        } catch (RuntimeException e) {
            if (e instanceof Deadline.Passed
                    || (Errand.current().spare() && StoreFault.is(StoreFault.Kind.THROTTLED, e))) {
                kind.withdraw(sent);
            } else if (e instanceof TidemarkException error && error.code() == ErrorCode.UNAVAILABLE) {
                kind.failed(sent, error.getMessage());
            } else {
                kind.answered(sent);
            }
            throw e;
        }
    }

    private synchronized void wrote(Duration time) {
        writeTimes.add(time);
        if (writeTimes.size() > WRITES_REMEMBERED) {
            writeTimes.remove();
        }
    }
}
