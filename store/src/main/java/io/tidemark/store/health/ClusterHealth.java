package io.tidemark.store.health;

import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges each store by the process's own requests. One that limps is passed over, so it gets no more of them, and is
 * probed in the background until it is well. That happens only while somebody asks, so this owns no thread.
 */
public final class ClusterHealth implements StoreHealth {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterHealth.class);
    private static final int TIMES_SLOWER = 3;
    private static final Duration LEAST_DIFFERENCE = Duration.ofMillis(10);

    /** The others must carry the load. Passing over every busy store would send all of it to one, and make that the slowest. */
    private static final int STORES_FOR_EACH_SLOW_ONE_PASSED_OVER = 3;

    private static final Duration UNNOTICED_DIFFERENCE = Duration.ofMillis(2);
    /** Only writes show that a store is quick again. */
    private static final double LEAST_SHARE = 0.1;

    private static final Duration QUICK = Duration.ofMillis(500);
    private static final Duration FIRST_REST = Duration.ofSeconds(3);
    private static final Duration LONGEST_REST = Duration.ofSeconds(30);
    private static final Duration PROBE_PAUSE = Duration.ofSeconds(1);

    private static final Duration FAILING = Duration.ofNanos(Long.MAX_VALUE);

    private final Scheduler scheduler;
    private final List<Member> members = new ArrayList<>();
    private final Function<String, ObjectStore> named;
    private final Function<String, ObjectStore> holder;
    private final Runnable learnOfRetirements;
    private volatile boolean looksAtIdleStores = true;

    /**
     * @param groups the stores among which a name chooses
     * @param vital those that no other can stand in for
     * @param named the store to which a name leads
     * @param holder the same, or the heir of one that is retired
     */
    public ClusterHealth(
            Scheduler scheduler,
            List<WatchedStore> stores,
            List<List<WatchedStore>> groups,
            List<WatchedStore> vital,
            Function<String, ObjectStore> named,
            Function<String, ObjectStore> holder,
            Runnable learnOfRetirements) {
        this.learnOfRetirements = learnOfRetirements;
        this.scheduler = scheduler;
        this.named = named;
        this.holder = holder;

        stores.forEach(store -> members.add(new Member(store, vital.contains(store))));
        for (Member member : members) {
            members.stream()
                    .filter(other -> !other.equals(member)
                            && groups.stream()
                                    .anyMatch(group -> group.contains(member.store) && group.contains(other.store)))
                    .forEach(member.peers::add);
        }
    }

    /** From now on it judges a store only by the requests that the process has for it. */
    public void leaveIdleStores() {
        looksAtIdleStores = false;
    }

    public void lookAtIdleStores() {
        if (looksAtIdleStores) {
            troubles();
        }
    }

    @Override
    public boolean hasChoice() {
        return members.stream().anyMatch(member -> !member.peers.isEmpty());
    }

    @Override
    public boolean hasChoiceFor(String location) {
        return holderIs(location, member -> member.peersInUse().findAny().isPresent());
    }

    @Override
    public boolean shouldPassOver(String location) {
        return holderIs(location, Member::isPassedOver);
    }

    @Override
    public boolean declines(String location) {
        return holderIs(
                location, member -> member.isPassedOver() || scheduler.random().nextDouble() >= member.share());
    }

    private boolean holderIs(String location, Predicate<Member> test) {
        return hasChoice() && memberOf(location).filter(test).isPresent();
    }

    private Optional<Member> memberOf(String location) {
        return memberOf(location, named);
    }

    private Optional<Member> memberOf(String location, Function<String, ObjectStore> route) {
        if (members.size() == 1 || Locations.isUri(location)) {
            return Optional.empty();
        }
        ObjectStore store = route.apply(location);
        return members.stream().filter(member -> member.store.equals(store)).findFirst();
    }

    @Override
    public boolean crowds(String location, String other) {
        return shareAStoreBeside(location, other, peer -> !peer.isPassedOver());
    }

    @Override
    public boolean crowdsWithoutNeed(String location, String other) {
        return shareAStoreBeside(
                location, other, peer -> !peer.isPassedOver() || !(peer.store.isRetired() || peer.store.isFailing()));
    }

    private boolean shareAStoreBeside(String location, String other, Predicate<Member> usable) {
        return hasChoice()
                && memberOf(location, holder)
                        .filter(member -> member.store.equals(holder.apply(other))
                                && member.peers.stream().anyMatch(usable))
                        .isPresent();
    }

    @Override
    public boolean hasFurtherStores() {
        return members.stream().anyMatch(member -> member.store.presence().isPresent());
    }

    @Override
    public OptionalInt furtherStoreOf(String location) {
        return memberOf(location).filter(member -> member.store.presence().isPresent()).stream()
                .mapToInt(members::indexOf)
                .findFirst();
    }

    @Override
    public List<Standing> standings() {
        return members.stream().map(member -> member.store.standing()).toList();
    }

    @Override
    public void learnOfRetirements() {
        if (hasFurtherStores()) {
            learnOfRetirements.run();
        }
    }

    @Override
    public Standing standingOf(String location) {
        return memberOf(location).map(member -> member.store.standing()).orElse(Standing.IN_USE);
    }

    @Override
    public boolean wasIn(String store, String location) {
        return memberOf(location)
                .filter(member -> member.store.isRetired()
                        && member.store.uriOf("").equals(Locations.asFolder(Locations.withoutOptions(store))))
                .isPresent();
    }

    @Override
    public void failIfAway(String location) {
        try {
            memberOf(location, holder).ifPresent(member -> member.store.failIfAway());
        } catch (StoreFault away) {
            throw away.ofReading(location, holder.apply(location).uriOf(location));
        }
    }

    @Override
    public Optional<TidemarkException> longSilenceOf(String location) {
        return !Locations.isUri(location) && holder.apply(location) instanceof WatchedStore store
                ? store.longSilence()
                : Optional.empty();
    }

    @Override
    public void requireClaimBeside(String location) {
        if (mayBeSwapped(location)) {
            WatchedStore.requireClaim(holder.apply(location));
            return;
        }
        // No record can be written while the store of the log is blank.
        memberOf(location, holder)
                .filter(member -> !member.store.equals(holder.apply("log/")))
                .ifPresent(member -> WatchedStore.requireClaim(member.store));
    }

    @Override
    public boolean mayBeSwapped(String location) {
        return !Locations.isUri(location)
                && holder.apply(location).capabilitiesOf(location).mayBeSwapped();
    }

    @Override
    public boolean logsAreClaimed() {
        return !logsMayBeBlank()
                || holder.apply("log/").stat(WatchedStore.CLAIM).isPresent();
    }

    @Override
    public boolean logsMayBeBlank() {
        return holder.apply("log/").capabilitiesOf("log/").mayBeBlank();
    }

    @Override
    public List<StoreTrouble> silences() {
        return inUse().filter(member -> member.store.isSilent())
                .map(member -> member.troubleOf(new Outstanding.Trouble(member.store.whySilent())))
                .toList();
    }

    private Stream<Member> inUse() {
        return members.stream().filter(member -> !member.store.isRetired());
    }

    @Override
    public List<StoreTrouble> troubles() {
        return inUse().flatMap(member -> member.trouble().stream()).toList();
    }

    @Override
    public boolean isQuick(int store) {
        return !members.get(store).store.isRetired()
                && members.get(store)
                        .store
                        .probe()
                        .filter(time -> time.compareTo(QUICK) < 0)
                        .isPresent();
    }

    private static boolean isFarSlower(Duration time, Duration other) {
        return time.compareTo(other.multipliedBy(TIMES_SLOWER).plus(LEAST_DIFFERENCE)) > 0;
    }

    private final class Member {
        private final WatchedStore store;
        private final boolean vital;
        private final List<Member> peers = new ArrayList<>();
        private volatile boolean limping;

        /** While it limps, how long it last took. */
        private volatile Duration slowness = Duration.ZERO;

        private boolean probing;
        private boolean reported;
        private long nextProbeNanos;
        private long wellSinceNanos = scheduler.nanoTime() - LONGEST_REST.toNanos();
        private Duration rest = FIRST_REST;

        Member(WatchedStore store, boolean vital) {
            this.store = store;
            this.vital = vital;
        }

        boolean isPassedOver() {
            List<Member> peers = peersInUse().toList();
            if (store.isRetired()) {
                return !peers.isEmpty();
            }
            if (!limps()) {
                return false;
            }
            List<Member> limpers = peers.stream().filter(Member::limps).toList();
            if (slowness.equals(FAILING)) {
                return limpers.stream()
                                .filter(peer -> peer.slowness.equals(FAILING))
                                .count()
                        < peers.size();
            }
            Comparator<Member> bySlowness = Comparator.<Member, Duration>comparing(member -> member.slowness)
                    .thenComparing(members::indexOf);
            long worse = limpers.stream()
                    .filter(peer -> bySlowness.compare(peer, this) > 0)
                    .count();
            return limpers.size() < peers.size()
                    && worse < Math.max(1, (peers.size() + 1) / STORES_FOR_EACH_SLOW_ONE_PASSED_OVER);
        }

        synchronized boolean limps() {
            if (!limping && (store.hasStumbled() || lagsBehind())) {
                slowness = store.hasStumbled()
                        ? Outstanding.LATE
                        : store.usualWrite().orElse(Duration.ZERO);
                limping = true;
                // A store may pass the probes and still fail real requests.
                boolean relapse = scheduler.since(wellSinceNanos).compareTo(LONGEST_REST) < 0;
                rest = relapse ? Collections.min(List.of(rest.multipliedBy(2), LONGEST_REST)) : FIRST_REST;
                nextProbeNanos = scheduler.nanoTime() + rest.toNanos();
            }
            if (limping && store.isFailing()) {
                slowness = FAILING;
            }
            if (limping && !probing && scheduler.nanoTime() - nextProbeNanos >= 0) {
                probing = true;
                scheduler.fork(this::isWell).whenComplete((well, failure) -> probed(Boolean.TRUE.equals(well)));
            }
            return limping;
        }

        synchronized Optional<StoreTrouble> trouble() {
            store.presence().filter(any -> looksAtIdleStores).ifPresent(Presence::look);
            Optional<StoreTrouble> now = store.presence()
                    .filter(Presence::hasLasted)
                    .flatMap(Presence::absence)
                    .map(why -> new Outstanding.Trouble(why))
                    .or(store::lastingTrouble)
                    .map(this::troubleOf);
            limps();
            if (now.isPresent() != reported) {
                reported = now.isPresent();
                now.ifPresentOrElse(
                        found -> LOG.warn("{}", found.problem()),
                        () -> LOG.info("The store {} works again", store.uriOf("")));
            }
            return now;
        }

        StoreTrouble troubleOf(Outstanding.Trouble trouble) {
            return new StoreTrouble(
                    members.indexOf(this),
                    "The store " + store.uriOf("") + (trouble.failing() ? " fails." : " is slow."),
                    trouble.problem(),
                    trouble.failing(),
                    vital,
                    store.troublesLogPuts(),
                    trouble.usual());
        }

        private Stream<Member> peersInUse() {
            return peers.stream().filter(peer -> !peer.store.isRetired());
        }

        /** Of a quick store's new objects. The square lets a store of half the capacity settle at a short queue. */
        double share() {
            double ratio = store.usualWrite()
                    .flatMap(own -> usualWriteOfPeers()
                            .map(usual ->
                                    (double) usual.plus(UNNOTICED_DIFFERENCE).toNanos() / Math.max(1, own.toNanos())))
                    .orElse(1.0);
            return Math.max(ratio * ratio, LEAST_SHARE);
        }

        private boolean lagsBehind() {
            return store.usualWrite()
                    .flatMap(own -> usualWriteOfPeers().filter(usual -> isFarSlower(own, usual)))
                    .isPresent();
        }

        /** The middle one, since among many some are always quick by chance. */
        private Optional<Duration> usualWriteOfPeers() {
            List<Duration> others = wellPeers()
                    .flatMap(peer -> peer.usualWrite().stream())
                    .sorted()
                    .toList();
            return others.isEmpty() ? Optional.empty() : Optional.of(others.get((others.size() - 1) / 2));
        }

        private Stream<WatchedStore> wellPeers() {
            return peersInUse().filter(peer -> !peer.limping).map(peer -> peer.store);
        }

        private boolean isWell() {
            Optional<Duration> time = store.probe();
            slowness = time.orElse(FAILING);
            return time.filter(own -> own.compareTo(Outstanding.LATE) < 0)
                    .filter(own -> wellPeers()
                            .findFirst()
                            .flatMap(WatchedStore::probe)
                            .filter(other -> isFarSlower(own, other))
                            .isEmpty())
                    .isPresent();
        }

        private synchronized void probed(boolean well) {
            probing = false;
            nextProbeNanos = scheduler.nanoTime() + PROBE_PAUSE.toNanos();
            if (well) {
                store.forget();
                limping = false;
                wellSinceNanos = scheduler.nanoTime();
            }
        }
    }
}
