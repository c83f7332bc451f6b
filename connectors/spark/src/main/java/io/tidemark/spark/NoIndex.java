package io.tidemark.spark;

/** Leaves a scan as it is. The message is the reason that {@code EXPLAIN} gives. */
final class NoIndex extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoIndex(String reason) {
        super(reason, null, false, false);
    }
}
