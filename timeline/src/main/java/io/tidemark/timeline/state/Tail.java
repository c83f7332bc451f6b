package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.core.Since;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.Positions;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What blind writes have done to earlier rows, as far as vectors do not have it: first the commits' keys, and once
 * those are settled, the deletes of rows.
 *
 * @param commits by instant, those that some file is not yet settled past
 * @param foldedThrough with {@code foldedFileIds}, how far version 0.1.0 had brought the vectors of all files below that id
 * @param keysMoved when some commits' keys last went to other objects
 * @param source null if it is empty
 * @param ranking null if it is empty
 */
@JsonIgnoreProperties({"packs", "begunThrough"})
public record Tail(
        TreePMap<Long, TailCommit> commits,
        long keyCount,
        @JsonProperty("settledThrough") long foldedThrough,
        @JsonProperty("settledFileIds") long foldedFileIds,
        DeleteLog log,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Stamp keysMoved,
        @Since(6) @Nullable SourceTail source,
        @Since(6) @Nullable Ranking ranking) {
    static final Tail EMPTY = new Tail(TreePMap.empty(), 0, 0, 0, DeleteLog.empty(0, 0), null, null, null);

    public Tail {
        log = Objects.requireNonNullElse(log, DeleteLog.empty(foldedThrough, foldedFileIds));
        source = SourceTail.EMPTY.equals(source) ? null : source;
        ranking = Ranking.EMPTY.equals(ranking) ? null : ranking;
    }

    public Ranking ranks() {
        return Objects.requireNonNullElse(ranking, Ranking.EMPTY);
    }

    public Tail with(Ranking changed) {
        return new Tail(commits, keyCount, foldedThrough, foldedFileIds, log, keysMoved, source, changed);
    }

    /** The rows of a file that were older than their keys' when they came, for as long as its commit is here. */
    public Positions ignoredIn(DataFile file) {
        return commits.get(file.addedAt()) instanceof TailCommit own
                        && own.ignoredIn(file.part()) instanceof Positions late
                ? late
                : Positions.NONE;
    }

    public SourceTail ofSource() {
        return Objects.requireNonNullElse(source, SourceTail.EMPTY);
    }

    public Tail with(SourceTail changed) {
        return new Tail(commits, keyCount, foldedThrough, foldedFileIds, log, keysMoved, changed, ranking);
    }

    /** The commits after one instant and up to another. */
    public Collection<TailCommit> between(long after, long through) {
        return after >= through
                ? List.of()
                : commits.subMap(after, false, through, true).values();
    }

    public List<PartKeys> keysBetween(long after, long through) {
        return TailCommit.partsOf(between(after, through));
    }

    /** Whether a commit up to this instant still awaits its round. */
    public boolean unsettledBy(long instant) {
        Long next = commits.higherKey(log.through());
        return next != null && next <= instant;
    }

    /** A copy of a file that is not would be superseded by the keys of the file's own commit. */
    public boolean isPastOwnCommit(DataFile file) {
        return log.settledThrough(file) >= file.addedAt() || !commits.containsKey(file.addedAt());
    }

    /**
     * Whether the file has met the same commits as the log's last round, so that a copy can count as settled through that
     * round. One that has met more would be superseded by their keys, and one that has met fewer would keep dead rows.
     */
    public boolean isLevelWithLog(DataFile file) {
        long settled = log.settledThrough(file);
        return isPastOwnCommit(file)
                && between(Math.min(settled, log.through()), Math.max(settled, log.through()))
                        .isEmpty();
    }

    /** False only if no row of the file is dead by this instant. */
    public boolean mayHaveDeletes(DataFile file, long instant) {
        return file.vector() != null
                || !between(log.settledThrough(file), instant).isEmpty()
                || log.hasDeletesAfter(file.foldedThrough());
    }

    public Tail plus(TailCommit commit) {
        return withCommits(commits.plus(commit.instant(), commit), keyCount + commit.keyCount());
    }

    public Tail withCommits(TreePMap<Long, TailCommit> all, long theirKeys) {
        return new Tail(all, theirKeys, foldedThrough, foldedFileIds, log, keysMoved, source, ranking);
    }

    /** Leaves out the commits that have left the tail meanwhile. */
    public Tail withMoved(List<TailCommit> moved, Stamp now) {
        TreePMap<Long, TailCommit> all = commits;
        for (TailCommit commit : moved) {
            all = all.containsKey(commit.instant()) ? all.plus(commit.instant(), commit) : all;
        }
        return new Tail(all, keyCount, foldedThrough, foldedFileIds, log, now, source, ranking);
    }

    /** Lets go of the commits that the log no longer needs. */
    public Tail with(DeleteLog changed) {
        long forgotten = between(0, changed.keptAfter()).stream()
                .mapToLong(TailCommit::keyCount)
                .sum();
        return new Tail(
                commits.tailMap(changed.keptAfter(), false),
                keyCount - forgotten,
                foldedThrough,
                foldedFileIds,
                changed,
                keysMoved,
                ofSource().after(changed.keptAfter()),
                ranking);
    }

    /** With no commit left, no round is needed to settle the files below an id through an instant. Folding goes only that far. */
    public Tail settledIfEmpty(long instant, long fileIds) {
        return commits.isEmpty()
                ? with(new DeleteLog(instant, fileIds, instant, TreePMap.empty(), log.runs(), log.sourceKey()))
                : this;
    }

    public Tail folded(long through, long fileIds) {
        return new Tail(commits, keyCount, through, fileIds, log, keysMoved, source, ranking);
    }

    DataFile current(DataFile file) {
        return file.id() < foldedFileIds && file.foldedThrough() < foldedThrough
                ? file.withFoldedThrough(foldedThrough)
                : file;
    }
}
