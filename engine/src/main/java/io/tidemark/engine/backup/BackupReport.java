package io.tidemark.engine.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a finished backup holds, and what this run has changed in it. */
public record BackupReport(String uri, List<Table> tables, long copiedObjects, long copiedBytes, long removedObjects) {
    /**
     * @param bytes of its objects in the backup, apart from its checkpoint
     * @param outside null if it reads no file in place
     */
    public record Table(
            String name,
            long instant,
            long bytes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            OutsideFiles outside) {}
}
