package io.tidemark.format.parquet.page;

import io.tidemark.format.parquet.footer.StoredFile;
import java.nio.ByteBuffer;

/** A byte range of a file, seen through a buffer that slides forward and reads on when it runs out. */
public final class Window {
    private static final int LEAST_READ_BYTES = 64 << 10;

    private final StoredFile file;
    private final long end;
    private int readBytes;
    private byte[] bytes;
    private int offset;
    private int limit;
    private long position;
    private boolean jumped;
    // The part of the array that later reads may overwrite.
    private int home;
    private int capacity;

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

    /** Lets later reads take the place of the first bytes. Call it before any view. */
    public Window overwritingLoaded() {
        home = offset;
        capacity = limit - offset;
        return this;
    }

    /** Sets how much a later read takes at least. */
    public void readInStepsOf(int bytes) {
        readBytes = bytes;
    }

    /** What is left of the range. It begins with the bytes at hand, and overwrites none of them. */
    Window rest() {
        return new Window(file, position, end, ByteBuffer.wrap(bytes, offset, limit - offset));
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
            // What follows a page that was passed over may be passed over too, so where reads are cheap it is left
            // unread.
            int step = jumped && file.store().distance().near() ? Math.min(readBytes, LEAST_READ_BYTES) : readBytes;
            int wanted = (int) Math.min(remaining(), Math.max(length, step));
            byte[] target = bytes;
            if (capacity < wanted) {
                target = new byte[wanted];
                home = 0;
                capacity = wanted;
            }
            System.arraycopy(bytes, offset, target, home, held);
            file.read(position + held, target, home + held, wanted - held);
            bytes = target;
            offset = home;
            limit = home + wanted;
        }
        return ByteBuffer.wrap(bytes, offset, limit - offset);
    }

    /** Moves past bytes, and never reads those that are not visible yet. */
    void advance(int length) {
        jumped = length > limit - offset;
        offset += Math.min(length, limit - offset);
        position += length;
    }
}
