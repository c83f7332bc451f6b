package io.tidemark.format.parquet.identity;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file that an Iceberg client wrote into our own store. A restore gives it another ETag, which is accepted once
 * its digest, or for lack of one its size and footer, have been checked.
 */
public final class RestoredFile extends ForwardingStore {
    private record Checked(ParquetSource origin, String etag) implements CacheKey {}

    private record Latest(ParquetSource origin) implements CacheKey {}

    private final ReadCache cache;
    private final ParquetSource source;

    private RestoredFile(ObjectStore store, ReadCache cache, ParquetSource source) {
        super(store);
        this.cache = cache;
        this.source = source;
    }

    /** The store through which to read this file. */
    public static ObjectStore storeFor(ObjectStore store, ReadCache cache, ParquetSource source) {
        return source.etag() == null || source.outsideStore() ? store : new RestoredFile(store, cache, source);
    }

    /** Throws unless the object, which has another ETag, can stand for the file. */
    static void check(ObjectStore store, ReadCache cache, ParquetSource source, ObjectInfo now) {
        cache.get(
                new Checked(source, now.etag()),
                () -> {
                    Examination.requireSameFooter(store, source, now);
                    String digest = source.digest();
                    if (digest != null && !digest.equals(ContentDigest.of(store, now, bytes -> {}))) {
                        throw new DamagedObjectException(source.location(), ContentDigest.MISMATCH);
                    }
                    return true;
                },
                checked -> 0);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        underPresentEtag(present -> {
            inner.read(slice, present, target, targetOffset);
            return true;
        });
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        return underPresentEtag(
                present -> inner.readParts(new Excerpt(excerpt.extent(), present, excerpt.parts()), scheduler));
    }

    private <T> T underPresentEtag(Function<String, T> read) {
        String known = Objects.requireNonNullElse(
                cache.<String>ifPresent(new Latest(source)), Objects.requireNonNull(source.etag()));
        try {
            return read.apply(known);
        } catch (DamagedObjectException damage) {
            ObjectInfo now = inner.stat(source.location())
                    .filter(found -> !found.etag().equals(known))
                    .orElseThrow(() -> damage);
            check(inner, cache, source, now);
            cache.put(new Latest(source), now.etag(), now.etag().length());
            return read.apply(now.etag());
        }
    }
}
