package io.tidemark.format.parquet.read;

import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.store.Excerpt;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Byte ranges of one file that are wanted together. */
final class RangeReads {

    interface Range {
        ByteBuffer bytes();
    }

    private final OpenFile file;
    private final List<Slice> ranges = new ArrayList<>();
    private List<ByteBuffer> read = List.of();

    RangeReads(OpenFile file) {
        this.file = file;
    }

    Range add(long start, long end) {
        ByteBuffer held = file.end().range(start, end);
        if (held != null) {
            return () -> held;
        }
        int index = ranges.size();
        ranges.add(new Slice(file.stored().location(), start, end - start));
        return () -> read.get(index);
    }

    long bytesToRead() {
        return ranges.stream().mapToLong(Slice::length).sum();
    }

    /** For scans, which no cache should keep. Reads into arrays of at least the wanted length, and returns them. */
    List<byte[]> readInBulk(IntFunction<byte[]> buffers) {
        read = file.stored()
                .store()
                .distance()
                .reads()
                .inBulk(bytesToRead() / Math.max(1, ranges.size()))
                .read(file.stored().store(), file.stored().etag(), ranges, file.scheduler(), buffers);
        return read.stream().map(ByteBuffer::array).distinct().toList();
    }

    /** For single pages. The store decides what to join and what to cache. */
    void readAsExcerpt() {
        if (!ranges.isEmpty()) {
            StoredFile stored = file.stored();
            Slice whole = new Slice(stored.location(), 0, file.size());
            read = stored.store().readParts(new Excerpt(whole, stored.etag(), ranges), file.scheduler());
        }
    }
}
