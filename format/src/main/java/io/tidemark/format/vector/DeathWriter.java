package io.tidemark.format.vector;

import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Takes deaths in any order, and writes them as shards that may overlap, in bounded memory. Not safe to share. */
public final class DeathWriter {
    /** A task that writes about {@link #USUAL_DEATHS} gets one shard. */
    public static final int USUAL_DEATHS = 1 << 20;

    private final ObjectStore store;
    private final Supplier<String> newLocation;
    private final List<DeathShard> shards = new ArrayList<>();
    private DigestRows waiting = new DigestRows();

    public DeathWriter(ObjectStore store, Supplier<String> newLocation) {
        this.store = store;
        this.newLocation = newLocation;
    }

    /** @param doubt the digest of the key that was written, or {@link KeyDigest#NONE} if the row is known to have it */
    public void add(long address, long instant, KeyDigest doubt) {
        waiting.add(address, instant, doubt);
        if (waiting.size() == 2 * USUAL_DEATHS) {
            flush();
        }
    }

    public List<DeathShard> finish() {
        flush();
        return shards;
    }

    private void flush() {
        if (waiting.size() > 0) {
            shards.add(DeathFormat.write(earliest(waiting.sorted()), store, newLocation.get()));
            waiting = new DigestRows();
        }
    }

    /** Only a row's first death counts, but a doubt hides no death by another key. */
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
