package io.tidemark.store;

/**
 * How far away a store is, and what follows from that for reading it.
 *
 * @param near a read is quicker than a call to another node
 * @param usefulParallelism how many threads of lookups can usefully read at once
 * @param worthwhileReadBytes reads of less than this cost more for the request than for the bytes
 * @param reads how to fetch several parts of one object
 */
public record Distance(boolean near, int usefulParallelism, int worthwhileReadBytes, JoinedReads reads) {
    /** It answers in microseconds, as a local folder does. More threads would only fight over the cores. */
    public static final Distance NEAR = new Distance(
            true, Math.max(1, Runtime.getRuntime().availableProcessors() / 2), 32 << 10, new JoinedReads(16 << 10, 1));

    public static final Distance FAR = new Distance(false, 128, 1 << 20, JoinedReads.DISTANT);

    public Distance withParallelism(int threads) {
        return new Distance(near, threads, worthwhileReadBytes, reads);
    }
}
