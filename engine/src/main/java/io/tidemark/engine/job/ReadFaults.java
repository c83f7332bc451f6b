package io.tidemark.engine.job;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.store.Locations;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells one object that a store cannot read, as after bit rot, from an outage. Both give the same error. So this server
 * reads the object itself, and calls it damaged only if it keeps failing while its store serves others.
 */
public final class ReadFaults {
    /** How long an object must keep failing. */
    public enum Patience {
        /** For passing over a file, or for making derived data again. A mistake costs only time. */
        OF_UPKEEP(Duration.ofSeconds(10), Duration.ofSeconds(10), Duration.ofMinutes(10)),
        /** For what cannot be undone. */
        OF_A_LOSS(Duration.ofSeconds(30), Duration.ofMinutes(1), Duration.ofHours(1)),
        /** The same, where the owner says that access to the whole store is gone for good. */
        OF_A_VOUCHED_LOSS(Duration.ofSeconds(30), Duration.ofMinutes(1), Duration.ofHours(1));

        private final Duration withAnError;
        private final Duration withADenial;
        private final Duration withThrottling;

        Patience(Duration withAnError, Duration withADenial, Duration withThrottling) {
            this.withThrottling = withThrottling;
            this.withAnError = withAnError;
            this.withADenial = withADenial;
        }
    }

    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final Duration REMEMBERED_FOR = Duration.ofMinutes(2);
    private static final Duration LONGEST_GAP_IN_THROTTLING = Duration.ofMinutes(5);
    private static final int LEAST_LOOKS = 3;
    private static final int WITNESSES = 4;

    private static final int POSSIBLE_WITNESSES = 10_000;
    private static final int READ_BYTES = 4 << 20;

    private record Fault(long offset, TidemarkException error, long seenNanos) {}

    /** A time in which no look has got a byte of an object. */
    private record Throttling(long firstNanos, long lastNanos) {}

    private record Inquiry(String location, CompletableFuture<Optional<DamagedObjectException>> verdict) {}

    private static final class Withheld extends DamagedObjectException {
        Withheld(String location, TidemarkException fault) {
            super(location, "its store keeps failing to give it. " + fault.getMessage(), fault);
        }
    }

    private final Storage node;
    private final Map<String, Fault> proven = new ConcurrentHashMap<>();
    private final Map<String, Throttling> throttled = new ConcurrentHashMap<>();
    private final Map<String, Long> clearedAtNanos = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable Inquiry> inquiry = new AtomicReference<>();

    public ReadFaults(Storage node) {
        this.node = node;
    }

    /** Whether a store has failed to give an object, without saying that it is missing or changed. */
    public static boolean isOne(@Nullable Throwable failure) {
        return !(failure instanceof Withheld) && StoreFault.unreadIn(failure).isPresent();
    }

    /** Whether the store has only failed to give the object. Nothing says that it is gone or wrong. */
    public static boolean mayComeBack(DamagedObjectException damage) {
        return damage instanceof Withheld || StoreFault.behind(damage).isPresent();
    }

    /** The damage behind a failure, or else the failure itself. */
    public TidemarkException explained(TidemarkException failure, TableState state) {
        return !(failure instanceof DamagedObjectException)
                        && behind(failure, state).orElse(null) instanceof DamagedObjectException damage
                ? damage
                : failure;
    }

    /** The damage behind a failed read, if any. One object is looked into at a time, so an outage costs few requests. */
    public Optional<DamagedObjectException> behind(TidemarkException failure, TableState state) {
        if (StoreFault.is(StoreFault.Kind.AWAY, failure)) {
            return Optional.empty();
        }
        clearedAtNanos.values().removeIf(this::isOld);
        String location = StoreFault.unreadIn(failure)
                .filter(unread -> NamedObjects.has(state, unread))
                .orElse(null);
        if (location == null || clearedAtNanos.containsKey(location)) {
            return Optional.empty();
        }
        Inquiry mine = new Inquiry(location, new CompletableFuture<>());
        Inquiry running = inquiry.compareAndExchange(null, mine);
        if (running != null) {
            return running.location().equals(location) ? node.scheduler().await(running.verdict()) : Optional.empty();
        }
        Optional<DamagedObjectException> verdict = Optional.empty();
        try {
            verdict = lasting(state, location, Set.of(location), Patience.OF_UPKEEP);
            if (verdict.isEmpty()) {
                clearedAtNanos.put(location, node.scheduler().nanoTime());
            }
            return verdict;
        } catch (TidemarkException outage) {
            return Optional.empty();
        } finally {
            inquiry.set(null);
            mine.verdict().complete(verdict);
        }
    }

    /**
     * Runs a read of one object, and returns the damage that it meets. Throws if the fault may pass.
     *
     * @param suspects objects that cannot speak for their store
     */
    public Optional<DamagedObjectException> damageIn(
            TableState state, String location, Set<String> suspects, Patience patience, Runnable read) {
        for (boolean first = true; ; first = false) {
            try {
                read.run();
                return Optional.empty();
            } catch (TidemarkException e) {
                if (!isOne(e) && e instanceof DamagedObjectException damage) {
                    return Optional.of(damage);
                }
                if (!isOne(e) || !first) {
                    throw isOne(e) ? ErrorCode.UNAVAILABLE.error(e.getMessage(), e) : e;
                }
                Optional<DamagedObjectException> damage = lasting(state, location, suspects, patience);
                if (damage.isPresent()) {
                    return damage;
                }
            }
        }
    }

    /** Whether an object that was found unreadable still is. That takes one request. */
    boolean stillFails(String location) {
        if (proven.containsKey(location) && look(location, offsetOfFault(location)) instanceof Fault fault) {
            proven.put(location, fault);
            return true;
        }
        proven.remove(location);
        return false;
    }

    /** Nothing if the object can be read, or is plainly missing. Throws {@code unavailable} if its store is in trouble. */
    private Optional<DamagedObjectException> lasting(
            TableState state, String location, Set<String> suspects, Patience patience) {
        proven.values().removeIf(fault -> isOld(fault.seenNanos()));
        boolean known = patience == Patience.OF_UPKEEP && proven.containsKey(location);
        long startNanos = node.scheduler().nanoTime();
        Fault fault = look(location, offsetOfFault(location));
        for (int looks = 1; fault != null; looks++) {
            requireUnthrottled(fault, location, patience);
            Duration needed = timeToProve(fault, location, witnesses(state, location, suspects), patience);
            if (known
                    || (looks >= LEAST_LOOKS
                            && node.scheduler().since(startNanos).compareTo(needed) >= 0)) {
                proven.put(location, fault);
                return Optional.of(new Withheld(location, fault.error()));
            }
            node.scheduler().sleep(PAUSE);
            fault = look(location, fault.offset());
        }
        proven.remove(location);
        return Optional.empty();
    }

    /** A store throttles by prefix, so that it serves other objects proves nothing for a long time. */
    private void requireUnthrottled(Fault fault, String location, Patience patience) {
        if (StoreFault.is(StoreFault.Kind.AWAY, fault.error())) {
            throw fault.error();
        }
        TidemarkException refusal = fault.error();
        try {
            // The reply to a HEAD has no body that could say why it failed.
            read(new Slice(location, fault.offset(), 1));
        } catch (TidemarkException e) {
            refusal = StoreFault.is(StoreFault.Kind.THROTTLED, e) ? e : refusal;
        }
        if (StoreFault.is(StoreFault.Kind.THROTTLED, refusal)
                && !(throttled.get(location) instanceof Throttling time
                        && node.scheduler().since(time.firstNanos()).compareTo(patience.withThrottling) >= 0)) {
            throw refusal;
        }
    }

    private void read(Slice slice) {
        try {
            node.store().read(slice);
            throttled.remove(slice.location());
        } catch (TidemarkException e) {
            if (StoreFault.is(StoreFault.Kind.THROTTLED, e)) {
                long now = node.scheduler().nanoTime();
                throttled.values().removeIf(time -> now - time.lastNanos() > LONGEST_GAP_IN_THROTTLING.toNanos());
                throttled.merge(
                        slice.location(),
                        new Throttling(now, now),
                        (time, _) -> new Throttling(time.firstNanos(), now));
            }
            throw e;
        }
    }

    private Duration timeToProve(Fault fault, String location, List<String> witnesses, Patience patience) {
        boolean denied = StoreFault.is(StoreFault.Kind.DENIED, fault.error());
        // A lake's few files may all be rotten, and upkeep loses nothing by passing over them.
        boolean needsNoWitness = witnesses.isEmpty() || (patience == Patience.OF_UPKEEP && Locations.isUri(location));
        if (node.scheduler().map(witnesses, WITNESSES, this::isServed).contains(true)
                || (needsNoWitness && !denied && answersBeside(location))
                || (denied && patience == Patience.OF_A_VOUCHED_LOSS)) {
            return denied ? patience.withADenial : patience.withAnError;
        }
        throw ErrorCode.UNAVAILABLE.error(
                "Nothing shows that its store gives other objects. "
                        + fault.error().getMessage()
                        + (denied ? " If access is gone for good, give the file up with `--trust`." : ""),
                fault.error());
    }

    private long offsetOfFault(String location) {
        return proven.get(location) instanceof Fault fault ? fault.offset() : 0;
    }

    private @Nullable Fault look(String location, long from) {
        long offset = from;
        try {
            long size = node.store().stat(location).map(info -> info.size()).orElse(0L);
            for (; offset < size; offset += READ_BYTES) {
                read(new Slice(location, offset, Math.min(READ_BYTES, size - offset)));
            }
            return null;
        } catch (TidemarkException e) {
            return e instanceof DamagedObjectException && !StoreFault.is(StoreFault.Kind.DENIED, e)
                    ? null
                    : new Fault(offset, e, node.scheduler().nanoTime());
        }
    }

    private List<String> witnesses(TableState state, String location, Set<String> suspects) {
        String home = storeOf(location);
        List<String> others = NamedObjects.of(state)
                .filter(other -> !suspects.contains(other)
                        && !Twins.isOne(other)
                        && storeOf(other).equals(home))
                .distinct()
                .limit(POSSIBLE_WITNESSES)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(others, node.scheduler().random());
        return others.stream().limit(WITNESSES).toList();
    }

    /** Any folder of imported files may be a mount of its own. */
    private String storeOf(String location) {
        if (Locations.isS3Uri(location)) {
            return location.substring(0, location.indexOf('/', "s3://".length()));
        }
        if (Locations.isUri(location)) {
            return location.substring(0, location.lastIndexOf('/'));
        }
        String uri = node.store().uriOf(location);
        return uri.endsWith(location) ? uri.substring(0, uri.length() - location.length()) : uri;
    }

    /** As much is read as of the suspect, since a network in trouble may still carry short replies. */
    private boolean isServed(String witness) {
        try {
            return node.store()
                    .stat(witness)
                    .map(info -> node.store().read(new Slice(witness, 0, Math.min(READ_BYTES, info.size()))))
                    .isPresent();
        } catch (TidemarkException e) {
            return false;
        }
    }

    /** Whether the store knows the object, and can tell a reader that its neighbour does not exist. */
    private boolean answersBeside(String location) {
        try {
            node.store().stat(location);
            node.store().read(new Slice(location + ".absent", 0, 1));
            return true;
        } catch (TidemarkException e) {
            return e instanceof MissingObjectException;
        }
    }

    private boolean isOld(long nanos) {
        return node.scheduler().since(nanos).compareTo(REMEMBERED_FOR) > 0;
    }
}
