package io.tidemark.core;

/** Ends work on a thread whose low priority has come to starve it. A thread cannot get its priority back, so the work begins again on another. */
public final class StarvedException extends TidemarkException {
    StarvedException() {
        super(ErrorCode.UNAVAILABLE, "Other programs leave this worker's background threads no CPU", null);
    }
}
