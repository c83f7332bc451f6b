package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.settling.KeyIndexing;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the live rows of record keys for a commit, in the cheapest way that the table has. */
final class LiveRows {
    private final Leadership leader;
    private final Runnable betweenSteps;

    LiveRows(Leadership leader, Runnable betweenSteps) {
        this.leader = leader;
        this.betweenSteps = betweenSteps;
    }

    /**
     * Each row was live at some instant after the call began. A key that no commit writes meanwhile gets exactly its row.
     *
     * @param keys gives each of {@code count} encoded keys to its argument
     * @param read holds the key's columns
     * @param found takes each row with its key's digest, and perhaps rows of other keys
     */
    void find(long count, Consumer<Consumer<byte[]>> keys, List<Column> read, BiConsumer<KeyDigest, Object[]> found) {
        TableState table = leader.term().state();
        if (count == 0 || table.files().live().rows() == 0) {
            return;
        }
        // If this fails, the next commit asks again.
        KeyIndexing.planForMerges(table, leader.term().node())
                .ifPresent(plan -> leader.term()
                        .scheduler()
                        .startForAll(() -> leader.builds().plan(List.of(plan))));
        List<Column> key = table.schema().keyColumns();
        Function<Object[], byte[]> keyOf = encoderOf(key, read);
        Consumer<Object[]> take = row -> {
            byte[] encoded = keyOf.apply(row);
            found.accept(KeyDigest.of(encoded, 0, encoded.length), row);
        };
        TableReader reader = leader.reader().get();
        try {
            if (indexIn(table, reader, count) == null) {
                LongStream.Builder hashes = LongStream.builder();
                keys.accept(encoded -> hashes.add(KeyHash.of(encoded)));
                boolean[] gaveUp = {false};
                new KeyScanner(reader, key, read, rows -> rows.forEach(take))
                        .scan(table, 0, hashes.build().sorted().toArray(), () -> {
                            betweenSteps.run();
                            gaveUp[0] = indexIn(leader.term().state(), reader, count) != null;
                            return gaveUp[0];
                        });
                if (!gaveUp[0]) {
                    return;
                }
            }
            if (!(indexIn(leader.term().state(), reader, count) instanceof KeyLookups index)) {
                throw ErrorCode.UNAVAILABLE.error("The index on the key has just been dropped.");
            }
            index.lookUpEncoded(keys, read, rows -> {
                rows.forEachRemaining(take);
                betweenSteps.run();
            });
        } catch (TidemarkException e) {
            throw e.code() == ErrorCode.TOO_LARGE ? e : unread(e);
        }
    }

    /** Gives the encoded key of a row that has these columns. */
    static Function<Object[], byte[]> encoderOf(List<Column> key, List<Column> columns) {
        KeyEncoder encoder = new KeyEncoder(key);
        List<Integer> ids = columns.stream().map(Column::id).toList();
        int[] places = key.stream().mapToInt(column -> ids.indexOf(column.id())).toArray();
        return row -> encoder.encode(
                Arrays.stream(places).mapToObj(place -> row[place]).toArray());
    }

    /** From a write, any other code would mean that it cannot be repeated. */
    static TidemarkException unread(TidemarkException cause) {
        return ErrorCode.UNAVAILABLE.error(
                "Cannot read what the table holds for the commit's keys. Repeat the request. " + cause.getMessage(),
                cause);
    }

    private static @Nullable KeyLookups indexIn(TableState table, TableReader reader, long keys) {
        return KeyLookups.in(table, reader)
                .filter(one -> one.index().spec().encodesKeyOf(table.schema()) && !KeyScanner.beatsLookups(table, keys))
                .orElse(null);
    }
}
