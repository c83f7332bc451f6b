package io.tidemark.timeline.state;

import io.tidemark.format.tail.KeyGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The commits whose keys some file is not yet settled past. One round settles a whole snapshot, so its outcome is two
 * numbers and not an update of every file.
 *
 * @param commits by instant
 * @param packs by their first instant
 * @param settledThrough the instant of the last finished round
 * @param settledFileIds that round's snapshot held the file ids below this
 * @param begunThrough the instant of the last round that settled any file
 * @param behind the ids of files that the last round could not read. Each keeps its own settled instant.
 */
public record Tail(
        TreePMap<Long, TailCommit> commits,
        TreePMap<Long, TailPack> packs,
        long keyCount,
        long settledThrough,
        long settledFileIds,
        long begunThrough,
        TreePSet<Long> behind) {
    static final Tail EMPTY = new Tail(TreePMap.empty(), TreePMap.empty(), 0, 0, 0, 0, TreePSet.empty());

    public Tail {
        // Checkpoints before version 3 have no packs.
        packs = Objects.requireNonNullElse(packs, TreePMap.empty());
        behind = Objects.requireNonNullElse(behind, TreePSet.empty());
    }

    /** The commits after one instant and up to another. */
    public Collection<TailCommit> between(long after, long through) {
        return after >= through
                ? List.of()
                : commits.subMap(after, false, through, true).values();
    }

    /** The keys of those commits, by way of each pack that lies wholly among them. */
    public List<KeyGroup> keysBetween(long after, long through) {
        List<KeyGroup> groups = new ArrayList<>();
        long done = after;
        for (TailPack pack : packs.tailMap(after, false).values()) {
            if (pack.last() > through) {
                break;
            }
            groups.addAll(KeyGroup.unpacked(TailCommit.partsOf(between(done, pack.first() - 1))));
            groups.add(new KeyGroup(TailCommit.partsOf(between(pack.first() - 1, pack.last())), pack.location()));
            done = pack.last();
        }
        groups.addAll(KeyGroup.unpacked(TailCommit.partsOf(between(done, through))));
        return groups;
    }

    /** Whether a pack holds any commit from one instant through another. */
    public boolean packedIn(long first, long last) {
        Map.Entry<Long, TailPack> before = packs.floorEntry(last);
        return before != null && before.getValue().last() >= first;
    }

    /** Whether one pack holds both this commit and a later one. */
    public boolean packGoesOnAfter(long instant) {
        Map.Entry<Long, TailPack> before = packs.floorEntry(instant);
        return before != null && before.getValue().last() > instant;
    }

    /** Whether a commit up to this instant still awaits its round. */
    public boolean unsettledBy(long instant) {
        Long next = commits.higherKey(settledThrough);
        return next != null && next <= instant;
    }

    /** Whether a round has settled some of its files, and not yet all. */
    public boolean inRound() {
        return begunThrough > settledThrough;
    }

    /** A copy of a file that is not would be superseded by the keys of the file's own commit. */
    public boolean isPastOwnCommit(DataFile file) {
        return file.settledThrough() >= file.addedAt() || !commits.containsKey(file.addedAt());
    }

    public Tail plus(TailCommit commit) {
        return withCommits(commits.plus(commit.instant(), commit), keyCount + commit.keyCount());
    }

    public Tail plus(TailPack pack) {
        return new Tail(
                commits,
                packs.plus(pack.first(), pack),
                keyCount,
                settledThrough,
                settledFileIds,
                begunThrough,
                behind);
    }

    public Tail withCommits(TreePMap<Long, TailCommit> all, long theirKeys) {
        return new Tail(all, packs, theirKeys, settledThrough, settledFileIds, begunThrough, behind);
    }

    public Tail begun(long through) {
        return new Tail(
                commits, packs, keyCount, settledThrough, settledFileIds, Math.max(begunThrough, through), behind);
    }

    /** After a round; {@code floor} is an instant that every file and running compaction is settled through. */
    public Tail settled(long through, long fileIds, long floor) {
        long forgotten =
                between(0, floor).stream().mapToLong(TailCommit::keyCount).sum();
        return new Tail(
                commits.tailMap(floor, false),
                packs.tailMap(floor, false),
                keyCount - forgotten,
                through,
                fileIds,
                begunThrough,
                behind);
    }

    public Tail leaving(List<Long> fileIds) {
        return new Tail(commits, packs, keyCount, settledThrough, settledFileIds, begunThrough, TreePSet.from(fileIds));
    }

    DataFile current(DataFile file) {
        return file.id() < settledFileIds && file.settledThrough() < settledThrough && !behind.contains(file.id())
                ? file.withSettledThrough(settledThrough)
                : file;
    }
}
