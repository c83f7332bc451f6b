package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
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
        List<DataFile> lives = state.retainedLives(location).toList();
        boolean listed = lives.stream().anyMatch(file -> isInAListedSnapshot(file, head));
        try {
            if (store.stat(location).orElse(null) instanceof ObjectInfo found) {
                return lives.stream().anyMatch(file -> isOther(file.source(), found));
            }
        } catch (DamagedObjectException denial) {
            // Without the right to list, a store answers with a denial for what has been deleted.
            if (listed) {
                throw unknown(denial.getMessage());
            }
        }
        List<DataFile> current =
                state.filesAt(state.instant()).limit(MOST_WITNESSES).toList();
        if (current.isEmpty() ? listed : current.stream().noneMatch(this::isThere)) {
            throw unknown("No file of its current snapshot shows that its store is there.");
        }
        return true;
    }

    private boolean isInAListedSnapshot(DataFile file, SourceHead head) {
        return state.snapshots().subMap(file.addedAt(), file.removedAt()).values().stream()
                .anyMatch(snapshot -> head.has(snapshot.id()));
    }

    static boolean isOther(ParquetSource followed, ObjectInfo found) {
        return found.size() != followed.size()
                || (followed.etag() != null && !followed.etag().equals(found.etag()));
    }

    private boolean isThere(DataFile file) {
        try {
            return store.stat(file.source().location()).isPresent();
        } catch (DamagedObjectException denial) {
            return false;
        }
    }

    private RuntimeException unknown(String why) {
        return ErrorCode.REFUSED.error("Cannot tell whether the source has deleted " + location + ". " + why);
    }
}
