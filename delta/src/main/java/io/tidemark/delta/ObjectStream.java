package io.tidemark.delta;

import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads an object up to some byte, through a bounded buffer, since one commit can have hundreds of megabytes. */
final class ObjectStream extends SeekableInputStream {
    private static final int BYTES_PER_READ = 4 << 20;

    private final ObjectStore store;
    private final String location;
    private final long end;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long position;

    ObjectStream(ObjectStore store, String location, long end) {
        this.store = store;
        this.location = location;
        this.end = end;
    }

    /** One request, for a small object of unknown size. */
    static ObjectStream ofWhole(ObjectStore store, String location) {
        byte[] bytes = store.get(location);
        ObjectStream stream = new ObjectStream(store, location, bytes.length);
        stream.buffer = ByteBuffer.wrap(bytes);
        return stream;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        if (position >= end) {
            return -1;
        }
        if (!buffer.hasRemaining()) {
            buffer = ByteBuffer.wrap(
                    store.read(new Slice(location, position, Math.min(BYTES_PER_READ, end - position))));
        }
        int count = Math.min(length, buffer.remaining());
        buffer.get(target, offset, count);
        position += count;
        return count;
    }

    @Override
    public void readFully(byte[] target, int offset, int length) throws IOException {
        if (readNBytes(target, offset, length) < length) {
            throw new EOFException(location + " is too short");
        }
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public void seek(long to) {
        position = to;
        buffer.limit(0);
    }
}
