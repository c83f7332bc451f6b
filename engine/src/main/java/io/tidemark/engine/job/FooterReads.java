package io.tidemark.engine.job;

/** How many footers of one take-in are on their way at once. */
public final class FooterReads {
    /** At S3's delay that is a little more than six prefixes allow. Reads that are refused come back late, and make a long tail. */
    private static final int IN_THE_CLUSTER = 2560;

    private static final int MOST_IN_A_TASK = 64;

    private FooterReads() {}

    /** For each of so many tasks that run at once. */
    public static int inEachOf(long tasks) {
        return Math.clamp(IN_THE_CLUSTER / Math.max(1, tasks), 1, MOST_IN_A_TASK);
    }
}
