package io.tidemark.store;

import java.util.Objects;

/** A byte range of an object. */
public record Slice(String location, long offset, long length) {
    /** A range within this one. */
    public Slice slice(long relativeOffset, long sliceLength) {
        Objects.checkFromIndexSize(relativeOffset, sliceLength, length);
        return new Slice(location, offset + relativeOffset, sliceLength);
    }
}
