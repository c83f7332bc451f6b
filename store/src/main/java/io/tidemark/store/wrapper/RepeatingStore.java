package io.tidemark.store.wrapper;

import io.tidemark.core.Deadline;
import io.tidemark.core.Errand;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** May send a get, a stat or a small read more than once. */
public abstract class RepeatingStore extends ForwardingStore {

    public static final int SMALL_READ_BYTES = 512 * 1024;

    final Scheduler scheduler;

    RepeatingStore(ObjectStore inner, Scheduler scheduler) {
        super(inner);
        this.scheduler = scheduler;
    }

    abstract <T> T repeated(String location, Supplier<T> request);

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        if (slice.length() > SMALL_READ_BYTES) {
            super.read(slice, etag, target, targetOffset);
            return;
        }
        ReadChecks.requireValid(slice, target, targetOffset);
        // The loser outlives this call, so it must not write to the caller's array.
        byte[] bytes = repeated(slice.location(), () -> {
            byte[] own = new byte[(int) slice.length()];
            inner.read(slice, etag, own, 0);
            return own;
        });
        System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
    }

    @Override
    public byte[] get(String location) {
        return repeated(location, () -> inner.get(location));
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        return repeated(location, () -> inner.readEnd(location, bytes));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return repeated(location, () -> inner.stat(location));
    }

    /** The gate lets a refusal end such a request, since the first copy goes on. */
    final <T> Supplier<T> asSpare(Supplier<T> request) {
        return () -> scheduler.on(Errand.current().asSpare(), request);
    }

    /** A copy gets no copy of its own. */
    final boolean mayCopy(String location) {
        return !Errand.current().spare() && inner.hasSpareRoom(location);
    }

    /** A copy that gets no answer leaves it to another. {@code limit} may end each wait by throwing. */
    final <T> T firstOf(List<CompletableFuture<T>> copies, Consumer<CompletableFuture<T>> limit) {
        CompletableFuture<T> earliest = copies.stream()
                .reduce((one, other) -> one.applyToEither(other, answer -> answer))
                .orElseThrow();
        limit.accept(earliest);
        try {
            return scheduler.awaitWhileWanted(earliest);
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE || e instanceof Deadline.Passed) {
                throw e;
            }
            CompletableFuture<T> other = copies.stream()
                    .filter(copy -> !copy.isCompletedExceptionally())
                    .findFirst()
                    .orElseThrow(() -> e);
            limit.accept(other);
            return scheduler.awaitWhileWanted(other);
        }
    }
}
