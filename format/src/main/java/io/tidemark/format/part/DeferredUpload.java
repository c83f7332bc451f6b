package io.tidemark.format.part;

import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds bytes back until the upload has a name, so that encoding can begin before the table's spec has arrived. Where
 * stores can be passed over it holds all of a small file, which can then be put under another name if need be.
 */
final class DeferredUpload extends Upload {
    private static final int MOST_MOVABLE_BYTES = 16 << 20;

    private final Scheduler scheduler;
    private final ObjectStore store;
    private final CompletableFuture<String> location;
    private final ByteArrayOutputStream early = new ByteArrayOutputStream();
    private @Nullable Upload upload;

    DeferredUpload(Scheduler scheduler, ObjectStore store, CompletableFuture<String> location) {
        this.scheduler = scheduler;
        this.store = store;
        this.location = location;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (upload == null && (!location.isDone() || staysMovable(length))) {
            early.write(bytes, offset, length);
        } else {
            opened().write(bytes, offset, length);
        }
    }

    @Override
    public void finish() {
        opened().finish();
    }

    @Override
    public void close() {
        if (upload != null) {
            upload.close();
        }
    }

    /** All that was written, if none of it has gone to a store and another could take it. */
    Optional<byte[]> movable() {
        return upload == null && staysMovable(0) ? Optional.of(early.toByteArray()) : Optional.empty();
    }

    private boolean staysMovable(int more) {
        return store.health().hasChoice() && (long) early.size() + more <= MOST_MOVABLE_BYTES;
    }

    private Upload opened() {
        if (upload == null) {
            upload = store.upload(scheduler.await(location));
            upload.write(early.toByteArray(), 0, early.size());
        }
        return upload;
    }
}
