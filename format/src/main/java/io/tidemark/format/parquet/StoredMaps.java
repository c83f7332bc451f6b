package io.tidemark.format.parquet;

import io.tidemark.core.Allowance;
import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.identity.ContentDigest;
import io.tidemark.format.parquet.read.FileMap;
import io.tidemark.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the stored maps of files' pages. One that is absent, damaged or out of reach is only missed. */
public record StoredMaps(ObjectStore store, Scheduler scheduler, ReadCache cache) {
    /** Another node may have made the map since. */
    private static final Duration LOOKED_FOR_AGAIN_AFTER = Duration.ofSeconds(10);
    /** Beyond this, reading the rows without it is likely to be quicker. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private static final int KEY_BYTES = 600;

    private record Key(ParquetSource origin, String location) implements CacheKey {}

    private record Sought(Optional<FileMap> map, long nanos) {}

    /** Differs for any other file. It hides the path, which may hold users' values. */
    public static byte[] identityOf(ParquetSource file) {
        String text = file.location() + '\0' + file.size() + '\0' + file.etag() + '\0' + file.footerChecksum();
        return ContentDigest.start().digest(text.getBytes(StandardCharsets.UTF_8));
    }

    public Optional<FileMap> find(ParquetSource file, String location) {
        return begin(file, location, bytes -> {}).get();
    }

    /** Makes no request. */
    public Optional<FileMap> cached(ParquetSource file, String location) {
        return Optional.ofNullable(cache.<Sought>ifPresent(new Key(file, location)))
                .flatMap(Sought::map);
    }

    /** Whether it has been looked for in vain. */
    public boolean missed(ParquetSource file, String location) {
        Sought known = cache.ifPresent(new Key(file, location));
        return known != null && known.map().isEmpty();
    }

    /** Asks the store, whatever is cached, and returns whether it has a sound map. */
    public boolean reload(ParquetSource file, String location) {
        Key key = new Key(file, location);
        Sought found = load(key);
        cache.put(key, found, bytesOf(found));
        return found.map().isPresent();
    }

    /** Starts any request, so that the caller can read the footer meanwhile. */
    Supplier<Optional<FileMap>> begin(ParquetSource file, String location, Allowance memory) {
        Key key = new Key(file, location);
        Sought known = cache.ifPresent(key);
        if (known == null) {
            memory.take(FileMap.bytesToLoad(file.size()));
            CompletableFuture<Sought> loading =
                    scheduler.fork(() -> cache.get(key, () -> load(key), StoredMaps::bytesOf));
            return () -> scheduler.awaitDone(loading, PATIENCE)
                    ? scheduler.await(loading).map()
                    : Optional.empty();
        }
        if (known.map().isEmpty() && scheduler.since(known.nanos()).compareTo(LOOKED_FOR_AGAIN_AFTER) > 0) {
            cache.put(key, new Sought(Optional.empty(), scheduler.nanoTime()), bytesOf(known));
            scheduler.start(() -> reload(file, location));
        }
        return known::map;
    }

    private Sought load(Key key) {
        Optional<FileMap> map;
        try (ReadRoom room = ReadRoom.ofReader(scheduler)) {
            map = Optional.of(
                    FileMap.decode(store.get(key.location()), key.location(), identityOf(key.origin()), room));
        } catch (TidemarkException unusable) {
            map = Optional.empty();
        }
        return new Sought(map, scheduler.nanoTime());
    }

    private static long bytesOf(Sought sought) {
        return KEY_BYTES + sought.map().map(FileMap::sizeInBytes).orElse(0L);
    }
}
