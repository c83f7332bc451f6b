package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How many of a tail's keys the heap may hold, and where the others go. */
public final class TailBudget {
    private static final Logger LOG = LoggerFactory.getLogger(TailBudget.class);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMinutes(1);

    private final long heapKeys;
    private final Scratch scratch;
    private final Scheduler scheduler;
    private volatile @Nullable Long failedNanos;

    public TailBudget(long heapKeys, Scratch scratch, Scheduler scheduler) {
        this.heapKeys = heapKeys;
        this.scratch = scratch;
        this.scheduler = scheduler;
    }

    /** Says no for a while after the disk has refused a segment. */
    boolean shouldSpill(long keysInHeap) {
        Long failed = failedNanos;
        return keysInHeap > Math.max(0, heapKeys)
                && (failed == null || scheduler.since(failed).compareTo(PAUSE_AFTER_FAILURE) > 0);
    }

    /** Returns the segment itself if the disk refuses it. */
    TailSegment spill(TailSegment segment) {
        try {
            return segment.spilledTo(scratch);
        } catch (IOException e) {
            failedNanos = scheduler.nanoTime();
            LOG.warn("Cannot move unsettled keys to the disk, so they stay in the heap: {}", e.toString());
            return segment;
        }
    }
}
