package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;

/** The requests to one endpoint, each of which takes a place under its limit. */
final class LimitedEndpoint extends ForwardingStore {
    private static final int UPLOAD_STEP_BYTES = 1 << 20;
    /** Deleting frees blocks, which holds up a disk's other writes. */
    private static final int DELETES_PER_STEP = 32;

    private final Scheduler scheduler;
    private final EndpointLimit limit;

    LimitedEndpoint(ObjectStore inner, Scheduler scheduler, EndpointLimit limit) {
        super(inner);
        this.scheduler = scheduler;
        this.limit = limit;
    }

    int limit() {
        return limit.limit();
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
