package io.tidemark.timeline.state;

import java.util.Collection;
import java.util.List;
import org.pcollections.TreePMap;

/**
 * The commits whose keys some file is not yet settled past. One round settles a whole snapshot, so its outcome is two
 * numbers and not an update of every file.
 *
 * @param commits by instant
 * @param settledThrough the instant of the last finished round
 * @param settledFileIds that round's snapshot held the file ids below this
 */
public record Tail(TreePMap<Long, TailCommit> commits, long keyCount, long settledThrough, long settledFileIds) {
    static final Tail EMPTY = new Tail(TreePMap.empty(), 0, 0, 0);

    /** The commits after one instant and up to another. */
    public Collection<TailCommit> between(long after, long through) {
        return after >= through
                ? List.of()
                : commits.subMap(after, false, through, true).values();
    }

    public Tail plus(TailCommit commit) {
        return new Tail(
                commits.plus(commit.instant(), commit), keyCount + commit.keyCount(), settledThrough, settledFileIds);
    }

    /** After a round; {@code floor} is an instant that every file and running compaction is settled through. */
    public Tail settled(long through, long fileIds, long floor) {
        long forgotten =
                between(0, floor).stream().mapToLong(TailCommit::keyCount).sum();
        return new Tail(commits.tailMap(floor, false), keyCount - forgotten, through, fileIds);
    }

    DataFile current(DataFile file) {
        return file.id() < settledFileIds && file.settledThrough() < settledThrough
                ? file.withSettledThrough(settledThrough)
                : file;
    }
}
