package io.tidemark.trino;

import io.trino.plugin.iceberg.IcebergSplit;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** How one scan is run. */
sealed interface ScanPlan {
    /** For {@code EXPLAIN ANALYZE}. */
    String text();

    /** These take the place of Iceberg's splits. */
    record Rows(String text, List<RowsSplit> splits) implements ScanPlan {}

    /**
     * Iceberg reads those of its splits that pass, and applies their deletes.
     *
     * @param doubted the ids of the fields whose bounds it must not go by
     */
    record Files(String text, Predicate<IcebergSplit> wanted, Set<Integer> doubted) implements ScanPlan {}

    record Ordinary(String text) implements ScanPlan {}

    static ScanPlan ordinary(String reason) {
        return new Ordinary(IndexedHandle.noIndex(reason));
    }
}
