package io.tidemark.engine.pace;

/** The share of the last moments for which some caller was held back. */
final class HeldShare {
    private static final double MEMORY_SECONDS = 0.3;

    private double share;

    void pass(double heldSeconds, double thenFreeSeconds) {
        share = (1 - (1 - share) * Math.exp(-heldSeconds / MEMORY_SECONDS))
                * Math.exp(-thenFreeSeconds / MEMORY_SECONDS);
    }

    double value() {
        return share;
    }
}
