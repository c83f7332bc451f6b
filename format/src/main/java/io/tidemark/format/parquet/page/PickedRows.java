package io.tidemark.format.parquet.page;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Some rows of a {@link LongPage}, as one page that has no others. */
final class PickedRows implements Pages {
    private final StoredFile file;
    private final Chunk chunk;
    private final Page page;
    private byte[] plain = {};
    private int size;
    private boolean given;

    PickedRows(StoredFile file, Chunk chunk, Allowance memory, int[] rows, RoaringBitmap nulls) {
        this.file = file;
        this.chunk = chunk;
        this.page = new Page(memory);
        page.count = rows.length;
        page.maxDefinition = chunk.leaf().maxDefinition();
        page.definitions = Arrays.stream(rows)
                .map(row -> nulls.contains(row) ? 0 : page.maxDefinition)
                .toArray();
    }

    /** Takes the value of the next row that has one. */
    void add(PageBytes source, int length) throws IOException {
        int start = size + (chunk.leaf().width() == 0 ? Integer.BYTES : 0);
        if (plain.length < start + length) {
            int capacity = Math.max(start + length, size + size / 2);
            plain = page.decodedMemory.reach(capacity, () -> Arrays.copyOf(plain, capacity));
        }
        if (start > size) {
            LittleEndian.putInt(plain, size, length);
        }
        source.read(plain, start, length);
        size = start + length;
        page.valueCount++;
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
        if (given) {
            return false;
        }
        page.plain.wrap(ByteBuffer.wrap(plain, 0, size), chunk.leaf().width(), page.valueCount);
        given = true;
        return true;
    }

    @Override
    public DamagedObjectException damaged(String problem, @Nullable Throwable cause) {
        return file.damaged(chunk.leaf(), problem, cause);
    }
}
