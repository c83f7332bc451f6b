package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Background work's way to the stores. While commits flow, each endpoint that they use too has an {@link EndpointLimit}. */
public final class LimitedStore extends ForwardingStore {
    public static final int NO_LIMIT = 0;

    private static final int UPLOAD_STEP_BYTES = 1 << 20;
    /** Deleting frees blocks, which holds up a disk's other writes. */
    private static final int DELETES_PER_STEP = 32;

    private final Scheduler scheduler;
    private final IntSupplier ceilingIfNearby;
    private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();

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
                        .mapToInt(endpoint -> endpoint.limit.limit())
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
    private Endpoint endpoint(String name) {
        IntSupplier ceiling = distance().near() || Locations.isS3Uri(name) ? () -> Integer.MAX_VALUE : ceilingIfNearby;
        return new Endpoint(inner, scheduler, new EndpointLimit(scheduler, ceiling));
    }

    private static final class Endpoint extends ForwardingStore {
        private final Scheduler scheduler;
        private final EndpointLimit limit;

        Endpoint(ObjectStore inner, Scheduler scheduler, EndpointLimit limit) {
            super(inner);
            this.scheduler = scheduler;
            this.limit = limit;
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            limit.enter();
            try {
                scheduler.giveWay();
                long startNanos = scheduler.nanoTime();
                T result = request.get();
                if (kind == RequestKind.READ || kind == RequestKind.GET || kind == RequestKind.PUT) {
                    took(kind == RequestKind.PUT, bytes.applyAsLong(result), startNanos);
                }
                return result;
            } finally {
                limit.leave();
            }
        }

        @Override
        public Upload upload(String location) {
            Upload upload = super.upload(location);
            return new Upload() {
                @Override
                public void write(byte[] bytes, int offset, int length) {
                    for (int done = 0; done < length; done += UPLOAD_STEP_BYTES) {
                        sendStep(upload, bytes, offset + done, Math.min(UPLOAD_STEP_BYTES, length - done));
                    }
                }

                @Override
                public void finish() {
                    upload.finish();
                }

                @Override
                public void close() {
                    upload.close();
                }
            };
        }

        @Override
        public void delete(List<String> locations) {
            locations.stream().gather(Gatherers.windowFixed(DELETES_PER_STEP)).forEach(super::delete);
        }

        /** A folder writes the bytes at once. A distant store gathers them, and the step that sends a part holds its place until that has gone. */
        private void sendStep(Upload upload, byte[] bytes, int offset, int length) {
            limit.enter();
            CompletableFuture<?> sent = CompletableFuture.completedFuture(true);
            try {
                scheduler.giveWay();
                long startNanos = scheduler.nanoTime();
                sent = upload.send(bytes, offset, length);
                if (distance().near()) {
                    took(true, length, startNanos);
                }
            } finally {
                sent.whenComplete((_, _) -> limit.leave());
            }
        }

        private void took(boolean write, long bytes, long startNanos) {
            limit.took(EndpointLimit.Kind.of(write, bytes), scheduler.nanoTime() - startNanos);
        }
    }
}
