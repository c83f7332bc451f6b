package io.tidemark.format.part;

import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import java.util.List;

/** What a writer knows of a table, as of {@code instant}. */
public record TableSpec(String id, long instant, Schema schema, List<IndexSpec> indexes) {
    TableSpec withoutIndexesOnLists() {
        return new TableSpec(
                id,
                instant,
                schema,
                indexes.stream().filter(index -> !index.terms().ofElements()).toList());
    }

    /** Whether the index's entries are the very hashes that a part's key set has. */
    boolean hashesRecordKey(IndexSpec index) {
        return index.layout() == Layout.HASH && index.encodesKeyOf(schema);
    }
}
