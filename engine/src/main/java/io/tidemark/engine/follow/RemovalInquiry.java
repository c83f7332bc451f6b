package io.tidemark.engine.follow;

import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.change.SnapshotsLost;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Decides which instants of a followed table are lost with a data file that could not be read. */
record RemovalInquiry(Storage node, TableState state) {
    private static final int LOOKS_AT_ONCE = 64;

    static final class Gone extends ExpiryProof {
        private final SnapshotsLost later;

        /** @param kept the instants of the snapshots that stay */
        private Gone(NavigableSet<Long> kept, TableState state) {
            super(kept.first(), state);
            later = new SnapshotsLost(
                    state.snapshots().tailMap(kept.first(), false).keySet().stream()
                            .filter(instant -> !kept.contains(instant))
                            .toList(),
                    state.retainedFiles(FileQuery.removedThrough(state.instant()))
                            .filter(file -> file.removedAt() > kept.first()
                                    && lifeOf(file, kept).isEmpty())
                            .map(DataFile::id)
                            .toList());
        }

        @Override
        void expire(Term term) {
            super.expire(term);
            if (!later.instants().isEmpty()) {
                term.record(later);
            }
        }
    }

    /** Throws {@code refused} while the lake cannot tell. */
    Optional<ExpiryProof> prove(String location, SourceHead head) {
        List<DataFile> lives = removedLives(location);
        if (lives.isEmpty()
                || !(new RetypedFile(node.parquet(), state, location).fitsNoLonger()
                        || new RemovedFile(node.store(), state, location).isGone(head))) {
            return Optional.empty();
        }
        NavigableSet<Long> kept = stillListed(head);
        lives.forEach(file -> lifeOf(file, kept).clear());
        if (state.header().level() < FeatureLevel.declaredOn(SnapshotsLost.class)) {
            state.snapshots().descendingKeySet().stream()
                    .filter(instant -> !kept.contains(instant))
                    .findFirst()
                    .ifPresent(lastLost -> kept.headSet(lastLost).clear());
        }
        long removal = lives.stream().mapToLong(DataFile::removedAt).max().orElseThrow();
        missingAmongRemoved(removal, kept).forEach(file -> lifeOf(file, kept).clear());
        return Optional.of(new Gone(kept, state));
    }

    /** A task names only one of the files that it misses, and a vacuum takes many. */
    private List<DataFile> missingAmongRemoved(long through, NavigableSet<Long> kept) {
        List<DataFile> needed = state.retainedFiles(FileQuery.removedThrough(through))
                .filter(file -> !lifeOf(file, kept).isEmpty())
                .toList();
        return node
                .scheduler()
                .map(
                        needed,
                        LOOKS_AT_ONCE,
                        file -> Optional.of(file)
                                .filter(_ ->
                                        Presence.of(node.store(), file.source().location()) == Presence.MISSING))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** A view of those snapshots that have the file. */
    private static Set<Long> lifeOf(DataFile file, NavigableSet<Long> snapshots) {
        return snapshots.subSet(file.addedAt(), file.removedAt());
    }

    /** The instants of the snapshots that the source still has. Those after the look count as such. */
    private NavigableSet<Long> stillListed(SourceHead head) {
        NavigableSet<Long> listed = new TreeSet<>();
        boolean looked = false;
        for (Snapshot snapshot : state.snapshots().descendingMap().values()) {
            looked |= snapshot.id() == head.current().id();
            if ((!looked || snapshot.id() == head.current().id() || head.has(snapshot.id()))
                    && !Following.hasLost(state, snapshot.instant())) {
                listed.add(snapshot.instant());
            }
        }
        return listed;
    }

    /** A live file hides a removed one of its path, unless the path has passed to other bytes. */
    private List<DataFile> removedLives(String location) {
        List<DataFile> files = state.retainedLives(location).toList();
        return files.stream()
                .filter(file -> file.removed()
                        && files.stream()
                                .noneMatch(live -> !live.removed()
                                        && Objects.equals(
                                                live.source().etag(),
                                                file.source().etag())))
                .toList();
    }
}
