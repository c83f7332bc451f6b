package io.tidemark.store;

import io.tidemark.core.Scheduler;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An address may lead to an empty bucket for a while, and what went there is missing once the right one is back. So a write
 * succeeds only between two sightings of the claim.
 */
final class ClaimedBucket extends ForwardingStore {
    /** A commit looks for the claims of its parts and its slot beside its other requests, and so does a read for its name. */
    private static final Pattern GUARDED =
            Pattern.compile("tables/[^/]+/(?!uploads/|names/)|log/[^/]+/(checkpoints|keys|pages|boundaries)/|catalog/");

    /** The store of the logs is asked for absent objects all the time, but these answer requests. */
    private static final Pattern DOUBTED = Pattern.compile("catalog/([^@]|@tables/|@namespaces/|@older/)");

    private static final Duration SIGHTING_LASTS = Duration.ofMillis(500);

    private final Scheduler scheduler;
    private volatile long seenNanos;

    private ClaimedBucket(ObjectStore inner, Scheduler scheduler) {
        super(inner);
        this.scheduler = scheduler;
        this.seenNanos = scheduler.nanoTime() - SIGHTING_LASTS.toNanos();
    }

    /** A folder looks after that itself. */
    static ObjectStore around(URI address, ObjectStore store, Scheduler scheduler) {
        return Locations.isS3Uri(address.toString()) ? new ClaimedBucket(store, scheduler) : store;
    }

    static ObjectStore inside(ObjectStore store) {
        return store instanceof ClaimedBucket claimed ? claimed.inner : store;
    }

    @Override
    public void put(String location, byte[] bytes) {
        before(location);
        inner.put(location, bytes);
        look(location);
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        before(location);
        boolean created = inner.putIfAbsent(location, bytes);
        look(location);
        return created;
    }

    @Override
    public Upload upload(String location) {
        Upload upload = inner.upload(location);
        return new Upload() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                upload.write(bytes, offset, length);
            }

            @Override
            public CompletableFuture<?> send(byte[] bytes, int offset, int length) {
                return upload.send(bytes, offset, length);
            }

            @Override
            public void close() {
                upload.close();
            }

            @Override
            public void finish() {
                before(location);
                upload.finish();
                look(location);
            }
        };
    }

    @Override
    public byte[] get(String location) {
        return doubtingAbsence(location, () -> inner.get(location));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return doubtingAbsence(location, () -> inner.stat(location));
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return doubtingAbsence(folder, () -> inner.list(folder, limit));
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        WatchedStore.doubtingAbsence(inner, () -> {
            inner.read(slice, etag, target, targetOffset);
            return true;
        });
    }

    private <T> T doubtingAbsence(String location, Supplier<T> read) {
        return DOUBTED.matcher(location).lookingAt() ? WatchedStore.doubtingAbsence(inner, read) : read.get();
    }

    private void before(String location) {
        if (scheduler.since(seenNanos).compareTo(SIGHTING_LASTS) >= 0) {
            look(location);
        }
    }

    private void look(String location) {
        if (GUARDED.matcher(location).lookingAt()) {
            long nanos = scheduler.nanoTime();
            WatchedStore.requireClaim(inner);
            seenNanos = nanos;
        }
    }
}
