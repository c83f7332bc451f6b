package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.DeletesSince;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Refuses a statement that would bring back a row which was deleted after its read. It runs on the server that took the
 * request, and the sequencer rules out later deletes by {@link UnwrittenKeys}.
 */
public final class DeletedKeys {
    /** Only a refusal that says this ends the doubt about a session's cache. */
    public static final String RUN_AGAIN =
            " Nothing was changed. Run the statement again, after REFRESH TABLE if Spark has cached the table.";

    private static final String ADVICE =
            RUN_AGAIN + " In a job that only writes, add writers to the catalog option warehouse.";

    private final TableReader reader;
    private final OfferedKeys own;
    private long compared;

    public DeletedKeys(TableReader reader, OfferedKeys own, long readAt) {
        this.reader = reader;
        this.own = own;
        this.compared = readAt;
    }

    /** If it returns, each key that was deleted up to this state has had a row since. A further call reads only what is new. */
    public void requireNoneIn(TableState table) {
        if (table.snapshots().isEmpty()
                || table.snapshots().lastEntry().getValue().lastWrite() <= compared) {
            return;
        }
        Snapshot oldest = table.snapshots().firstEntry().getValue();
        if (oldest.parentId() != 0 && oldest.lastWrite() > compared) {
            throw ErrorCode.INVALID.error("Cannot commit the append: the snapshot that its statement may have read has"
                    + " expired, so nothing shows which rows were deleted since." + ADVICE);
        }
        DeletesSince deletes =
                new DeletesSince(Readers.of(reader.context()), table, Math.max(compared, table.horizon()));
        try {
            own.inShares(Map.of(), hashes -> requireLive(table, among(hashes, deletes)));
        } catch (TidemarkException e) {
            throw LiveKeys.asErrorOfAWrite("bring back", e);
        }
        compared = table.instant();
    }

    private static long[] among(long[] sortedHashes, DeletesSince deletes) {
        BitSet found = new BitSet();
        deletes.readHashes(batch -> {
            synchronized (found) {
                Arrays.stream(batch)
                        .mapToInt(hash -> Arrays.binarySearch(sortedHashes, hash))
                        .filter(at -> at >= 0)
                        .forEach(found::set);
            }
        });
        return found.stream().mapToLong(at -> sortedHashes[at]).toArray();
    }

    /** A row that was only replaced may be replaced again, since the later commit wins. */
    private void requireLive(TableState table, long[] suspects) {
        if (suspects.length == 0) {
            return;
        }
        KeyEncoder encoder = new KeyEncoder(own.key());
        ToIntFunction<Object[]> placeOf = key -> Arrays.binarySearch(suspects, KeyHash.of(encoder.encode(key)));
        BitSet live = new BitSet();
        Consumer<Object[]> note = key -> live.set(placeOf.applyAsInt(key));
        if (!KeyScanner.beatsLookups(table, suspects.length)
                && KeyLookups.in(table, reader).orElse(null) instanceof KeyLookups index) {
            index.lookUp(
                    keys -> own.forEach(key -> {
                        if (placeOf.applyAsInt(key) >= 0) {
                            keys.accept(key);
                        }
                    }),
                    own.key(),
                    rows -> rows.forEachRemaining(note));
        } else {
            new KeyScanner(reader, own.key(), own.key(), rows -> rows.forEach(note))
                    .scan(table, 0, suspects, () -> false);
        }
        int gone = live.nextClearBit(0);
        if (gone < suspects.length) {
            throw ErrorCode.INVALID.error("Cannot commit the append: it would bring back the row with the key "
                    + own.describe(own.withHash(suspects[gone]))
                    + ", which was deleted after its statement may have read the table." + ADVICE);
        }
    }
}
