package io.tidemark.timeline.state;

import io.tidemark.format.schema.Schema;
import java.util.List;
import java.util.Map;

/**
 * Whether no two live rows share a record key. Every commit replaces the rows of its keys except a first import, so
 * it is enough to check that once. Engines leave out groupings and joins on the strength of a key, and so hear of it only then.
 */
public final class DistinctKeys {
    private static final int LEVEL_OF_INSTANTS = 5;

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
        return areInDoubt(state) || wereInDoubt(state)
                ? state.header()
                        .withSchema(new Schema(schema.columns(), List.of(), schema.reservedIds())
                                .withPartitionBy(schema.partitionFields()))
                : state.header();
    }

    /** The properties that note distinct keys at that instant. */
    public static Map<String, String> foundAt(long instant, TableState state) {
        var notes = HeaderNote.DISTINCT_KEYS.of(true);
        return state.header().level() < LEVEL_OF_INSTANTS ? notes : notes.plusAll(HeaderNote.DISTINCT_FROM.of(instant));
    }

    /** Engines apply the key to every snapshot, also to one from before the write that mended its duplicates. */
    private static boolean wereInDoubt(TableState state) {
        if (!state.schema().keyed() || state.snapshots().isEmpty()) {
            return false;
        }
        long proved = HeaderNote.DISTINCT_FROM.in(state.header()).orElse(areNoted(state) ? 0 : state.instant());
        var atProof = state.snapshots().floorEntry(proved);
        long oldest = state.snapshots().firstKey();
        return atProof != null
                && atProof.getValue().lastWrite() > oldest
                && hasImportedRows(state, oldest)
                && (areNoted(state) || !hasImportedRows(state, state.instant()));
    }

    private static boolean hasImportedRows(TableState state, long instant) {
        return state.filesAt(instant, FileTrait.NOT_UPSERTED).findAny().isPresent();
    }

    private static boolean showInState(TableState state) {
        return state.indexes().values().stream()
                        .anyMatch(index -> index.duplicateKeys() instanceof Long count && count == 0)
                || !hasImportedRows(state, state.instant());
    }
}
