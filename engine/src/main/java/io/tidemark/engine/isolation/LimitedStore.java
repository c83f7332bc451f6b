package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** One lane's way to the stores. Where the worker has a limit, each request takes a place under it. */
public final class LimitedStore extends ForwardingStore {
    private static final int UPLOAD_STEP_BYTES = 1 << 20;
    /** Deleting frees blocks, which holds up a disk's other writes. */
    private static final int DELETES_PER_STEP = 32;

    private final Scheduler scheduler;
    private final WorkerLimits limits;
    private final Lane lane;
    private final BooleanSupplier urgent;

    /** @param urgent whether callers wait for this lane's work, which then gets more places */
    public LimitedStore(
            ObjectStore inner, Scheduler scheduler, WorkerLimits limits, Lane lane, BooleanSupplier urgent) {
        super(inner);
        this.scheduler = scheduler;
        this.limits = limits;
        this.lane = lane;
        this.urgent = urgent;
    }

    @Override
    protected ObjectStore holder(String location) {
        return inner.capabilitiesOf(location)
                .queue()
                .<ObjectStore>flatMap(endpoint ->
                        limits.at(endpoint).map(limit -> new Limited(limit, WorkerLimits.isDisk(inner, endpoint))))
                .orElse(inner);
    }

    @Override
    public void delete(List<String> locations) {
        locations.stream()
                .collect(Collectors.groupingBy(
                        location -> inner.capabilitiesOf(location).queue(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(together -> holder(together.getFirst()).delete(together));
    }

    private final class Limited extends ForwardingStore {
        private final EndpointLimit limit;
        private final boolean writesOnly;

        Limited(EndpointLimit limit, boolean writesOnly) {
            super(LimitedStore.this.inner);
            this.limit = limit;
            this.writesOnly = writesOnly;
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            if (writesOnly && (kind == RequestKind.READ || kind == RequestKind.GET || kind == RequestKind.STAT)) {
                scheduler.giveWay();
                return request.get();
            }
            Runnable leave = takePlace();
            try {
                scheduler.giveWay();
                return request.get();
            } finally {
                leave.run();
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

        /** A folder writes the bytes at once. A bucket gathers them, and the step that sends a part holds its place until that has gone. */
        private void sendStep(Upload upload, byte[] bytes, int offset, int length) {
            Runnable leave = takePlace();
            CompletableFuture<?> sent = CompletableFuture.completedFuture(true);
            try {
                scheduler.giveWay();
                sent = upload.send(bytes, offset, length);
            } finally {
                sent.whenComplete((_, _) -> leave.run());
            }
        }

        private Runnable takePlace() {
            // Other lanes may go on while builds stand still, and can use the place meanwhile.
            scheduler.giveWay();
            return scheduler.await(limit.askForPlace(lane, urgent.getAsBoolean()));
        }
    }
}
