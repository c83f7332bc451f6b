package io.tidemark.engine.follow;

import io.tidemark.engine.liveness.Address;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.format.vector.DeletionVector;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** The positions of one data file that a round's delete files name, step by step. */
final class DeletedRows {
    private final Map<Integer, RoaringBitmap> killed = new TreeMap<>();
    private final Map<Integer, RoaringBitmap> released = new TreeMap<>();

    synchronized void add(Deletion deletion, int position) {
        of(deletion).add(position);
    }

    /** As Iceberg's readers do, this ignores a position that the file does not have. */
    synchronized void add(Deletion deletion, RoaringBitmap positions, Target target) {
        of(deletion).or(positions.selectRange(0, target.file().rows()));
    }

    /** With the step's number for an instant. */
    static void log(long fileId, RoaringBitmap positions, int step, DeleteLogWriter log) {
        positions.forEach((int position) -> log.add(Address.of(fileId, position), step, KeyDigest.NONE));
    }

    private RoaringBitmap of(Deletion deletion) {
        return (deletion.role() == Deletion.Role.REMOVED ? released : killed)
                .computeIfAbsent(deletion.step(), _ -> new RoaringBitmap());
    }

    /** Whether some step takes a row's delete away and brings no other. One that stays may still cover the row. */
    boolean mayRevive() {
        return released.entrySet().stream()
                .anyMatch(step ->
                        !killed.getOrDefault(step.getKey(), new RoaringBitmap()).contains(step.getValue()));
    }

    /** In any step. */
    RoaringBitmap killed() {
        return RoaringBitmap.or(killed.values().iterator());
    }

    /** In any step, by the delete files that it removed. */
    RoaringBitmap released() {
        return RoaringBitmap.or(released.values().iterator());
    }

    /** Without those that a removed delete file named, which were dead already. */
    RoaringBitmap newlyKilled() {
        return RoaringBitmap.andNot(killed(), released());
    }

    DeletionVector asVector(long firstInstant) {
        DeletionVector all = DeletionVector.EMPTY;
        for (Map.Entry<Integer, RoaringBitmap> step : killed.entrySet()) {
            all = all.union(DeletionVector.of(step.getValue(), firstInstant + step.getKey()));
        }
        return all;
    }
}
