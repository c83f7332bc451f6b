package io.tidemark.client;

import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import java.util.Iterator;

/** A way to get a part into the store. */
interface Uploader {
    /** Returns the part's token. */
    String upload(PartKind kind, Iterator<Object[]> rows, Omissions omissions);

    /** Whether another try after {@code unavailable} could go to another store. */
    default boolean mayDoBetter() {
        return false;
    }
}
