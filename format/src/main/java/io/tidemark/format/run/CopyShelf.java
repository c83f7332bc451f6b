package io.tidemark.format.run;

import io.tidemark.store.Slice;
import java.io.IOException;
import java.util.Map;

/** Where {@link IndexCopies} lie. What it gives back is never trusted, and freeing a copy erases it. */
public interface CopyShelf {
    Scratch.Kept keep(Slice stretch, byte[] bytes) throws IOException;

    /** What earlier processes have left. It is asked once. */
    default Map<Slice, Scratch.Kept> inherit() {
        return Map.of();
    }

    /** One whose copies end with the process. */
    static CopyShelf of(Scratch scratch) {
        return (stretch, bytes) -> scratch.keep(bytes);
    }
}
