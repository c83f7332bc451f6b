package io.tidemark.store.wrapper;

import io.tidemark.core.Errand;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Urgency;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store as one piece of urgent work sees it, such as a commit: its first few small reads go out twice at once, and the first answer
 * counts. The work waits for the slowest of them, and they cost a twelfth of a put each.
 */
public final class DoubledStore extends RepeatingStore {

    /** Enough for a few parts or files. A large commit gains nothing from more. */
    private static final int READS_OF_A_COMMIT = 12;

    private static final int BYTES_OF_A_COMMITS_RANGE = 64 << 10;

    private final Urgency urgency;
    private final int mostReads;
    private final int mostBytesOfARange;
    private final AtomicInteger reads = new AtomicInteger();

    private DoubledStore(
            ObjectStore inner, Scheduler scheduler, Urgency urgency, int mostReads, int mostBytesOfARange) {
        super(inner, scheduler);
        this.urgency = urgency;
        this.mostReads = mostReads;
        this.mostBytesOfARange = mostBytesOfARange;
    }

    public static ObjectStore ifDistant(ObjectStore store, Scheduler scheduler) {
        return store.distance().near()
                ? store
                : new DoubledStore(store, scheduler, Urgency.COMMIT, READS_OF_A_COMMIT, BYTES_OF_A_COMMITS_RANGE);
    }

    /** For work that reads whole columns of small files. */
    public static ObjectStore ifDistant(ObjectStore store, Scheduler scheduler, int mostReads) {
        return store.distance().near()
                ? store
                : new DoubledStore(store, scheduler, Urgency.READ, mostReads, SMALL_READ_BYTES);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        if (slice.length() > mostBytesOfARange) {
            inner.read(slice, etag, target, targetOffset);
        } else {
            super.read(slice, etag, target, targetOffset);
        }
    }

    @Override
    <T> T repeated(String location, Supplier<T> request) {
        if (reads.incrementAndGet() > mostReads) {
            return request.get();
        }
        return scheduler.on(Errand.of(urgency), () -> mayCopy(location) ? twice(request) : request.get());
    }

    private <T> T twice(Supplier<T> request) {
        AtomicBoolean answered = new AtomicBoolean();
        // On busy cores one copy can end before the other has begun.
        Supplier<T> unlessAnswered = () -> {
            if (answered.get()) {
                throw ErrorCode.UNAVAILABLE.error("The other copy has been answered");
            }
            return request.get();
        };
        try {
            return firstOf(
                    List.of(scheduler.fork(unlessAnswered), scheduler.fork(asSpare(unlessAnswered))), copy -> {});
        } finally {
            answered.set(true);
        }
    }
}
