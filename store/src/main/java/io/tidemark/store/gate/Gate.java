package io.tidemark.store.gate;

import io.tidemark.core.Errand;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Urgency;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Every attempt of this process at one endpoint passes here. It waits for its turn at its prefix, whose {@link PrefixPace} refusals
 * steer, and background work then waits for one of the {@link Places}, which the servers' pings steer. It waits on its own thread,
 * and the gate makes no request.
 */
public final class Gate {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
    private static final long LEAST_NANOS_BETWEEN_TURNS = Duration.ofMillis(2).toNanos();
    /** Fewer than it takes to steer a pace, so that one object which is always refused slows nothing else. */
    private static final int TELLING_REFUSALS = 2;

    private static final int LEAST_PACES_TO_PRUNE = 64;

    private final Scheduler scheduler;
    private final Places places;
    private final Map<Prefix, PrefixPace> paces = new HashMap<>();
    private int pacesToPrune = LEAST_PACES_TO_PRUNE;
    private long passes;

    Gate(Scheduler scheduler, boolean isDisk) {
        this.scheduler = scheduler;
        this.places = new Places(new Steering(isDisk, scheduler.nanoTime()));
    }

    /** @param bytes that it sends */
    public Request request(Prefix prefix, long bytes, Errand errand) {
        return new Request(prefix, bytes, errand);
    }

    /** Whether a further copy of a request would take nobody's turn or place, and would repeat no refused request. */
    public synchronized boolean hasSpareRoom(Prefix prefix, Urgency urgency) {
        long now = scheduler.nanoTime();
        PrefixPace pace = paces.get(prefix);
        return (pace == null || pace.hasSpareRoom(now)) && (!urgency.isBackground() || places.hasSpare(now));
    }

    /** Whether commits are using this store, and it is so quick that one large put would hold them up. */
    public synchronized boolean suffersFromBursts() {
        return places.steering.isQuick();
    }

    /** Of the places for background work, or zero while there is none. */
    public synchronized int limit() {
        int limit = places.steering.limit(scheduler.nanoTime());
        return limit == Steering.NO_LIMIT ? 0 : limit;
    }

    synchronized void steer(Consumer<Steering> change) {
        change.accept(places.steering);
        places.admit(scheduler.nanoTime());
    }

    private PrefixPace paceOf(Prefix prefix) {
        long now = scheduler.nanoTime();
        if (paces.size() >= pacesToPrune) {
            paces.values().removeIf(pace -> pace.isUnused(now));
            pacesToPrune = Math.max(LEAST_PACES_TO_PRUNE, 2 * paces.size());
        }
        return paces.computeIfAbsent(prefix, unused -> new PrefixPace(now));
    }

    private void giveTurns(PrefixPace pace, PrefixPace.Flow flow) {
        long now = scheduler.nanoTime();
        pace.review(now);
        while (!flow.line.isEmpty() && flow.nanosUntilTurn(now) <= 0) {
            flow.takeTurn(now);
            Pass pass = flow.line.take(any -> true).orElseThrow();
            if (pass.urgency.isBackground()) {
                places.ask(pass);
            } else {
                pass.granted.complete(true);
            }
        }
        places.admit(now);
        if (!flow.line.isEmpty() && !flow.timed) {
            flow.timed = true;
            scheduler.after(Duration.ofNanos(Math.max(LEAST_NANOS_BETWEEN_TURNS, flow.nanosUntilTurn(now))), () -> {
                synchronized (this) {
                    flow.timed = false;
                    giveTurns(pace, flow);
                }
            });
        }
    }

    /** One attempt, from when it asks until it ends. */
    static final class Pass {
        final CompletableFuture<Boolean> granted = new CompletableFuture<>();
        final Prefix prefix;
        final Urgency urgency;
        final long bytes;
        final long number;
        int places;
        long sentNanos;

        private Pass(Prefix prefix, Urgency urgency, long bytes, long number) {
            this.prefix = prefix;
            this.urgency = urgency;
            this.bytes = bytes;
            this.number = number;
        }
    }

    /** All the attempts of one request, made by one thread. */
    public final class Request implements AutoCloseable {
        private final Prefix prefix;
        private final long bytes;
        private final Errand errand;
        private int refusals;

        private Request(Prefix prefix, long bytes, Errand errand) {
            this.prefix = prefix;
            this.bytes = bytes;
            this.errand = errand;
        }

        /** Returns when the next attempt may go. It has its place until the result is closed. The wait obeys the thread's deadline. */
        public Scheduler.Bound enter() {
            if (errand.urgency() == Urgency.COMMIT) {
                // On busy cores even a wait for the gate's lock can be long.
                return () -> {};
            }
            Pass pass;
            PrefixPace pace;
            PrefixPace.Flow flow;
            synchronized (Gate.this) {
                pass = new Pass(prefix, errand.urgency(), bytes, passes++);
                pace = paceOf(prefix);
                flow = pace.flowOf(pass.urgency);
                flow.line.add(pass);
                giveTurns(pace, flow);
            }
            Scheduler.Bound place = () -> leave(flow, pass);
            TimeInLine time = TimeInLine.ofThisThread();
            time.setStanding(true, scheduler.nanoTime());
            try {
                while (!pass.granted.isDone() && !scheduler.awaitInLine(pass.granted, BETWEEN_LOOKS)) {
                    // Requests stall and servers fall silent with no event to tell of it.
                    synchronized (Gate.this) {
                        giveTurns(pace, flow);
                    }
                }
                errand.giveWay().run();
                return place;
            } catch (RuntimeException | Error e) {
                place.close();
                throw e;
            } finally {
                time.setStanding(false, scheduler.nanoTime());
            }
        }

        private void leave(PrefixPace.Flow flow, Pass pass) {
            synchronized (Gate.this) {
                long now = scheduler.nanoTime();
                flow.line.remove(pass);
                places.leave(pass, now);
                places.admit(now);
            }
        }

        /** An error is an answer too, unless it asks for fewer requests. */
        public void answered() {
            if (errand.urgency() == Urgency.COMMIT && refusals == 0) {
                return;
            }
            synchronized (Gate.this) {
                paceOf(prefix).answered(errand.urgency(), scheduler.nanoTime());
            }
        }

        /** Returns whether other requests are being refused there too. */
        public boolean refused() {
            synchronized (Gate.this) {
                PrefixPace pace = paceOf(prefix);
                pace.countRefusedRequests(refusals == 0 ? 1 : 0);
                pace.refused(errand.urgency(), ++refusals <= TELLING_REFUSALS, scheduler.nanoTime());
                return pace.isCrowded(scheduler.nanoTime());
            }
        }

        @Override
        public void close() {
            if (refusals > 0) {
                synchronized (Gate.this) {
                    paceOf(prefix).countRefusedRequests(-1);
                }
            }
        }
    }
}
