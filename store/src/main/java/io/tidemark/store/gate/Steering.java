package io.tidemark.store.gate;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** How many places background work has at one endpoint. Each server's {@link Room} steers a limit, and the least holds. Not thread-safe. */
public final class Steering {
    /** The change of the limit's logarithm for a unit of slack. */
    public static final double GAIN = 0.15;

    static final int NO_LIMIT = Integer.MAX_VALUE;

    private static final int LEAST_FIRST_PLACES = 2;
    /** A store that takes this long begins with a place for each slot. A slower one's time is mostly travel. */
    private static final double NANOS_OF_A_NEARBY_STORE = 16e6;
    /** Only places in use have been shown to be harmless, so a calm spell must not let the next burst through. */
    private static final double MOST_PLACES_FOR_EACH_IN_USE = 1.5;

    /** A quicker store is computing for nearly all of a request's time. */
    public static final double NANOS_OF_A_QUICK_STORE = 4e6;

    /** One nearly fills a disk, and a commit's sync waits for all of them (journal/decisions/yielding-to-ingest.md). */
    private static final int WRITES_AT_A_DISK = 2;

    private static final double NANOS_OF_A_BURST = 0.3e9;
    private static final double MEMORY_OF_USE_NANOS = 20e9;

    static final long NEWS_LIFE_NANOS = Duration.ofSeconds(3).toNanos();

    private record Steered(double limit, Room room, long heardNanos) {}

    private final boolean isDisk;
    private final Map<String, Steered> byServer = new HashMap<>();
    private int ceiling = NO_LIMIT;
    private int inUse;
    private long changedNanos;
    private double meanInUse;
    private double mostInUse;

    Steering(boolean isDisk, long nowNanos) {
        this.isDisk = isDisk;
        this.changedNanos = nowNanos;
    }

    void heed(String server, Room room, int slots, long heardNanos) {
        Steered last = byServer.get(server);
        double first = Math.max(LEAST_FIRST_PLACES, slots * Math.pow(room.allowedNanos() / NANOS_OF_A_NEARBY_STORE, 2));
        double places;
        if (room.allowedNanos() == 0) {
            places = isDisk ? WRITES_AT_A_DISK : 1 + slots / 2;
        } else if (last == null || last.room.allowedNanos() == 0) {
            places = first;
        } else {
            double steered = last.limit * Math.exp(GAIN * (room.slack() - last.room.slack()));
            places = Math.max(1, Math.min(steered, Math.max(first, 1 + MOST_PLACES_FOR_EACH_IN_USE * mostInUse)));
        }
        byServer.put(server, new Steered(places, room, heardNanos));
    }

    void forget(String server) {
        byServer.remove(server);
    }

    /** It holds whatever the servers say. */
    void setCeiling(int places) {
        ceiling = places;
    }

    int limit(long nowNanos) {
        byServer.values().removeIf(steered -> nowNanos - steered.heardNanos > NEWS_LIFE_NANOS);
        int least = ceiling;
        for (Steered steered : byServer.values()) {
            least = Math.min(least, steered.room.measuring() ? 1 : (int) steered.limit);
        }
        return least;
    }

    boolean isQuick() {
        return byServer.values().stream()
                .map(steered -> steered.room.allowedNanos())
                .anyMatch(nanos -> nanos > 0 && nanos < NANOS_OF_A_QUICK_STORE);
    }

    void noteUse(int places, long nowNanos) {
        long passed = nowNanos - changedNanos;
        changedNanos = nowNanos;
        meanInUse = inUse + (meanInUse - inUse) * Math.exp(-passed / NANOS_OF_A_BURST);
        mostInUse = Math.max(meanInUse, mostInUse * Math.exp(-passed / MEMORY_OF_USE_NANOS));
        inUse = places;
    }
}
