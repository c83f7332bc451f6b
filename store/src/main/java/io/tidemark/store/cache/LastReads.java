package io.tidemark.store.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Excerpt;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * A folder needs no cache to be quick. But reads of known instants are to go on while the main store is away, so its last
 * reads are kept, and used only then.
 */
public final class LastReads extends ForwardingStore {
    private static final int READ_OVERHEAD_BYTES = 512;
    private static final int PART_OVERHEAD_BYTES = 80;

    /** Lookups spend little of their time on copies. A calm server saves up enough to keep all the reads of one. */
    private static final int NANOS_PER_COPIED_BYTE = 16;

    private static final int NANOS_PER_COPY = 500_000;
    private static final long MOST_SAVED_NANOS = Duration.ofSeconds(1).toNanos();

    private final Cache<Excerpt, byte[][]> kept;
    private final long budgetBytes;
    private volatile long paidNanos;

    public LastReads(ObjectStore inner, long budgetBytes, Scheduler scheduler) {
        super(inner);
        this.budgetBytes = budgetBytes;
        this.paidNanos = scheduler.nanoTime() - MOST_SAVED_NANOS;
        this.kept = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterWrite(DiskCache.LONGEST_STAY)
                .maximumWeight(budgetBytes)
                .weigher((Excerpt excerpt, byte[][] parts) -> (int) weightOf(excerpt))
                .build();
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        try {
            List<ByteBuffer> parts = inner.readParts(excerpt, scheduler);
            if (wants(excerpt, scheduler)) {
                kept.put(excerpt, parts.stream().map(LastReads::copyOf).toArray(byte[][]::new));
            }
            return parts;
        } catch (TidemarkException e) {
            return recall(excerpt, e);
        }
    }

    @Override
    public void visitParts(Excerpt excerpt, Scheduler scheduler, ObjIntConsumer<ByteBuffer> visitor) {
        byte[][] copies = new byte[wants(excerpt, scheduler) ? excerpt.parts().size() : 0][];
        BitSet visited = new BitSet();
        try {
            inner.visitParts(excerpt, scheduler, (part, i) -> {
                visited.set(i);
                if (copies.length > 0) {
                    copies[i] = copyOf(part);
                }
                visitor.accept(part, i);
            });
            if (copies.length > 0) {
                kept.put(excerpt, copies);
            }
        } catch (TidemarkException e) {
            List<ByteBuffer> parts = recall(excerpt, e);
            for (int i = visited.nextClearBit(0); i < parts.size(); i = visited.nextClearBit(i + 1)) {
                visitor.accept(parts.get(i), i);
            }
        }
    }

    private boolean wants(Excerpt excerpt, Scheduler scheduler) {
        long now = scheduler.nanoTime();
        long saved = Math.min(now - paidNanos, MOST_SAVED_NANOS);
        boolean wanted = saved >= 0 && isKeepable(excerpt) && kept.getIfPresent(excerpt) == null;
        if (wanted) {
            paidNanos = now - saved + NANOS_PER_COPY + NANOS_PER_COPIED_BYTE * weightOf(excerpt);
        }
        return wanted;
    }

    private boolean isKeepable(Excerpt excerpt) {
        String location = excerpt.extent().location();
        return weightOf(excerpt) <= budgetBytes
                && !Locations.isUri(location)
                && health().furtherStoreOf(location).isEmpty();
    }

    private List<ByteBuffer> recall(Excerpt excerpt, TidemarkException failure) {
        byte[][] parts = kept.getIfPresent(excerpt);
        if (parts == null || !StoreFault.is(StoreFault.Kind.AWAY, failure)) {
            throw failure;
        }
        return Arrays.stream(parts).map(bytes -> ByteBuffer.wrap(bytes.clone())).toList();
    }

    private static long weightOf(Excerpt excerpt) {
        return READ_OVERHEAD_BYTES
                + excerpt.parts().stream()
                        .mapToLong(part -> part.length() + PART_OVERHEAD_BYTES)
                        .sum();
    }

    private static byte[] copyOf(ByteBuffer part) {
        byte[] bytes = new byte[part.remaining()];
        part.duplicate().get(bytes);
        return bytes;
    }
}
