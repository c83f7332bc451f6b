package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a finished backup holds, and what the last attempt at it has copied and removed. */
public record BackupOutcome(
        String uri, List<HeldTable> tables, long copiedObjects, long copiedBytes, long removedObjects) {
    /** @param outside null if the backup has all of the table's files */
    public record HeldTable(
            String name,
            long instant,
            long bytes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            OutsideFiles outside) {}

    /**
     * Imported or followed files, which the backup does not hold.
     *
     * @param folder the deepest that has them all, or empty
     * @param list the URI of a text in the backup that names one on each line
     */
    public record OutsideFiles(long files, long bytes, String folder, String list) {}

    /** @param bytesToCopy with those that have been copied, of the tables that have been begun */
    public record Progress(
            long tables, long tablesBegun, long tablesDone, long copiedObjects, long copiedBytes, long bytesToCopy) {}
}
