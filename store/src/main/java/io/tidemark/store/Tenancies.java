package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's {@link Tenancy} of each further store. Once it has lost one, it is no longer the cluster's, and uses no store. */
final class Tenancies {
    private static final Logger LOG = LoggerFactory.getLogger(Tenancies.class);
    private static final Duration WAIT_FOR_A_DOUBTFUL_STORE = Duration.ofSeconds(3);
    /** A bid waits for three renewals, so a worker alone sees any bid for one of four stores, and any for all of them. */
    private static final int STORES_WATCHED_AT_A_TIME = 2;

    private static final Set<RequestKind> CHANGES =
            Set.of(RequestKind.PUT, RequestKind.PUT_IF_ABSENT, RequestKind.UPLOAD, RequestKind.DELETE);

    private final StoreConfig config;
    private final Function<URI, ObjectStore> stores;
    private final Scheduler scheduler;
    private final Map<URI, Tenancy> byAddress = new LinkedHashMap<>();
    private final Set<URI> retired = ConcurrentHashMap.newKeySet();
    private volatile boolean enforced;
    private volatile boolean ended;

    Tenancies(StoreConfig config, Function<URI, ObjectStore> stores, Consumer<URI> checkClaim, Scheduler scheduler) {
        this.config = config;
        this.stores = stores;
        this.scheduler = scheduler;
        Function<URI, StorePlace> place = address -> new StorePlace(address, stores.apply(address), scheduler);
        config.addresses().stream()
                .skip(1)
                .forEach(address -> byAddress.put(
                        address,
                        new Tenancy(
                                place.apply(config.main()),
                                place.apply(address),
                                () -> checkClaim.accept(address),
                                scheduler)));
    }

    /**
     * For nodes, which delete. A writer only adds new objects, in the stores that a running server has named. Throws
     * {@code invalid} if a store is another main store's.
     * @param seen whether a store has just answered. One that is away is left until its first use.
     */
    void acquire(Predicate<URI> seen) {
        enforced = true;
        StorePlace main = new StorePlace(config.main(), stores.apply(config.main()), scheduler);
        Homes homes = new Homes(main);
        // Also with no further store, since a backup's descriptor names none.
        homes.requireLayout(config);
        if (byAddress.isEmpty()) {
            return;
        }
        Map<URI, CompletableFuture<?>> attempts = startAttempts();
        scheduler.awaitDone(
                CompletableFuture.allOf(attempts.values().toArray(CompletableFuture<?>[]::new)),
                WAIT_FOR_A_DOUBTFUL_STORE);
        attempts.forEach((address, attempt) -> {
            try {
                if (seen.test(address) || attempt.isDone()) {
                    scheduler.await(attempt);
                }
            } catch (TidemarkException e) {
                if (ClusterStore.stopsAStart(e)) {
                    throw e;
                }
            }
        });
        LayoutDescriptor.recordEncryption(config, main.store());
        if (!homes.isSettledOn(config)) {
            homes.settle(config);
        }
        if (attempts.values().stream().allMatch(attempt -> attempt.isDone() && !attempt.isCompletedExceptionally())) {
            try {
                main.noteOrigin();
            } catch (TidemarkException e) {
                // A full store must still start.
                LOG.debug("Cannot note the main store's origin: {}", e.getMessage());
            }
        }
    }

    /**
     * For a worker, which leaves each data and upload store until it first changes it. Returns false if it must {@link #acquire}
     * them now: as the first node with these addresses, or on a folder, whose identity is that of a machine's boot.
     */
    boolean acquireOnUse() {
        StorePlace main = new StorePlace(config.main(), stores.apply(config.main()), scheduler);
        if (main.isFolder() || byAddress.isEmpty() || !new Homes(main).isSettledExactlyOn(config)) {
            return false;
        }
        enforced = true;
        StorePlace.Main here = main.asMain();
        byAddress.values().forEach(tenancy -> tenancy.expect(here));
        if (config.log() != null) {
            Objects.requireNonNull(byAddress.get(config.log())).require();
        }
        return true;
    }

    /** For a node, before {@link #acquire}. It is asked only where the stores cannot tell an original from its copy. */
    void consult(Supplier<RememberedStore> remembered) {
        byAddress.values().forEach(tenancy -> tenancy.consult(remembered));
    }

    /** For a move, which must not be recorded while any store may still be refused. */
    void acquireEvery() {
        startAttempts().values().forEach(scheduler::await);
    }

    /** As {@link Stores#takeFurtherStores}. */
    List<URI> takeOver() {
        byAddress.keySet().forEach(this::offer);
        ObjectStore main = stores.apply(config.main());
        List<ObjectInfo> earlierMarks = main.list(StorePlace.MARKS, Integer.MAX_VALUE);
        List<URI> taken = new ArrayList<>();
        startAttempts().forEach((address, attempt) -> {
            try {
                scheduler.await(attempt);
                taken.add(address);
            } catch (TidemarkException e) {
                if (ClusterStore.stopsAStart(e)) {
                    throw e;
                }
                LOG.warn("Cannot take {}. {}", address, e.getMessage());
            }
        });
        // They would say that nodes have run here, and the first node may still move some of the stores.
        main.delete(main.list(StorePlace.MARKS, Integer.MAX_VALUE).stream()
                .filter(mark -> !earlierMarks.contains(mark))
                .map(ObjectInfo::location)
                .toList());
        return taken;
    }

    /** The operator has said that this store is for this main store. */
    void offer(URI address) {
        Objects.requireNonNull(byAddress.get(address)).offer();
    }

    /** Changes no record, so that a node which one store refuses has not taken another. */
    void requireNoOtherOwner() {
        inUse().values().forEach(Tenancy::requireNoOtherOwner);
    }

    private Map<URI, CompletableFuture<?>> startAttempts() {
        Map<URI, CompletableFuture<?>> attempts = new LinkedHashMap<>();
        inUse().forEach((address, tenancy) -> attempts.put(address, scheduler.start(tenancy::require)));
        return attempts;
    }

    /** So that no commit waits for a renewal, and bids are turned down while a cluster is idle or has older servers. */
    void keepRenewing() {
        byAddress.forEach(this::renewSoon);
    }

    /** For a worker, which turns bids down while it has no server to do so. It looks at a few stores at a time, in turn. */
    void watchForBids(BooleanSupplier alone) {
        if (!byAddress.isEmpty()) {
            watchSoon(alone, scheduler.random().nextInt(byAddress.size()));
        }
    }

    private void watchSoon(BooleanSupplier alone, int first) {
        scheduler.after(Tenancy.RENEWAL_INTERVAL, () -> {
            List<Tenancy> all = List.copyOf(inUse().values());
            if (ended || all.isEmpty() || reportsLoss(all)) {
                return;
            }
            int watched = alone.getAsBoolean() ? Math.min(STORES_WATCHED_AT_A_TIME, all.size()) : 0;
            watchSoon(alone, (first + watched) % all.size());
            for (int i = 0; i < watched; i++) {
                Tenancy looked = all.get((first + i) % all.size());
                scheduler.start(() -> {
                    // A newcomer bids for all its stores at once.
                    if (tryToRenew(looked)) {
                        all.forEach(other -> scheduler.start(() -> tryToRenew(other)));
                    }
                });
            }
        });
    }

    /** Whatever is at that address from now on is none of the cluster's business. */
    void retire(URI address) {
        retired.add(address);
    }

    private Map<URI, Tenancy> inUse() {
        Map<URI, Tenancy> left = new LinkedHashMap<>(byAddress);
        left.keySet().removeAll(retired);
        return left;
    }

    void end() {
        ended = true;
    }

    ObjectStore guarded(URI address) {
        return byAddress.isEmpty() ? stores.apply(address) : new Guarded(address);
    }

    static ObjectStore unguarded(ObjectStore store) {
        return store instanceof Guarded guarded ? guarded.plain() : store;
    }

    private void renewSoon(URI address, Tenancy tenancy) {
        scheduler.after(Tenancy.RENEWAL_INTERVAL, () -> {
            if (ended || retired.contains(address)) {
                return;
            }
            tryToRenew(tenancy);
            if (!reportsLoss(List.of(tenancy))) {
                renewSoon(address, tenancy);
            }
        });
    }

    /** Returns whether it turned a bid down. */
    private static boolean tryToRenew(Tenancy tenancy) {
        try {
            return tenancy.renew();
        } catch (RuntimeException e) {
            // The next change tries for itself, and reports what it meets.
            LOG.debug("Cannot check who owns a store: {}", e.getMessage());
            return false;
        }
    }

    private static boolean reportsLoss(List<Tenancy> tenancies) {
        Optional<String> loss =
                tenancies.stream().flatMap(tenancy -> tenancy.loss().stream()).findFirst();
        loss.ifPresent(why -> LOG.error("{}", why));
        return loss.isPresent();
    }

    private void requireNoLoss() {
        for (Tenancy tenancy : byAddress.values()) {
            if (tenancy.loss().isPresent()) {
                throw ErrorCode.UNAVAILABLE.error(tenancy.loss().get());
            }
        }
    }

    private final class Guarded extends ForwardingStore {
        private final URI address;

        Guarded(URI address) {
            super(stores.apply(address));
            this.address = address;
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            requireNoLoss();
            if (CHANGES.contains(kind)) {
                requireTenancy();
            }
            return request.get();
        }

        @Override
        public List<Unfinished> discardUnfinished(List<String> folders, Predicate<Unfinished> doomed) {
            requireNoLoss();
            requireTenancy();
            return inner.discardUnfinished(folders, doomed);
        }

        @Override
        public List<OldVersion> eraseOldVersions(String folder, long deletedByMillis, Predicate<String> spared) {
            requireNoLoss();
            requireTenancy();
            return inner.eraseOldVersions(folder, deletedByMillis, spared);
        }

        ObjectStore plain() {
            return inner;
        }

        private void requireTenancy() {
            Tenancy tenancy = byAddress.get(address);
            try {
                if (enforced && tenancy != null) {
                    tenancy.require();
                }
            } catch (TidemarkException e) {
                // It says nothing of the object that was to be changed.
                throw e.code() == ErrorCode.UNAVAILABLE ? e : ErrorCode.UNAVAILABLE.error(e.getMessage());
            }
        }
    }
}
