package io.tidemark.engine.source;

import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Provenance;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a source's list of files.
 *
 * @param size as its writer says, so only a guess
 * @param rows likewise
 * @param partitionValues by column id, as text: the values of its identity partitions
 * @param deletes null for a data file
 */
public record SourceFile(
        String location,
        long size,
        long rows,
        Provenance provenance,
        Map<Integer, String> partitionValues,
        @Nullable Deletes deletes) {
    /**
     * @param equalityIds the columns that name the deleted rows; none if positions do
     * @param everywhere equality deletes that apply in all partitions
     * @param referenced the {@linkplain Provenance#nameOf name} of the one data file that position deletes are for, if known
     * @param blob where a deletion vector lies in its file
     */
    public record Deletes(
            List<Integer> equalityIds,
            boolean everywhere,
            @Nullable String referenced,
            @Nullable Slice blob) {}

    /** The same for one entry in any list, whatever that says of its size and rows. */
    public record Key(String location, @Nullable Slice blob, Provenance provenance) {}

    public Key key() {
        return new Key(location, deletes == null ? null : deletes.blob, provenance);
    }

    public boolean holdsRows() {
        return deletes == null;
    }

    public List<Integer> equalityIds() {
        return deletes == null ? List.of() : deletes.equalityIds;
    }

    public boolean deletesByPosition() {
        return deletes != null && deletes.equalityIds.isEmpty();
    }

    public boolean deletesByEquality() {
        return deletes != null && !deletes.equalityIds.isEmpty();
    }

    public boolean deletesEverywhere() {
        return deletes != null && deletes.everywhere;
    }

    public @Nullable String referenced() {
        return deletes == null ? null : deletes.referenced;
    }
}
