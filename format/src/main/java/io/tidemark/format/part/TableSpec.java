package io.tidemark.format.part;

import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a writer knows of a table, as of {@code instant}. */
public record TableSpec(String id, long instant, Schema schema, List<IndexSpec> indexes) {
    /**
     * As writers are sent it. Those of 0.5.0 would fail on a later kind of term, or misread it. They ignore the second list, and
     * their files are debt for its indexes.
     */
    public record Published(
            String id,
            long instant,
            Schema schema,
            List<IndexSpec> indexes,
            @Nullable List<IndexSpec> laterIndexes) {
        public TableSpec whole() {
            List<IndexSpec> all = new ArrayList<>(indexes);
            all.addAll(laterIndexes == null ? List.of() : laterIndexes);
            return new TableSpec(id, instant, schema, all);
        }
    }

    public Published published() {
        Map<Boolean, List<IndexSpec>> known = indexes.stream()
                .collect(Collectors.partitioningBy(index -> index.terms().ofWholeFields()));
        return new Published(id, instant, schema, known.getOrDefault(true, List.of()), known.get(false));
    }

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
