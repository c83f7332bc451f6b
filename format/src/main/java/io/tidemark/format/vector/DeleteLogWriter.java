package io.tidemark.format.vector;

import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Takes deletes in any order, and writes them as shards that may overlap, in bounded memory. Not safe to share. */
public final class DeleteLogWriter {
    /** A task that writes about {@link #USUAL_DELETES} gets one shard. */
    public static final int USUAL_DELETES = 1 << 20;

    private final ObjectStore store;
    private final Supplier<String> newLocation;
    private final List<DeleteLogShard> shards = new ArrayList<>();
    private DigestRows waiting = new DigestRows();

    public DeleteLogWriter(ObjectStore store, Supplier<String> newLocation) {
        this.store = store;
        this.newLocation = newLocation;
    }

    /** @param doubt the digest of the key that was written, or {@link KeyDigest#NONE} if the row is known to have it */
    public void add(long address, long instant, KeyDigest doubt) {
        waiting.add(address, instant, doubt);
        if (waiting.size() == 2 * USUAL_DELETES) {
            flush();
        }
    }

    public List<DeleteLogShard> finish() {
        flush();
        return shards;
    }

    private void flush() {
        if (waiting.size() > 0) {
            // Each form replaces the last, so that only two are held at once.
            waiting = waiting.sorted();
            waiting = earliest(waiting);
            shards.add(DeleteLogFormat.write(waiting, store, newLocation.get()));
            waiting = new DigestRows();
        }
    }

    /** Only a row's first delete counts, but a doubt hides no delete by another key. */
    private static DigestRows earliest(DigestRows sorted) {
        DigestRows kept = new DigestRows();
        for (int from = 0, to; from < sorted.size(); from = to) {
            to = sorted.endOfDigest(from);
            int first = from;
            for (int row = from + 1; row < to; row++) {
                first = sorted.value(row) < sorted.value(first) ? row : first;
            }
            kept.add(sorted, first, first + 1);
        }
        return kept;
    }
}
