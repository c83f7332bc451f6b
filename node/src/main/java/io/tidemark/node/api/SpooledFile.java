package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An open file that has no name, as a store for reading. It is at every location. */
record SpooledFile(FileChannel channel, long size) implements ObjectStore {
    /** Each thread keeps a native buffer as large as its largest read. */
    private static final int READ_BYTES = 128 << 10;

    @Override
    public byte[] get(String location) {
        return read(new Slice(location, 0, size));
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        ReadChecks.requireValid(slice, target, targetOffset);
        ReadChecks.requireMatch(slice, etag, info(slice.location()));
        try {
            for (int done = 0; done < slice.length(); ) {
                int length = (int) Math.min(READ_BYTES, slice.length() - done);
                int read = channel.read(ByteBuffer.wrap(target, targetOffset + done, length), slice.offset() + done);
                if (read < 0) {
                    throw ReadChecks.tooShort(slice);
                }
                done += read;
            }
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot read the upload back: " + e, e);
        }
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return Optional.of(info(location));
    }

    private ObjectInfo info(String location) {
        return new ObjectInfo(location, size, "spooled");
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void put(String location, byte[] bytes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Upload upload(String location) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void delete(List<String> locations) {
        throw new UnsupportedOperationException();
    }
}
