package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/**
 * A data file that only earlier snapshots of the source have, and that somebody could not read. Expiring their instants
 * is final, so that failure is not enough: it may be a denial, or a mount that is away.
 */
record RemovedFile(ObjectStore store, TableState state, String location) {
    private static final int MOST_WITNESSES = 8;

    /** Throws {@code refused} while the lake cannot tell. */
    boolean isGone(SourceHead head) {
        boolean listed = state.retainedLives(location).anyMatch(file -> isInAListedSnapshot(file, head));
        Presence presence = Presence.of(store, location);
        if (presence == Presence.THERE) {
            return store.stat(location).filter(this::isReplacedBy).isPresent();
        }
        // Without the right to list, a store answers with a denial for what has been deleted.
        if (presence == Presence.DENIED && listed) {
            throw unknown("Access to it is denied.");
        }
        List<DataFile> current =
                state.filesAt(state.instant()).limit(MOST_WITNESSES).toList();
        if (current.isEmpty() ? listed && !hasWitnessIn(head) : current.stream().noneMatch(this::isThere)) {
            throw unknown("No file of its current snapshot shows that its store is there.");
        }
        return true;
    }

    private boolean isReplacedBy(ObjectInfo found) {
        return state.retainedLives(location).anyMatch(file -> isOther(file.source(), found));
    }

    private boolean isInAListedSnapshot(DataFile file, SourceHead head) {
        return state.snapshots().subMap(file.addedAt(), file.removedAt()).values().stream()
                .anyMatch(snapshot -> head.has(snapshot.id()));
    }

    static boolean isOther(ParquetSource followed, ObjectInfo found) {
        return found.size() != followed.size()
                || (followed.etag() != null && !followed.etag().equals(found.etag()));
    }

    private boolean hasWitnessIn(SourceHead head) {
        return head.witnessFor(location)
                .filter(witness -> Presence.of(store, witness) == Presence.THERE)
                .isPresent();
    }

    private boolean isThere(DataFile file) {
        return Presence.of(store, file.source().location()) == Presence.THERE;
    }

    private RuntimeException unknown(String why) {
        return ErrorCode.REFUSED.error("Cannot tell whether the source has deleted " + location + ". " + why);
    }
}
