package io.tidemark.engine.commit;

import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Finds the live rows of any number of record keys, through an index on the key. */
record KeyLookups(TableState table, TableReader reader, Index index) {
    private static final long KEY_BYTES_PER_LOOKUP = 4 << 20;
    private static final int BYTES_PER_KEY = 100;

    /** Empty if no such index is ready. */
    static Optional<KeyLookups> in(TableState table, TableReader reader) {
        return table.indexes().values().stream()
                .filter(one -> one.ready() && one.spec().terms().identifyRowsOf(table.schema()))
                .min(Comparator.comparing(one -> !one.spec().encodesKeyOf(table.schema())))
                .map(index -> new KeyLookups(table, reader, index));
    }

    /**
     * @param keys gives each key's values to its argument
     * @param found takes the rows of some of the keys at a time, in the columns {@code read}
     */
    void lookUp(Consumer<Consumer<Object[]>> keys, List<Column> read, Consumer<Answer> found) {
        List<Integer> key = table.schema().key();
        List<Column> indexed = index.spec().terms().values();
        KeyEncoder encoder = new KeyEncoder(indexed);
        lookUpEncoded(
                encoded -> keys.accept(values -> encoded.accept(encoder.encode(indexed.stream()
                        .map(column -> values[key.indexOf(column.id())])
                        .toArray()))),
                read,
                found);
    }

    /** The same for keys as the index encodes them. */
    void lookUpEncoded(Consumer<Consumer<byte[]>> keys, List<Column> read, Consumer<Answer> found) {
        NavigableSet<byte[]> batch = new TreeSet<>(Arrays::compareUnsigned);
        long[] bytes = {0};
        keys.accept(encoded -> {
            batch.add(encoded);
            bytes[0] += encoded.length + BYTES_PER_KEY;
            if (bytes[0] > KEY_BYTES_PER_LOOKUP) {
                lookUp(batch, read, found);
                batch.clear();
                bytes[0] = 0;
            }
        });
        if (!batch.isEmpty()) {
            lookUp(batch, read, found);
        }
    }

    private void lookUp(NavigableSet<byte[]> keys, List<Column> read, Consumer<Answer> found) {
        ReadOptions options =
                ReadOptions.LATEST.withColumns(read.stream().map(Column::name).toList());
        Condition wanted =
                new Condition.Encoded(keys.stream().map(KeyRange::exactly).toList());
        try (Answer rows = reader.lookup(new Probe(index, wanted), options)) {
            found.accept(rows);
        }
    }
}
