package io.tidemark.engine.pace;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Place;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One lane's way to the stores: at one pace to those that commits use too, and at another to those apart from ingest. */
public final class LaneStore extends ForwardingStore {
    private static final Duration LATELY = Duration.ofSeconds(1);
    private static final double NOTABLE_SHARE = 0.1;

    private final Scheduler scheduler;
    private final Throttle sharedThrottle;
    private final Throttle apartThrottle;
    private final ObjectStore apart;
    private volatile long usedSharedNanos;
    private volatile long usedApartNanos;

    public LaneStore(ObjectStore store, Scheduler scheduler) {
        this(store, scheduler, new Throttle(scheduler));
    }

    private LaneStore(ObjectStore store, Scheduler scheduler, Throttle sharedThrottle) {
        super(new PacedStore(store, sharedThrottle));
        this.scheduler = scheduler;
        this.sharedThrottle = sharedThrottle;
        this.apartThrottle = new Throttle(scheduler);
        this.apart = new PacedStore(store, apartThrottle);
        this.usedApartNanos = scheduler.nanoTime() - LATELY.toNanos();
        this.usedSharedNanos = usedApartNanos;
    }

    /** In {@link Load} a second. */
    public void setRates(double sharedRate, double apartRate) {
        sharedThrottle.setRate(sharedRate);
        apartThrottle.setSpacing(apartRate);
    }

    public StoreUse use() {
        double sharedHeld = sharedThrottle.heldShare();
        // A request may wait in the throttle for long after it has chosen its store.
        return new StoreUse(
                Math.max(sharedHeld, apartThrottle.heldShare()),
                lately(usedSharedNanos) || sharedHeld > NOTABLE_SHARE,
                lately(usedApartNanos));
    }

    @Override
    protected ObjectStore holder(String location) {
        if (isApartFromIngest(location)) {
            usedApartNanos = scheduler.nanoTime();
            return apart;
        }
        usedSharedNanos = scheduler.nanoTime();
        return inner;
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler readers) {
        return holder(excerpt.extent().location()).readParts(excerpt, readers);
    }

    @Override
    public void delete(List<String> locations) {
        Map<Boolean, List<String>> areApart =
                locations.stream().collect(Collectors.partitioningBy(this::isApartFromIngest));
        areApart.forEach((isApart, some) -> (isApart ? apart : inner).delete(some));
    }

    private boolean isApartFromIngest(String location) {
        return inner.placeOf(location) == Place.APART_FROM_INGEST;
    }

    private boolean lately(long nanos) {
        return scheduler.since(nanos).compareTo(LATELY) < 0;
    }
}
