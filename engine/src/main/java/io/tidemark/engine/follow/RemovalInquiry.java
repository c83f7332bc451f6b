package io.tidemark.engine.follow;

import static io.tidemark.engine.follow.ExpiryProof.lifeOf;

import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;

/** Decides which instants of a followed table are lost with a data file that could not be read. */
record RemovalInquiry(Storage node, TableState state) {
    private static final int LOOKS_AT_ONCE = 64;

    static final class Gone extends ExpiryProof {
        private Gone(NavigableSet<Long> kept, TableState state) {
            super(kept, state);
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
