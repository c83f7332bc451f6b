package io.tidemark.format.sort;

/** Cuts a long loop into strides of well under a millisecond, before each of which the caller may be kept waiting. */
public record Strides(Runnable pause) {
    public static final Strides UNBROKEN = new Strides(() -> {});

    private static final int LENGTH = 1 << 16;

    /** Where the stride ends that begins at {@code from}. The last one has no pause, and so neither has a short loop. */
    public int end(int from, int to) {
        if (to - from <= LENGTH) {
            return to;
        }
        pause.run();
        return from + LENGTH;
    }
}
