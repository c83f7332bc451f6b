package io.tidemark.trino;

import io.tidemark.connector.Filter;
import io.tidemark.connector.Indexes;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.Source;
import org.jspecify.annotations.Nullable;

/** What is known of a scan's indexes before it runs. */
sealed interface Prospect {
    record None(String reason) implements Prospect {}

    record Indexed(Source source, long snapshotId, @Nullable String manifestList, String nameMapping, Indexes indexes)
            implements Prospect {
        PlanRequest request(Filter filter) {
            return PlanRequest.of(source, snapshotId, manifestList, filter).withLooseNameMapping(nameMapping);
        }
    }
}
