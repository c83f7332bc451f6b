package io.tidemark.timeline.state;

import org.pcollections.TreePMap;

/**
 * Files that are on their way into a table, a page at a time. No reader sees them until one record adopts them all.
 *
 * @param pages by number, from 0. The ids in each have no gaps.
 */
public record Intake(Plan plan, TreePMap<Integer, FilePage> pages) {
    /** The owner of a followed table's intake, which outlasts a takeover. Any other is a pin, and ends with it. */
    public static final long FOLLOWER = 0;

    /**
     * @param snapshotId of the source
     * @param rules differs if the same files would be read in another way
     * @param files about how many are expected
     */
    public record Plan(long snapshotId, String rules, long files) {}

    public int files() {
        return pages.values().stream().mapToInt(FilePage::remaining).sum();
    }
}
