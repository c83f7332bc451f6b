package io.tidemark.engine.follow;

import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Provenance;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A data file whose rows a round may delete.
 *
 * @param firstStep the step that adds it, or -1 if it was there before
 * @param endStep the step that removes it, or the number of steps
 * @param suspects the only positions that equality deletes can match; null if any may.  Only {@link Level5} has any.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Target(DataFile file, Provenance provenance, int firstStep, int endStep, int @Nullable [] suspects) {
    /** A row that is dead already need not be read. */
    Target sparing(DeletionVector dead) {
        return suspects == null
                ? this
                : new Target(
                        file,
                        provenance,
                        firstStep,
                        endStep,
                        Arrays.stream(suspects)
                                .filter(position -> !dead.kills(position, Long.MAX_VALUE))
                                .toArray());
    }

    Target with(DataFile later) {
        return new Target(later, provenance, firstStep, endStep, suspects);
    }

    String name() {
        return provenance.nameOf(file.source().location());
    }
}
