package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/** Decides which instants of a followed table are lost with a data file that could not be read. */
record RemovalInquiry(Storage node, TableState state) {
    static final class Gone extends ExpiryProof {
        private Gone(long oldestKept, TableState state) {
            super(oldestKept, state);
        }
    }

    /** Throws {@code refused} while the lake cannot tell. */
    Optional<ExpiryProof> prove(String location, SourceHead head) {
        long removal = removalOf(location).orElse(DataFile.NOT_REMOVED);
        boolean gone = removal != DataFile.NOT_REMOVED
                && (new RetypedFile(node.parquet(), state, location).fitsNoLonger()
                        || new RemovedFile(node.store(), state, location).isGone(head));
        return gone ? Optional.of(new Gone(Math.max(removal, afterLastExpired(head)), state)) : Optional.empty();
    }

    /** The first instant from which the source still has every snapshot. Those after the look don't count. */
    private long afterLastExpired(SourceHead head) {
        long after = 0;
        boolean looked = false;
        for (Snapshot snapshot : state.snapshots().descendingMap().values()) {
            looked |= snapshot.id() == head.current().id();
            if (looked && snapshot.id() != head.current().id() && !head.has(snapshot.id())) {
                return after;
            }
            after = snapshot.instant();
        }
        return 0;
    }

    /** A live file hides a removed one of its path, unless the path has passed to other bytes. */
    private OptionalLong removalOf(String location) {
        List<DataFile> files = state.retainedLives(location).toList();
        return files.stream()
                .filter(file -> file.removed()
                        && files.stream()
                                .noneMatch(live -> !live.removed()
                                        && Objects.equals(
                                                live.source().etag(),
                                                file.source().etag())))
                .mapToLong(DataFile::removedAt)
                .max();
    }
}
