package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.timeline.state.TableState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an append that has a key of a live row. It runs on the server that took the request, and the sequencer rules out
 * later writes by {@link UnwrittenKeys}.
 */
public final class LiveKeys {
    private final TableReader reader;
    private final OfferedKeys own;

    /** The files with lower ids are known to hold none of the keys alive. A row that compaction moves gets a higher one. */
    private long clearBelow;

    private @Nullable KeyLookups index;

    public LiveKeys(TableReader reader, OfferedKeys own) {
        this.reader = reader;
        this.own = own;
    }

    /** If it returns, each key has no live row or was written after this state. A further call scans only what is new. */
    public void requireNoneIn(TableState table) {
        if (table.files().live().rows() == 0) {
            return;
        }
        index = indexIn(table);
        try {
            if (index == null) {
                own.inShares(Map.of(), hashes -> scan(table, hashes));
            }
            if (index instanceof KeyLookups ready) {
                ready.lookUp(own::forEach, own.key(), live -> live.forEachRemaining(this::refuse));
            }
        } catch (TidemarkException e) {
            throw asErrorOfAWrite("replace", e);
        }
        clearBelow = table.files().nextId();
    }

    /** From a write, any other code would mean that it cannot be repeated. */
    static TidemarkException asErrorOfAWrite(String harm, TidemarkException e) {
        return e.code() == ErrorCode.INVALID
                ? e
                : ErrorCode.UNAVAILABLE.error(
                        "Cannot look for rows that the append would " + harm + ". Repeat the request. "
                                + e.getMessage(),
                        e);
    }

    private @Nullable KeyLookups indexIn(TableState table) {
        return KeyScanner.beatsLookups(table, own.rows())
                ? null
                : KeyLookups.in(table, reader).orElse(null);
    }

    /** It gives way to an index that gets ready. */
    private void scan(TableState table, long[] hashes) {
        if (index == null) {
            new KeyScanner(reader, own.key(), own.key(), live -> own.anyOf(live).ifPresent(this::refuse))
                    .scan(table, clearBelow, hashes, () -> {
                        index = indexIn(reader.source().known());
                        return index != null;
                    });
        }
    }

    private void refuse(Object[] key) {
        throw ErrorCode.INVALID.error("Cannot commit the append: the table has a row with the key " + own.describe(key)
                + ". To replace whole rows, set the catalog option warehouse=upserts, or add upserts to its list, as in"
                + " writers,upserts. Nothing was changed.");
    }
}
