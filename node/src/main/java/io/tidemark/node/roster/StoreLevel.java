package io.tidemark.node.roster;

import io.tidemark.core.Envelope;
import io.tidemark.core.FeatureLevel;
import io.tidemark.store.ObjectStore;

/**
 * The highest feature level that a store's nodes have agreed on, as {@code catalog/@level/N}. A server that starts need not
 * listen for older nodes before it uses that level.
 */
public final class StoreLevel {
    private static final String CATALOG = "catalog/";
    private static final String FOLDER = CATALOG + "@level/";
    private static final byte[] EMPTY = new Envelope("TMFL", 1).seal(new byte[0]);

    private final ObjectStore store;
    private volatile int known = FeatureLevel.FIRST;

    public StoreLevel(ObjectStore store) {
        this.store = store;
    }

    /** A store that has never had a table has nothing that an older release could be wanted for. */
    void beginIfNew(int level) {
        if (store.list(CATALOG, 1).isEmpty()) {
            raise(level);
        }
    }

    public int read() {
        known = store.list(FOLDER, Integer.MAX_VALUE).stream()
                .mapToInt(entry -> Integer.parseInt(entry.location().substring(FOLDER.length())))
                .reduce(known, Math::max);
        return known;
    }

    void raise(int level) {
        if (level > known) {
            store.putIfAbsent(FOLDER + level, EMPTY);
            known = level;
        }
    }
}
