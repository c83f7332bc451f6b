package io.tidemark.store.cache;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts requests for the last few blocks that other servers were asked for. Reads that spread over many more blocks
 * than that never add up, so a table that needs the disks of all the servers is not copied.
 */
final class Demand {
    private static final int REQUESTS_FOR_A_COPY = 8;

    private final long mostBlocks;
    // First in, first out. A cache that favours frequent keys would keep some until they reached any count.
    private final Map<BlockId, Integer> requests = new LinkedHashMap<>();

    Demand(long mostBlocks) {
        this.mostBlocks = mostBlocks;
    }

    /** Counts one request. */
    synchronized boolean warrantsCopy(BlockId block) {
        if (requests.merge(block, 1, Integer::sum) == REQUESTS_FOR_A_COPY) {
            requests.remove(block);
            return true;
        }
        if (requests.size() > mostBlocks) {
            requests.remove(requests.keySet().iterator().next());
        }
        return false;
    }
}
