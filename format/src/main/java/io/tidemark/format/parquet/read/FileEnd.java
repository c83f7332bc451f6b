package io.tidemark.format.parquet.read;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The last bytes of a file, from {@code start} on, which came with its footer and need not be read again. */
@SuppressWarnings("ArrayRecordComponent")
public record FileEnd(long start, byte[] bytes) {
    public static final FileEnd NONE = new FileEnd(Long.MAX_VALUE, new byte[0]);

    /** A request costs more than this many bytes do, so a small file is read whole. */
    private static final long WHOLE_FILE_BYTES = 512 << 10;

    /** An offset index takes about 12 bytes for a page, and pages have several thousand. */
    private static final int FILE_BYTES_PER_INDEX_BYTE = 256;

    /** Enough for pages of 1 MB, which large files usually have. */
    private static final long INDEX_BYTES_OF_A_LARGE_FILE = 32 << 10;

    /** Reads the footer, and what is likely to hold the offset indexes, which writers put just before it. */
    public static FileEnd read(StoredFile file, long size, int footerLength, Scheduler scheduler) {
        long indexBytes = size / FILE_BYTES_PER_INDEX_BYTE;
        long before = size <= WHOLE_FILE_BYTES
                ? size
                : indexBytes <= WHOLE_FILE_BYTES ? indexBytes : INDEX_BYTES_OF_A_LARGE_FILE;
        long start = Math.max(0, size - footerLength - before);
        Slice whole = new Slice(file.location(), 0, size);
        return new FileEnd(start, file.store().readPart(whole, file.etag(), start, size - start, scheduler));
    }

    public byte[] copyFrom(long offset) {
        return Arrays.copyOfRange(bytes, (int) (offset - start), bytes.length);
    }

    /** Null unless the range lies within these bytes. */
    @Nullable
    ByteBuffer range(long from, long to) {
        return from < start || to - start > bytes.length
                ? null
                : ByteBuffer.wrap(bytes, (int) (from - start), (int) (to - from));
    }
}
