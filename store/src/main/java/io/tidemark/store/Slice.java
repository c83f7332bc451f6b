package io.tidemark.store;

import io.tidemark.core.Origin;
import java.util.Objects;

/** A byte range of an object. As an {@link Origin}, of an {@link OwnObject}. */
public record Slice(String location, long offset, long length) implements Origin {
    /** A range within this one. */
    public Slice slice(long relativeOffset, long sliceLength) {
        Objects.checkFromIndexSize(relativeOffset, sliceLength, length);
        return new Slice(location, offset + relativeOffset, sliceLength);
    }
}
