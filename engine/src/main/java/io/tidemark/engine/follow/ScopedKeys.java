package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.settling.ShuffledRows;
import io.tidemark.engine.task.Output;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers the keys of either side of a {@link KeyJoin}, and stores them by range. A row has a key's hash, an address, 64 bits of
 * the digests of the key and of its scope, and a sequence number. Threads may add together.
 */
final class ScopedKeys {
    private static final int MOST_ROWS_HELD = 1 << 20;

    private final Storage node;
    private final int ranges;
    private final Output output;
    private final DigestRows rows = new DigestRows();
    private final List<ShuffledRows> stored = new ArrayList<>();
    private final Consumer<DigestRows> onStoring;

    /** @param onStoring sees each batch of rows, sorted */
    ScopedKeys(Storage node, int ranges, Output output, Consumer<DigestRows> onStoring) {
        this.node = node;
        this.ranges = ranges;
        this.output = output;
        this.onStoring = onStoring;
    }

    static long identityAt(DigestRows rows, int row) {
        return rows.digest(row).high();
    }

    static long sequenceAt(DigestRows rows, int row) {
        return rows.digest(row).low();
    }

    /** The rows of one call stay in one object. */
    void add(long hash, KeyDigest key, long[] scopes, long sequence, long address) {
        DigestRows full;
        synchronized (this) {
            for (long scope : scopes) {
                rows.add(hash, address, new KeyDigest(key.high() ^ scope, sequence));
            }
            if (rows.size() < MOST_ROWS_HELD) {
                return;
            }
            full = rows.sorted();
            rows.clear();
        }
        store(full);
    }

    ShuffledRows finish() {
        store(rows.sorted());
        return ShuffledRows.join(stored.stream());
    }

    private void store(DigestRows sorted) {
        ShuffledRows written = ShuffledRows.write(sorted, ranges, node, output);
        onStoring.accept(sorted);
        synchronized (this) {
            stored.add(written);
        }
    }
}
