package io.tidemark.timeline.state;

/**
 * An index has no entries for exactly those rows of a file that its vector kills by an instant.
 *
 * @param through that instant, which is at most the horizon, and up to which the vector is complete
 * @param rows how many they are
 * @param timeMillis when the file was last looked at for such rows
 */
public record ErasedEntries(long through, int rows, long timeMillis) {}
