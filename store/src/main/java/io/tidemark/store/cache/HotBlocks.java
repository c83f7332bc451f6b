package io.tidemark.store.cache;

import io.tidemark.core.FifoMap;
import java.util.Objects;

/**
 * Counts the misses of the last few blocks that were missed. Reads that spread over many more blocks than that never add
 * up, so a table that is far larger than a cache is not copied into it.
 */
final class HotBlocks {
    private final int enough;

    // A cache that favours frequent keys would keep some until they reached any count.
    private final FifoMap<BlockId, Integer> requests;

    HotBlocks(long mostBlocks, int enough) {
        this.enough = enough;
        this.requests = new FifoMap<>(mostBlocks);
    }

    /** Counts one request. */
    synchronized boolean warrantsCopy(BlockId block) {
        int count = Objects.requireNonNullElse(requests.get(block), 0) + 1;
        requests.put(block, count);
        return count >= enough;
    }

    synchronized void forget(BlockId block) {
        requests.remove(block);
    }
}
