package io.tidemark.engine.follow;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Provenance;
import org.jspecify.annotations.Nullable;

/**
 * A data file whose rows a round may delete.
 *
 * @param firstStep the step that adds it, or -1 if it was there before
 * @param endStep the step that removes it, or the number of steps
 * @param suspects the only positions that equality deletes can match; null if any may
 */
@SuppressWarnings("ArrayRecordComponent")
public record Target(DataFile file, Provenance provenance, int firstStep, int endStep, int @Nullable [] suspects) {
    String name() {
        return provenance.nameOf(file.source().location());
    }
}
