package io.tidemark.store.wrapper;

import io.tidemark.core.JobCosts;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Counts calls and bytes by kind. Retries, the pages of a listing and the parts of an upload are not counted apart. */
public final class CountingStore extends ForwardingStore {
    /** Reading an absent object is an answer, not a failure. */
    public record Count(long requests, long bytes, long failures) {}

    private record Adders(LongAdder requests, LongAdder bytes, LongAdder failures) {}

    private final List<Adders> adders = Stream.generate(
                    () -> new Adders(new LongAdder(), new LongAdder(), new LongAdder()))
            .limit(RequestKind.values().length)
            .toList();

    public CountingStore(ObjectStore inner) {
        super(inner);
    }

    public Count count(RequestKind kind) {
        Adders totals = adders.get(kind.ordinal());
        return new Count(
                totals.requests().sum(), totals.bytes().sum(), totals.failures().sum());
    }

    public Map<RequestKind, Count> counts() {
        Map<RequestKind, Count> counts = new EnumMap<>(RequestKind.class);
        for (RequestKind kind : RequestKind.values()) {
            counts.put(kind, count(kind));
        }
        return counts;
    }

    /** Each part counts as a request. */
    @Override
    public void readInTurn(Excerpt excerpt, ObjIntConsumer<ByteBuffer> visitor) {
        adders.get(RequestKind.READ.ordinal()).requests().add(excerpt.parts().size() - 1L);
        super.readInTurn(excerpt, visitor);
    }

    @Override
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        Adders totals = adders.get(kind.ordinal());
        totals.requests().increment();
        long moved = 0;
        try {
            T result = request.get();
            moved = bytes.applyAsLong(result);
            return result;
        } catch (MissingObjectException e) {
            throw e;
        } catch (RuntimeException e) {
            totals.failures().increment();
            throw e;
        } finally {
            totals.bytes().add(moved);
            JobCosts.countRequest(moved);
        }
    }
}
