package io.tidemark.bench.measure;

/**
 * What nodes used. Memory is the peak since each process started.
 *
 * @param busiestServerCoreSeconds usually the sequencer's
 */
public record Usage(
        double coreSeconds,
        double serverCoreSeconds,
        double busiestServerCoreSeconds,
        long peakServerBytes,
        long peakWorkerBytes,
        long storeRequests,
        long storeBytesRead,
        long storeBytesWritten) {}
