package io.tidemark.engine.liveness;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.tail.TailEntry;
import io.tidemark.format.tail.TailHit;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.format.tail.WriteOrder;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/** Rows of one file, checked against the tail. See {@link Liveness}. */
public final class FileCheck {
    private final DataFile file;
    private final TailSearch search;
    private final WriteOrder settled;
    private final List<TailHit> hits = new ArrayList<>();
    private int[] hitPositions = new int[0];
    private int nextPosition;
    private DeletionVector superseded = DeletionVector.EMPTY;

    FileCheck(DataFile file, TailSearch search) {
        this.file = file;
        this.search = search;
        this.settled = WriteOrder.endOf(file.settledThrough());
    }

    /** Gives the record key of a row. Positions must ascend. */
    public void offer(int position, byte[] bytes, int start, int end) {
        // Only a file fresh from its commit can meet its own writes. A compacted one may be settled further back.
        boolean fresh = file.settledThrough() == file.addedAt() - 1;
        TailHit hit = search.first(
                bytes, start, end, fresh ? new WriteOrder(file.addedAt(), file.part(), position) : settled);
        if (hit != null) {
            if (hits.size() == hitPositions.length) {
                hitPositions = Arrays.copyOf(hitPositions, 2 * hits.size() + 2);
            }
            hitPositions[hits.size()] = position;
            hits.add(hit);
        }
    }

    /**
     * Gives the keys of the file's next rows, of which only those count whose hash passes the filter. Each probe of that
     * misses the processor's caches, and in a short loop with no branch the misses overlap.
     */
    void offerNext(KeyBatch keys, LongPredicate filter) {
        int[] offsets = keys.offsets();
        long[] hashes = new long[keys.count()];
        Arrays.setAll(hashes, i -> KeyHash.of(keys.bytes(), offsets[i], offsets[i + 1]));
        int[] passed = new int[hashes.length];
        int count = 0;
        for (int i = 0; i < hashes.length; i++) {
            passed[count] = i;
            count += filter.test(hashes[i]) ? 1 : 0;
        }
        for (int i : Arrays.copyOf(passed, count)) {
            offer(nextPosition + i, keys.bytes(), offsets[i], offsets[i + 1]);
        }
        nextPosition += keys.count();
    }

    /** The offered rows that a write supersedes, as of the last {@link Liveness#confirm}. */
    public DeletionVector superseded() {
        return superseded;
    }

    List<TailHit> pendingHits() {
        return hits;
    }

    void keepConfirmed() {
        int[] positions = new int[hits.size()];
        long[] instants = new long[hits.size()];
        int count = 0;
        for (int i = 0; i < hits.size(); i++) {
            Optional<TailEntry> write = hits.get(i).write();
            if (write.isPresent()) {
                positions[count] = hitPositions[i];
                instants[count++] = write.get().part().instant();
            }
        }
        superseded =
                superseded.union(DeletionVector.of(Arrays.copyOf(positions, count), Arrays.copyOf(instants, count)));
        hits.clear();
    }
}
