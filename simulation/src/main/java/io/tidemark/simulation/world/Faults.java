package io.tidemark.simulation.world;

import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** The faults in force: random ones at some rates, cut links, and pause points. At first there are none. */
public final class Faults {
    /**
     * Each is a probability for one call, or for one waking of a thread.
     *
     * @param logWrites apart from the others, because they are few and most depends on them
     * @param fates what may happen to a call that is hit
     */
    public record Rates(double store, double logWrites, double network, double threadStalls, List<Fate> fates) {
        static final Rates NONE = new Rates(0, 0, 0, 0, List.of());
    }

    private static final Duration UNTIL_SET_RIGHT = Duration.ofSeconds(2);

    static final Duration REWRITING = Duration.ofMillis(30);

    private record Link(String from, String to) {}

    private record Refusal(Predicate<Call> calls, Function<Call, TidemarkException> error) {}

    private final World world;
    private final List<Refusal> refusals = new ArrayList<>();
    private final List<Link> cuts = new ArrayList<>();
    private final List<Hold> holds = new ArrayList<>();
    private final List<String> hidden = new ArrayList<>();
    private final Map<String, Long> wrongBytes = new HashMap<>();
    private final List<Predicate<String>> swallowed = new ArrayList<>();
    private final List<String> locked = new ArrayList<>();
    private final List<String> unlisted = new ArrayList<>();
    private boolean storeLocksNames;
    private Rates rates = Rates.NONE;
    private Duration clockStop = Duration.ZERO;

    public Faults(World world) {
        this.world = world;
    }

    public void setRates(Rates changed) {
        rates = changed;
    }

    /** Loses what one sends to the other, replies included. */
    public void cut(String from, String to, Duration duration) {
        Link link = new Link(from, to);
        world.note(() -> "cut " + from + " > " + to + " for " + duration);
        cuts.add(link);
        world.after(duration, () -> cuts.remove(link));
    }

    /** Does nothing while another's clocks are behind, since a panel that no newcomer can reach needs one true clock. */
    public void stopClocks(SimulatedProcess process, Duration duration) {
        if (clockStop.isZero()) {
            world.reach(RarePath.CLOCKS_STOPPED);
            process.stopClocksFor(duration, UNTIL_SET_RIGHT);
            clockStop = duration;
            world.after(duration.plus(UNTIL_SET_RIGHT), () -> clockStop = Duration.ZERO);
        }
    }

    /** The time that one node may have failed to count during its last two seconds. */
    public Duration uncountedTime() {
        return clockStop;
    }

    /** Every node finds the object missing for a while. */
    public void hide(String location, Duration duration) {
        world.note(() -> "hid " + location + " for " + duration);
        hidden.add(location);
        world.after(duration, () -> hidden.remove(location));
    }

    /** For a while, every node reads one byte of the object inverted. */
    public void spoil(String location, long offset, Duration duration) {
        world.note(() -> "spoilt byte " + offset + " of " + location + " for " + duration);
        wrongBytes.put(location, offset);
        world.after(duration, () -> wrongBytes.remove(location));
    }

    public boolean harms(String location) {
        return wrongBytes.containsKey(location) || hidden.contains(location);
    }

    /** For a while, the store acknowledges puts to these locations and keeps nothing. */
    public void swallow(Predicate<String> locations, Duration duration) {
        swallowed.add(locations);
        world.after(duration, () -> swallowed.remove(locations));
    }

    /** For a while, the store answers these calls with an error. */
    public void refuse(Predicate<Call> calls, Function<Call, TidemarkException> error, Duration duration) {
        Refusal refusal = new Refusal(calls, error);
        refusals.add(refusal);
        world.after(duration, () -> refusals.remove(refusal));
    }

    void throwIfRefused(Call call) {
        for (Refusal refusal : refusals) {
            if (refusal.calls().test(call)) {
                throw refusal.error().apply(call);
            }
        }
    }

    boolean hides(Call call) {
        return call.verb() == Call.Verb.READ && hidden.contains(call.subject());
    }

    /** What a node gets in place of an object's bytes from an offset on. */
    byte[] asRead(String location, long offset, byte[] stored) {
        if (!(wrongBytes.get(location) instanceof Long wrong) || wrong < offset || wrong >= offset + stored.length) {
            return stored;
        }
        byte[] read = stored.clone();
        read[(int) (wrong - offset)] ^= (byte) 0xff;
        return read;
    }

    boolean swallows(String location) {
        boolean lost = swallowed.stream().anyMatch(locations -> locations.test(location));
        if (lost) {
            world.note(() -> "swallowed " + location);
            world.reach(RarePath.PUT_SWALLOWED);
        }
        return lost;
    }

    /** As on MinIO with several drives, listings lack an object while it is put again. That is so whenever the store has faults. */
    boolean unlistsWhileRewritten(String location) {
        if (rates.store() == 0 && rates.logWrites() == 0) {
            return false;
        }
        world.reach(RarePath.UNLISTED_WHILE_REWRITTEN);
        unlisted.add(location);
        world.after(REWRITING, () -> unlisted.remove(location));
        return true;
    }

    /** The same until the result is run. */
    public Runnable unlist(String location) {
        unlisted.add(location);
        return () -> unlisted.remove(location);
    }

    List<String> unlisted() {
        return unlisted;
    }

    /** As on MinIO, a name is then locked while a put-if-absent of it is on its way. Only pings wait for that. */
    public void letStoreLockNames() {
        storeLocksNames = true;
    }

    public boolean storeLocksNames() {
        return storeLocksNames;
    }

    boolean isLocked(String location) {
        return storeLocksNames && locked.contains(location);
    }

    boolean locking(String location, BooleanSupplier put) {
        locked.add(location);
        try {
            return put.getAsBoolean();
        } finally {
            locked.remove(location);
        }
    }

    public Hold holdNext(Predicate<Call> matches) {
        Hold hold = new Hold(matches);
        holds.add(hold);
        return hold;
    }

    public void heal() {
        rates = Rates.NONE;
        cuts.clear();
        hidden.clear();
        wrongBytes.clear();
        swallowed.clear();
        refusals.clear();
    }

    boolean isCut(String from, String to) {
        return !cuts.isEmpty() && cuts.contains(new Link(from, to));
    }

    /** Waits if the call is at a pause point. */
    Fate fateOf(SimulatedProcess sender, Call call) {
        for (Hold hold : holds) {
            if (hold.matches.test(call)) {
                holds.remove(hold);
                hold.caught.complete(call);
                return sender.await(hold.released);
            }
        }
        return strikes(call) ? world.dice().oneOf(rates.fates()) : Fate.DELIVERED;
    }

    boolean strikes(Call call) {
        if (call.verb() == Call.Verb.ASK) {
            return world.dice().chance(rates.network());
        }
        return world.dice()
                .chance(call.writes() && call.subject().startsWith("log/") ? rates.logWrites() : rates.store());
    }

    long threadStallNanos() {
        return world.dice().chance(rates.threadStalls())
                ? world.dice().millis(1, 3000).toNanos()
                : 0;
    }
}
