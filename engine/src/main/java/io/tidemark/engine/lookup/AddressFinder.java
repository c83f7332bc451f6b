package io.tidemark.engine.lookup;

import java.util.function.BooleanSupplier;

/** Finds the addresses of the rows that a {@link Lookup} is to fetch. */
interface AddressFinder {
    /** Whether the file is in the table, and its rows are asked for. */
    boolean searches(long fileId);

    void fill(AddressWindow window);

    default boolean seeksOneRecordKey() {
        return false;
    }

    /** For one record key: it may stop once the window has a live row. */
    default void fillUntil(AddressWindow window, BooleanSupplier hasLiveRow) {
        fill(window);
    }
}
