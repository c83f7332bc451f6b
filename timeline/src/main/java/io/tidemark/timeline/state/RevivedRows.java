package io.tidemark.timeline.state;

/**
 * Marks a table that has given up deletes, so that even upserted rows may share a key. It is a property of the table, since
 * every release can read and keep those.
 */
public final class RevivedRows {
    public static final String PROPERTY = "tidemark.revived-rows";

    private RevivedRows() {}

    public static boolean mayBeIn(TableState state) {
        return state.header().properties().containsKey(PROPERTY);
    }
}
