package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Keeps background work from building a long queue at any store of a table that is in use. That gains the work nothing, and
 * every lookup would wait in it. Far looser than a {@link LimitedStore}, so the stores stay busy.
 */
public final class UncrowdedStore extends ForwardingStore {
    private final Scheduler scheduler;
    private final BooleanSupplier inUse;
    private final int leastPlaces;
    private final Map<String, LimitedEndpoint> endpoints = new ConcurrentHashMap<>();

    /** @param leastPlaces at each store, however crowded, which decides each lane's share of it */
    public UncrowdedStore(ObjectStore inner, Scheduler scheduler, BooleanSupplier inUse, int leastPlaces) {
        super(inner);
        this.scheduler = scheduler;
        this.inUse = inUse;
        this.leastPlaces = leastPlaces;
    }

    @Override
    protected ObjectStore holder(String location) {
        if (distance().near() || !inUse.getAsBoolean()) {
            return inner;
        }
        return endpoints.computeIfAbsent(
                Locations.bucketOf(inner.uriOf(location)),
                _ -> new LimitedEndpoint(inner, scheduler, EndpointLimit.againstLongQueues(scheduler, leastPlaces)));
    }
}
