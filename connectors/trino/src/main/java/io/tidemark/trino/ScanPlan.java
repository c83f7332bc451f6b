package io.tidemark.trino;

import io.trino.plugin.iceberg.IcebergSplit;
import java.util.List;
import java.util.function.Predicate;

/** How one scan is run. */
sealed interface ScanPlan {
    /** For {@code EXPLAIN ANALYZE}. */
    String text();

    /** These take the place of Iceberg's splits. */
    record Rows(String text, List<RowsSplit> splits) implements ScanPlan {}

    /** Iceberg reads those of its splits that pass, and applies their deletes. */
    record Scan(String text, Predicate<IcebergSplit> wanted) implements ScanPlan {}

    Predicate<IcebergSplit> EVERY_SPLIT = _ -> true;

    static ScanPlan ordinary(String reason) {
        return new Scan(IndexedHandle.noIndex(reason), EVERY_SPLIT);
    }

    default boolean isOrdinary() {
        return this instanceof Scan scan && scan.wanted().equals(EVERY_SPLIT);
    }
}
