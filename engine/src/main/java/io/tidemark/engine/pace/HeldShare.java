package io.tidemark.engine.pace;

/** The share of the last moments for which some caller was held back. */
final class HeldShare {
    private static final double MOMENT_SECONDS = 0.3;

    private final double memorySeconds;
    private double share;

    HeldShare() {
        this(MOMENT_SECONDS);
    }

    HeldShare(double memorySeconds) {
        this.memorySeconds = memorySeconds;
    }

    void pass(double heldSeconds, double thenFreeSeconds) {
        share = (1 - (1 - share) * Math.exp(-heldSeconds / memorySeconds)) * Math.exp(-thenFreeSeconds / memorySeconds);
    }

    double value() {
        return share;
    }
}
