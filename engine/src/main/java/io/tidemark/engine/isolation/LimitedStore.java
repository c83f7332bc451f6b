package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/** Background work's way to the stores. While commits flow, each endpoint that they use too has an {@link EndpointLimit}. */
public final class LimitedStore extends ForwardingStore {
    public static final int NO_LIMIT = 0;

    private final Scheduler scheduler;
    private final IntSupplier ceilingIfNearby;
    private final Map<String, LimitedEndpoint> endpoints = new ConcurrentHashMap<>();

    /** @param ceilingIfNearby the most requests in flight at a nearby endpoint, or {@link #NO_LIMIT} to lift every limit */
    public LimitedStore(ObjectStore inner, Scheduler scheduler, IntSupplier ceilingIfNearby) {
        super(inner);
        this.scheduler = scheduler;
        this.ceilingIfNearby = ceilingIfNearby;
    }

    /** The least of the limits, or zero while none applies. */
    public int leastLimit() {
        return limits()
                ? endpoints.values().stream()
                        .mapToInt(endpoint -> endpoint.limit())
                        .min()
                        .orElse(0)
                : 0;
    }

    @Override
    protected ObjectStore holder(String location) {
        if (!limits()) {
            return inner;
        }
        return inner.sharedEndpointOf(location)
                .<ObjectStore>map(name -> endpoints.computeIfAbsent(name, this::endpoint))
                .orElse(inner);
    }

    @Override
    public void delete(List<String> locations) {
        if (!limits()) {
            inner.delete(locations);
            return;
        }
        locations.stream()
                .collect(Collectors.groupingBy(this::holder, LinkedHashMap::new, Collectors.toList()))
                .forEach(ObjectStore::delete);
    }

    private boolean limits() {
        return ceilingIfNearby.getAsInt() != NO_LIMIT;
    }

    /** A folder has no queue, and a bucket on AWS is no one small machine, however quickly it answers. */
    private LimitedEndpoint endpoint(String name) {
        IntSupplier ceiling = distance().near() || Locations.isS3Uri(name) ? () -> Integer.MAX_VALUE : ceilingIfNearby;
        return new LimitedEndpoint(inner, scheduler, new EndpointLimit(scheduler, ceiling));
    }
}
