package io.tidemark.format.tail;

import io.tidemark.core.Since;
import io.tidemark.format.part.Part;
import java.util.List;

/**
 * A part that a sequencer has read, and is about to commit unless that fails.
 *
 * @param location of the object that holds its keys and entries
 * @param bytes all of that object, or none
 */
@Since(ComingPart.FEATURE_LEVEL)
@SuppressWarnings("ArrayRecordComponent")
public record ComingPart(Part part, String location, byte[] bytes) {
    public static final int FEATURE_LEVEL = 4;

    /** @param last what to ask for the next ones after */
    @Since(FEATURE_LEVEL)
    public record Some(List<ComingPart> parts, long last) {}
}
