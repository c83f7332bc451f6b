package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the requests in progress and their memory. What does not fit gets a quick 503. Lookups first wait for a place: a refusal
 * costs about as much as an answer, and refused callers come straight back.
 */
final class Admission {
    /** Long enough to ride out a burst, and short enough that a client soon tries another server. */
    static final Duration PATIENCE = Duration.ofMillis(500);

    /** Reads that have left their lanes to wait for a table's backlog. Each has a thread. */
    static final int MOST_ASIDE = 4096;

    /** Below this a request's place in its lane is limit enough, so uploads never hold up a commit or a lookup. */
    private static final long FREE_BYTES = 64 << 10;

    private static final long HEAP_PER_READ_ASIDE = 8 * FREE_BYTES;

    private static final int ACCOUNTS = HeapAccount.values().length;

    private static final Duration CUT_AFTER = Duration.ofSeconds(1);

    private static final Duration BETWEEN_LOOKS_FOR_STALLS = Duration.ofMillis(20);

    private record Occupancy(Places places, Set<Ticket> holders) {}

    private final Map<Lane, Occupancy> lanes = new EnumMap<>(Lane.class);
    private final Occupancy aside;
    private final Scheduler scheduler;
    private final Heap heap;
    private final RequestClaims memory;
    private volatile long noneStalledNanos = System.nanoTime();

    Admission(Scheduler scheduler, Heap heap) {
        this.scheduler = scheduler;
        this.heap = heap;
        memory = new RequestClaims(scheduler, heap);
        aside = new Occupancy(
                new Places(Math.clamp(heap.sizeOf(HeapAccount.ALL) / HEAP_PER_READ_ASIDE, 1, MOST_ASIDE)),
                ConcurrentHashMap.newKeySet());
        for (Lane lane : Lane.values()) {
            lanes.put(lane, new Occupancy(new Places(lane.maxConcurrent()), ConcurrentHashMap.newKeySet()));
        }
    }

    /** Tells whether the request has got a place, with which it must then be {@linkplain #admit admitted}. */
    CompletableFuture<Boolean> seekPlace(Lane lane) {
        Occupancy occupancy = Objects.requireNonNull(lanes.get(lane));
        if (occupancy.places().tryTake()) {
            return CompletableFuture.completedFuture(true);
        }
        if (lane != Lane.LOOKUP) {
            return cutSlowest(occupancy.holders())
                    ? occupancy.places().take(PATIENCE)
                    : CompletableFuture.completedFuture(false);
        }
        long now = System.nanoTime();
        if (now - noneStalledNanos > BETWEEN_LOOKS_FOR_STALLS.toNanos() && !cutSlowest(occupancy.holders())) {
            noneStalledNanos = now;
        }
        return occupancy.places().take(PATIENCE);
    }

    /** @param cut closes the request's connection */
    Ticket admit(Lane lane, boolean hasPlace, String path, Runnable cut) {
        if (!hasPlace) {
            throw overloaded(lane.maxConcurrent() + " requests of this kind are in progress");
        }
        Occupancy occupancy = Objects.requireNonNull(lanes.get(lane));
        Ticket ticket = new Ticket(lane, lane.accountOfBody(path), occupancy, cut);
        occupancy.holders().add(ticket);
        return ticket;
    }

    /** The request that has waited longest for its client, if any has for this long. */
    static Optional<Ticket> slowest(Collection<Ticket> tickets, Duration least) {
        return tickets.stream()
                .map(ticket -> Map.entry(ticket, ticket.pace.stalledFor()))
                .filter(stall -> stall.getValue().compareTo(least) >= 0)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    /** Returns false if none is stalled. */
    static boolean cutSlowest(Collection<Ticket> tickets) {
        Optional<Ticket> slowest = slowest(tickets, CUT_AFTER);
        slowest.ifPresent(ticket -> ticket.cut.run());
        return slowest.isPresent();
    }

    private static TidemarkException overloaded(String reason) {
        return ErrorCode.UNAVAILABLE.error(
                "This server is overloaded: " + reason + ". Try again, or use another server.");
    }

    /** One request's share. */
    final class Ticket implements AutoCloseable {
        final ClientPace pace = new ClientPace();

        private final Lane lane;
        private final HeapAccount bodies;
        private Occupancy occupancy;
        private final Runnable cut;

        /** By account, including what has since been moved to the slow clients'. */
        private final long[] granted = new long[ACCOUNTS];

        private long hugeReadOfBody;
        private boolean hasClaimed;

        private Ticket(Lane lane, HeapAccount bodies, Occupancy occupancy, Runnable cut) {
            this.bodies = bodies;
            this.lane = lane;
            this.occupancy = occupancy;
            this.cut = cut;
        }

        /** Makes room for a body of at least this size. */
        void allowBody(long bytes) {
            if (bytes > lane.maxBodyBytes()) {
                throw ErrorCode.TOO_LARGE.error("The request's body is over the limit of " + lane.maxBodyBytes()
                        + " bytes. Split it into several requests.");
            }
            reserve(bodies, lane.memoryFor(bytes), PATIENCE);
        }

        /** Nothing is claimed for the bytes of an upload, so they may only stream. */
        void requireWholeBodies() {
            if (lane == Lane.UPLOAD) {
                throw new IllegalStateException("A route of the lane " + lane + " must stream its body");
            }
        }

        /** Makes room for what the whole body turns into. */
        void allowParsing(byte[] body) {
            long bytes = lane.takesJson()
                    ? JsonSize.inHeap(body) + (bodies == HeapAccount.BODIES ? 0 : JsonSize.asKeys(body))
                    : 0;
            HeapAccount beyond = bodies == HeapAccount.BODIES ? HeapAccount.HUGE_BODIES : HeapAccount.HUGE_READS;
            refuseOver(
                    bodies, beyond, bytes, "The request's body has too many values", "Split it into several requests");
            reserve(bodies, bytes, PATIENCE);
            reserve(beyond, bytes - sizeOf(bodies), PATIENCE);
            hugeReadOfBody = granted[HeapAccount.HUGE_READS.ordinal()];
        }

        /** Makes room for what an answer takes as Parquet. */
        void allowAnswer(long bytes, Duration patience) {
            long withBody = bytes + hugeReadOfBody;
            refuseOver(
                    HeapAccount.LARGE_READS,
                    HeapAccount.HUGE_READS,
                    withBody,
                    "The answer is too large for Parquet",
                    "Ask for fewer columns or rows, use another format");
            reserve(HeapAccount.HUGE_READS, withBody - granted[HeapAccount.LARGE_READS.ordinal()], patience);
        }

        private void refuseOver(HeapAccount account, HeapAccount beyond, long bytes, String problem, String remedy) {
            long most = sizeOf(account) + sizeOf(beyond);
            if (bytes > most) {
                throw ErrorCode.TOO_LARGE.error(problem + ": it would take " + (bytes >> 20)
                        + " MiB of memory, and this server has " + (most >> 20) + " for it. " + remedy
                        + ", or give the servers more memory.");
            }
        }

        long sizeOf(HeapAccount account) {
            return heap.sizeOf(account);
        }

        /** Raises its claim to an estimate. One on more than there is gets all of it. */
        void reserve(HeapAccount account, long bytes, Duration patience) {
            long more = Math.min(bytes, sizeOf(account)) - granted[account.ordinal()];
            if (bytes > FREE_BYTES && more > 0) {
                hasClaimed = true;
                if (!memory.take(this, account, more, patience)) {
                    throw overloaded("other large requests hold its memory");
                }
                granted[account.ordinal()] += more;
            }
        }

        /** Some of its reply has gone out. */
        void noteProgress() {
            scheduler.deadline().renew();
        }

        /** With no room there, it keeps its place. */
        void stepAside() {
            if (!aside.holders().contains(this) && aside.places().tryTake()) {
                leavePlace();
                occupancy = aside;
                aside.holders().add(this);
            }
        }

        Runnable lend(List<HeapAccount> accounts, Duration patience) {
            long[] before = granted.clone();
            accounts.forEach(this::release);
            return () -> accounts.forEach(account -> reserve(account, before[account.ordinal()], patience));
        }

        void release(HeapAccount account) {
            if (granted[account.ordinal()] > 0) {
                granted[account.ordinal()] = 0;
                memory.release(this, account);
            }
        }

        @Override
        public void close() {
            if (hasClaimed) {
                memory.releaseAll(this);
            }
            leavePlace();
        }

        private void leavePlace() {
            occupancy.holders().remove(this);
            occupancy.places().giveBack();
        }
    }
}
