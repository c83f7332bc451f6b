package io.tidemark.format.parquet.page;

import io.tidemark.format.parquet.footer.StoredFile;
import java.nio.ByteBuffer;

/** A byte range of a file, seen through a buffer that slides forward and reads on when it runs out. */
public final class Window {
    private static final int LEAST_READ_BYTES = 64 << 10;

    private final StoredFile file;
    private final long end;
    private final int readBytes;
    private byte[] bytes;
    private int offset;
    private int limit;
    private long position;
    private boolean ownsBytes;

    /** @param loaded the range's first bytes, which may share an array with other windows; later reads are as long */
    public Window(StoredFile file, long start, long end, ByteBuffer loaded) {
        this.file = file;
        this.position = start;
        this.end = end;
        this.bytes = loaded.array();
        this.offset = loaded.position();
        this.limit = loaded.limit();
        this.readBytes = Math.max(LEAST_READ_BYTES, loaded.remaining());
    }

    StoredFile file() {
        return file;
    }

    long position() {
        return position;
    }

    long remaining() {
        return end - position;
    }

    /** Makes at least {@code length} bytes visible, which spoils earlier views, and returns all that are. */
    ByteBuffer view(int length) {
        int held = limit - offset;
        if (held < length) {
            int wanted = (int) Math.min(remaining(), Math.max(length, readBytes));
            byte[] target = ownsBytes && bytes.length >= wanted ? bytes : new byte[wanted];
            System.arraycopy(bytes, offset, target, 0, held);
            file.read(position + held, target, held, wanted - held);
            bytes = target;
            ownsBytes = true;
            offset = 0;
            limit = wanted;
        }
        return ByteBuffer.wrap(bytes, offset, limit - offset);
    }

    /** Moves past bytes that are visible. */
    void advance(int length) {
        offset += length;
        position += length;
    }
}
