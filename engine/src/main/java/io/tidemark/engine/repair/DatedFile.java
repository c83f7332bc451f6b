package io.tidemark.engine.repair;

import io.tidemark.engine.liveness.Address;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;

/**
 * A file, and what a table's state tells of when its rows were written.
 *
 * @param file without its vector, if that is lost
 * @param oldestWrite every row superseded its key's earlier ones at this instant or later; 0 if some may not have
 * @param newestWrite no row superseded any after this instant
 * @param knownThrough none of its deletes up to this instant is lost
 */
record DatedFile(DataFile file, long oldestWrite, long newestWrite, long knownThrough, long settledThrough) {
    static DatedFile of(TableState state, DataFile file, boolean lostVector, boolean lostLog) {
        boolean compacted = state.paths().pinOf(file.source().location()).isPresent();
        boolean firstImport = !compacted && !file.upserted() && file.id() <= file.part();
        long oldest = !file.upserted() ? 0 : compacted ? 1 : file.addedAt();
        long newest = firstImport ? 0 : compacted ? Math.min(file.foldedThrough(), file.addedAt()) : file.addedAt();
        long settled = state.tail().log().settledThrough(file);
        long known = lostVector ? Math.max(0, oldest - 1) : lostLog ? file.foldedThrough() : settled;
        return new DatedFile(lostVector ? withoutVector(file) : file, oldest, newest, known, settled);
    }

    private static DataFile withoutVector(DataFile file) {
        return new DataFile(
                file.id(), file.source(), file.addedAt(), file.part(), file.removedAt(), file.foldedThrough(), null);
    }

    /** Whether one of its rows is sure to have superseded a row with the same key in another file, or in this one. */
    boolean supersedes(int position, DatedFile other, int otherPosition) {
        if (file.addedAt() == other.file.addedAt()) {
            return oldestWrite == file.addedAt()
                    && Address.of(file.id(), position) > Address.of(other.file.id(), otherPosition);
        }
        // That one of the two is not known to be dead proves nothing, since its delete may have been given up.
        return oldestWrite > other.newestWrite;
    }
}
