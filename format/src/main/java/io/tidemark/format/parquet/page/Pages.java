package io.tidemark.format.parquet.page;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.footer.Chunk;
import org.jspecify.annotations.Nullable;

/** Decoded pages of one chunk, one after the other. */
public interface Pages {
    Chunk chunk();

    /** The one instance that receives each page in turn. */
    Page page();

    /** Decodes the next page that has entries, or returns false if there is none. */
    boolean next();

    DamagedObjectException damaged(String problem, @Nullable Throwable cause);
}
