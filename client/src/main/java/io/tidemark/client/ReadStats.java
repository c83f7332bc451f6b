package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a read cost.
 *
 * @param filesScanned files read without an index's help
 * @param indexes those that a query has searched. Other reads name none.
 */
public record ReadStats(long indexReads, long dataReads, long filesScanned, List<String> indexes) {
    @JsonCreator
    public ReadStats(long indexReads, long dataReads, long filesScanned, @Nullable List<String> indexes) {
        this.indexReads = indexReads;
        this.dataReads = dataReads;
        this.filesScanned = filesScanned;
        this.indexes = indexes == null ? List.of() : indexes;
    }

    public ReadStats(long indexReads, long dataReads, long filesScanned) {
        this(indexReads, dataReads, filesScanned, null);
    }
}
