package io.tidemark.engine.follow;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.Stream;

/** The snapshots with these files hold values that the source does not read, or lack their dead rows. An instant never changes. */
final class Retaken extends ExpiryProof {
    Retaken(Set<Long> fileIds, TableState state) {
        super(without(fileIds, state), state);
    }

    private static NavigableSet<Long> without(Set<Long> fileIds, TableState state) {
        NavigableSet<Long> sound = snapshotsThat(_ -> true, state);
        fileIds.stream()
                .flatMap(id -> Stream.ofNullable(state.file(id)))
                .filter(DataFile::removed)
                .forEach(file -> lifeOf(file, sound).clear());
        return sound;
    }
}
