package io.tidemark.store.cache;

import io.tidemark.core.FifoMap;
import java.util.Objects;

/**
 * Counts requests for the last few blocks that other servers were asked for. Reads that spread over many more blocks
 * than that never add up, so a table that needs the disks of all the servers is not copied.
 */
final class HotBlocks {
    private static final int REQUESTS_FOR_A_COPY = 8;

    // A cache that favours frequent keys would keep some until they reached any count.
    private final FifoMap<BlockId, Integer> requests;

    HotBlocks(long mostBlocks) {
        this.requests = new FifoMap<>(mostBlocks);
    }

    /** Counts one request. */
    synchronized boolean warrantsCopy(BlockId block) {
        int count = Objects.requireNonNullElse(requests.get(block), 0) + 1;
        if (count == REQUESTS_FOR_A_COPY) {
            requests.remove(block);
            return true;
        }
        requests.put(block, count);
        return false;
    }
}
