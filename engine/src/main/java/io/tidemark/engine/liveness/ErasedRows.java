package io.tidemark.engine.liveness;

import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.ErasedEntries;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Where a task finds the rows of one file that an index has no entries for. */
public record ErasedRows(Slice vector, long through) {
    /** By some number of each file. Null if none of them has any, since older workers know no such field. */
    public static @Nullable Map<Long, ErasedRows> of(
            Coverage coverage, List<DataFile> files, ToLongFunction<DataFile> number) {
        Map<Long, ErasedRows> found = new TreeMap<>();
        for (DataFile file : files) {
            if (coverage.erasedOf(file.id()) instanceof ErasedEntries erased
                    && file.vector() instanceof VectorRef vector) {
                found.put(number.applyAsLong(file), new ErasedRows(vector.slice(), erased.through()));
            }
        }
        return found.isEmpty() ? null : found;
    }

    public RoaringBitmap positions(Readers readers) {
        return readers.vectors().read(vector).deadAt(through);
    }
}
