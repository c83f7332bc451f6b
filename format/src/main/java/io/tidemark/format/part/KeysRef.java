package io.tidemark.format.part;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.store.Slice;

/**
 * The stored record keys of one part, in row order.
 *
 * @param digested each key has been erased, and its digest stands in its place. The hashes are still those of the keys.
 */
public record KeysRef(
        Slice slice,
        int count,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean digested) {

    public KeysRef(Slice slice, int count) {
        this(slice, count, false);
    }
}
