package io.tidemark.format.part;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Since;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored record keys of one part, in row order.
 *
 * @param digested each key has been erased, and its digest stands in its place. The hashes are still those of the keys.
 * @param source set if nobody has made sure that the store kept them. Readers that miss them read them from there.
 */
public record KeysRef(
        Slice slice,
        int count,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean digested,
        @Since(KeysRef.LEVEL_OF_SOURCES) @Nullable Source source) {
    public static final int LEVEL_OF_SOURCES = 6;

    /** The columns of a data file that hold the same keys. */
    public record Source(ParquetSource file, List<Column> key) {}

    public KeysRef(Slice slice, int count, boolean digested) {
        this(slice, count, digested, null);
    }

    public KeysRef(Slice slice, int count) {
        this(slice, count, false);
    }

    /** For a reader that is to take nothing but the stored object. */
    public KeysRef withoutSource() {
        return new KeysRef(slice, count, digested);
    }
}
