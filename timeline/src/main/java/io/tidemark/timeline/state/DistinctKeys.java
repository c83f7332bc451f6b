package io.tidemark.timeline.state;

import io.tidemark.format.schema.Schema;
import java.util.List;

/**
 * Whether no two live rows share a record key. Every commit replaces the rows of its keys except a first import, so
 * it is enough to check that once. Engines leave out groupings and joins on the strength of a key, and so hear of it only then.
 */
public final class DistinctKeys {
    private DistinctKeys() {}

    public static boolean areInDoubt(TableState state) {
        return state.schema().keyed()
                && (HeaderNote.REVIVED_ROWS.isIn(state.header()) || !(areNoted(state) || showInState(state)));
    }

    public static boolean areNoted(TableState state) {
        return HeaderNote.DISTINCT_KEYS.isIn(state.header());
    }

    /** The table as Iceberg clients and exports see it. */
    public static TableHeader headerForEngines(TableState state) {
        Schema schema = state.schema();
        return areInDoubt(state)
                ? state.header().withSchema(new Schema(schema.columns(), List.of(), schema.reservedIds()))
                : state.header();
    }

    private static boolean showInState(TableState state) {
        return state.indexes().values().stream()
                        .anyMatch(index -> index.duplicateKeys() instanceof Long count && count == 0)
                || state.filesAt(state.instant(), FileTrait.NOT_UPSERTED)
                        .findAny()
                        .isEmpty();
    }
}
