package io.tidemark.bench.lake;

import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** A Parquet file with its footer. */
record WrittenFile(String key, long size, FileMetaData footer) {
    /** The footer's length and the magic number. */
    static final int TRAILER_BYTES = 8;

    private interface Bytes {
        byte[] read(long offset, int length);
    }

    static WrittenFile of(String key, byte[] file) {
        return read(
                key, file.length, (offset, length) -> Arrays.copyOfRange(file, (int) offset, (int) offset + length));
    }

    static WrittenFile in(ObjectStore store, String key, long size) {
        return read(key, size, (offset, length) -> store.read(new Slice(key, offset, length)));
    }

    private static WrittenFile read(String key, long size, Bytes file) {
        int length = ByteBuffer.wrap(file.read(size - TRAILER_BYTES, Integer.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
        try {
            byte[] footer = file.read(size - TRAILER_BYTES - length, length);
            return new WrittenFile(key, size, Util.readFileMetaData(new ByteArrayInputStream(footer)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
