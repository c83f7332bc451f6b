package io.tidemark.node.http;

import io.tidemark.core.HeapAccount;
import java.util.regex.Pattern;

/** A kind of request, with limits of its own, so that a flood of one kind cannot crowd out the others. */
public enum Lane {
    /** Health, metrics and the status page's files. */
    PROBE(64, 0, 0),
    /** Calls between nodes, which may wait a long time for work. Each worker has a poll here, and at times a report for each slot. */
    INTERNAL(8192, 512L << 20, 0),
    CONTROL(256, 1L << 20, 8),
    /** Large enough to import 400,000 files at once. */
    COMMIT(512, 64L << 20, 4),
    /** The body streams, and what it decodes to is claimed as it comes. */
    UPLOAD(256, 4L << 30, 0),
    LOOKUP(512, 16L << 20, 16),
    /** Iceberg clients. */
    CATALOG(256, 16L << 20, 32),
    /** Requests that wait for a round of background work. */
    UPKEEP(64, 1L << 20, 8),
    /** Deletions by condition, which hold their bodies until they end. */
    DELETION(64, 1L << 20, 8),
    /** Requests that read a whole table. */
    SCAN(128, 1L << 20, 8);

    /** One route serves all that Iceberg clients ask, reads and commits alike. */
    private static final Pattern PLANNING = Pattern.compile(".*/tables/[^/]+/(plan|tasks)");

    private final int maxConcurrent;
    private final long maxBodyBytes;
    private final int memoryPerBodyByte;

    Lane(int maxConcurrent, long maxBodyBytes, int memoryPerBodyByte) {
        this.maxConcurrent = maxConcurrent;
        this.maxBodyBytes = maxBodyBytes;
        this.memoryPerBodyByte = memoryPerBodyByte;
    }

    public int maxConcurrent() {
        return maxConcurrent;
    }

    public long maxBodyBytes() {
        return maxBodyBytes;
    }

    HeapAccount accountOfBody(String path) {
        return switch (this) {
            case LOOKUP, SCAN -> HeapAccount.READ_BODIES;
            case CATALOG -> PLANNING.matcher(path).matches() ? HeapAccount.READ_BODIES : HeapAccount.BODIES;
            case UPKEEP, DELETION -> HeapAccount.WAITING_BODIES;
            case PROBE, INTERNAL, CONTROL, COMMIT, UPLOAD -> HeapAccount.BODIES;
        };
    }

    boolean takesJson() {
        return memoryPerBodyByte > 0;
    }

    /** An estimate of the heap that handling such a body takes.  */
    long memoryFor(long bodyBytes) {
        return bodyBytes * memoryPerBodyByte;
    }
}
