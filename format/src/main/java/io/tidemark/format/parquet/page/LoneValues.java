package io.tidemark.format.parquet.page;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.StoredFile;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Plain values, or nulls, each as a page of one row. */
public final class LoneValues implements Pages {
    private final StoredFile file;
    private final Chunk chunk;
    private final Page page;
    private boolean waiting;

    public LoneValues(StoredFile file, Chunk chunk, Allowance memory) {
        this.file = file;
        this.chunk = chunk;
        this.page = new Page(memory);
        page.count = 1;
        page.maxDefinition = chunk.leaf().maxDefinition();
        page.definitions = new int[1];
    }

    /** Makes this the next page. */
    public void offer(byte @Nullable [] plain) {
        page.valueCount = plain == null ? 0 : 1;
        if (plain != null) {
            page.plain.wrap(ByteBuffer.wrap(plain), chunk.leaf().width(), 1);
        }
        waiting = true;
    }

    @Override
    public Chunk chunk() {
        return chunk;
    }

    @Override
    public Page page() {
        return page;
    }

    @Override
    public boolean next() {
        boolean has = waiting;
        waiting = false;
        return has;
    }

    @Override
    public DamagedObjectException damaged(String problem, @Nullable Throwable cause) {
        return file.damaged(chunk.leaf(), problem, cause);
    }
}
