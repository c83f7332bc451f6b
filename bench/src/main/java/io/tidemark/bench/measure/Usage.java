package io.tidemark.bench.measure;

/**
 * What nodes used. Memory is the peak since each process started.
 *
 * @param busiestServerCoreSeconds usually the sequencer's
 * @param bytesFromPeers pieces that merges read from other workers, and not from the store
 * @param backfillRows the rows of all sorting tasks that began, finished or not
 */
public record Usage(
        double coreSeconds,
        double serverCoreSeconds,
        double busiestServerCoreSeconds,
        long peakServerBytes,
        long peakWorkerBytes,
        long storeRequests,
        long storeBytesRead,
        long storeBytesWritten,
        long bytesFromPeers,
        long backfillRows) {}
