package io.tidemark.iceberg.rest;

import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** What the catalog may show to whoever made a request. */
public interface Visitor {
    boolean sees(String table);

    /** Throws {@code forbidden}. */
    void requireMayCreate(String table);

    /** The files outside the store that it may name. */
    ImportPolicy files();

    /** Whether it can be expected to read the cluster's store, as well as the files of a followed table. */
    boolean readsOurStore();

    void noteRead(String table);

    void notePlan(TableState table, List<String> indexes);
}
