package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.s3.Refusals;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps bulk work just under S3's limits on the reads and the writes of a prefix. */
public final class PacedStore extends ForwardingStore {
    /** S3 divides its keys as it sees fit, so a table's partitions may well share one limit. */
    private static final Pattern PARTITION = Pattern.compile("(?<!/)/([^/]*=[^/]*|[0-9-]+)/");

    private record Prefix(String uri, boolean writes) {}

    private final Scheduler scheduler;
    private final Map<Prefix, PrefixPace> paces = new ConcurrentHashMap<>();

    public PacedStore(ObjectStore inner, Scheduler scheduler) {
        super(inner);
        this.scheduler = scheduler;
    }

    @Override
    protected ObjectStore holder(String location) {
        String uri = inner.uriOf(location);
        if (!Locations.isS3Uri(uri)) {
            return inner;
        }
        Matcher partition = PARTITION.matcher(uri);
        String prefix = uri.substring(0, partition.find() ? partition.start() : uri.lastIndexOf('/'));
        return new ForwardingStore(inner) {
            @Override
            protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                return paced(
                        paceOf(new Prefix(prefix, kind == RequestKind.PUT || kind == RequestKind.UPLOAD)), request);
            }
        };
    }

    private <T> T paced(PrefixPace pace, Supplier<T> request) {
        Duration wait = pace.takeTurn(scheduler.nanoTime());
        if (wait.isPositive()) {
            scheduler.sleep(wait);
        }
        T result = Refusals.heardBy(() -> pace.refused(scheduler.nanoTime()), request);
        pace.answered(scheduler.nanoTime());
        return result;
    }

    private PrefixPace paceOf(Prefix prefix) {
        long now = scheduler.nanoTime();
        if (!paces.containsKey(prefix)) {
            paces.values().removeIf(pace -> pace.isUnused(now));
        }
        return paces.computeIfAbsent(prefix, _ -> new PrefixPace(now));
    }
}
