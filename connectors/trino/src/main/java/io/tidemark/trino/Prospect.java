package io.tidemark.trino;

import io.tidemark.connector.Field;
import io.tidemark.connector.Filter;
import io.tidemark.connector.Indexes;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.Source;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import org.jspecify.annotations.Nullable;

/** What is known of a scan's indexes before it runs. */
sealed interface Prospect {
    record None(String reason) implements Prospect {}

    record Indexed(Source source, long snapshotId, @Nullable String manifestList, Indexes indexes) implements Prospect {
        PlanRequest request(Filter filter) {
            return PlanRequest.of(source, snapshotId, manifestList, filter);
        }

        boolean covers(IcebergColumnHandle column) {
            return ScanFilter.canCompare(column) && indexes.has(Field.iceberg(column.getId()));
        }
    }
}
