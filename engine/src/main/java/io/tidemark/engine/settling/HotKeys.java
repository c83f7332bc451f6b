package io.tidemark.engine.settling;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.TablePaths;
import java.util.HashMap;
import java.util.Map;

/**
 * Where a worker last saw each of a table's often written keys. The rows below there were dealt with by that write. Without this
 * a round would log every version of a hot key again, which is harmless but grows with the square of its writes.
 */
final class HotKeys {
    private static final int KEYS_PER_GENERATION = 1 << 16;
    private static final int BYTES_PER_KEY = 128;
    private static final int SHARE_OF_CACHE = 16;

    private record Key(TablePaths origin, HashRange range) implements CacheKey {}

    private record LastWrite(long instant, long address) {}

    private Map<KeyDigest, LastWrite> young = new HashMap<>();
    private Map<KeyDigest, LastWrite> old = Map.of();
    private long settledThrough;
    private final long generationKeys;

    private HotKeys(long generationKeys) {
        this.generationKeys = generationKeys;
    }

    static HotKeys of(WriteWindow window, HashRange range, ReadCache cache) {
        long keys = Math.min(KEYS_PER_GENERATION, cache.budgetBytes() / SHARE_OF_CACHE / BYTES_PER_KEY / 2);
        HotKeys hot = cache.get(new Key(window.table(), range), () -> new HotKeys(keys), _ -> 2 * keys * BYTES_PER_KEY);
        hot.begin(window);
        return hot;
    }

    /** The lowest address at which the key can have a row that no earlier round has logged. */
    synchronized long floorOf(KeyDigest key, WriteWindow window) {
        LastWrite last = young.getOrDefault(key, old.get(key));
        // A later write is of a round that failed, and has to be found again.
        return last != null && last.instant() <= window.settledThrough() ? last.address() : 0;
    }

    synchronized void note(KeyDigest key, long place, WriteWindow window) {
        if (young.size() >= generationKeys) {
            old = young;
            young = new HashMap<>();
        }
        young.put(key, new LastWrite(window.partOf(place).instant(), window.addressOf(place)));
    }

    /** A table that has gone back was restored, and may take another course. */
    private synchronized void begin(WriteWindow window) {
        if (window.settledThrough() < settledThrough) {
            young = new HashMap<>();
            old = Map.of();
        }
        settledThrough = window.settledThrough();
    }
}
