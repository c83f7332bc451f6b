package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.EntryDecoder;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that lookups ask for, and whether one index has them. Thousands of lookups name the same ones.
 *
 * @param key the columns by which rows are deleted, if the index has them
 * @param decoder gives the columns and then the key's, or is null if the index lacks some
 */
record AskedColumns(
        Schema schema,
        IndexSpec index,
        List<Column> columns,
        List<Column> key,
        @Nullable EntryDecoder decoder) {
    private static final int BYTES_PER_COLUMN = 128;

    private record Key(
            TablePaths origin, long index, @Nullable List<String> names, boolean addresses) implements CacheKey {}

    static AskedColumns of(TableState state, IndexSpec index, ReadOptions options, ReadCache cache) {
        Schema schema = state.schema();
        List<Column> deleteKey = deleteKeyIn(index, state);
        Key key = new Key(state.paths(), index.id(), options.columns(), options.addresses());
        if (cache.ifPresent(key) instanceof AskedColumns known
                && known.key.equals(deleteKey)
                && known.schema.equals(schema)
                && known.index.equals(index)) {
            return known;
        }
        AskedColumns asked = of(state, index, columns(state, options));
        cache.put(key, asked, (long) BYTES_PER_COLUMN * (asked.columns.size() + deleteKey.size()));
        return asked;
    }

    static AskedColumns of(TableState state, IndexSpec index, List<Column> columns) {
        List<Column> deleteKey = deleteKeyIn(index, state);
        List<Column> decoded =
                Stream.concat(columns.stream(), deleteKey.stream()).toList();
        return new AskedColumns(
                state.schema(),
                index,
                columns,
                deleteKey,
                isCovered(index, state.schema(), columns) ? new EntryDecoder(index, decoded) : null);
    }

    private static List<Column> deleteKeyIn(IndexSpec index, TableState state) {
        return index.holds(state.deleteKey()) ? state.deleteKey() : List.of();
    }

    static List<Column> columns(TableState state, ReadOptions options) {
        Schema schema = state.schema();
        List<String> names = options.columns();
        if (options.addresses()) {
            return List.of();
        }
        if (names == null) {
            return schema.columns();
        }
        return names.stream().map(name -> FieldPaths.readable(schema, name)).toList();
    }

    static boolean isCovered(IndexSpec index, Schema schema, List<Column> wanted) {
        return index.holds(wanted) && index.holds(schema.keyColumns());
    }

    boolean covered() {
        return decoder != null;
    }
}
