package io.tidemark.timeline.state;

import org.jspecify.annotations.Nullable;

/**
 * The files in which some keys that a source has deleted kill rows.
 *
 * @param key the id of their columns in the {@link SourceTail}
 * @param fromFile the lowest id
 * @param toFile files from this id on came later, when the source may have dropped the deletes
 * @param sequence only files of a lower one
 * @param partition null for all
 */
public record DeleteScope(
        int key,
        long fromFile,
        long toFile,
        long sequence,
        @Nullable String partition) {
    public boolean reaches(long fileId, Provenance file) {
        return fromFile <= fileId
                && fileId < toFile
                && file.sequence() < sequence
                && (partition == null || partition.equals(file.partition()));
    }
}
