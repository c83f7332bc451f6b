package io.tidemark.format.tail;

import io.tidemark.format.part.Part;
import java.util.List;

/**
 * A part that a sequencer has read, and is about to commit unless that fails.
 *
 * @param location of the object that holds its keys and entries
 * @param bytes all of that object, or none
 */
@SuppressWarnings("ArrayRecordComponent")
public record ComingPart(Part part, String location, byte[] bytes) {

    /** @param last what to ask for the next ones after */
    public record Some(List<ComingPart> parts, long last) {}
}
