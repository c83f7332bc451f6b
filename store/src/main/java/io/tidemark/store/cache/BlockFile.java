package io.tidemark.store.cache;

import io.tidemark.core.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** A cached block in a file of its own. The checksums of its pages stay in memory, so the disk is never trusted. */
@SuppressWarnings("ArrayRecordComponent")
record BlockFile(Path path, int length, int[] checksums) {
    private static final int PAGE_BYTES = 8 << 10;

    static BlockFile write(Path path, byte[] bytes) throws IOException {
        int[] checksums = new int[(bytes.length + PAGE_BYTES - 1) / PAGE_BYTES];
        Arrays.setAll(checksums, page -> checksum(bytes, page));
        Files.write(path, bytes);
        return new BlockFile(path, bytes.length, checksums);
    }

    /** Copies the block's bytes from one offset up to another. */
    void read(int from, int to, byte[] target, int targetOffset) throws IOException {
        int firstPage = from / PAGE_BYTES;
        int pages = (to - 1) / PAGE_BYTES + 1 - firstPage;
        int start = firstPage * PAGE_BYTES;
        ByteBuffer bytes = ByteBuffer.allocate(Math.min(pages * PAGE_BYTES, length - start));
        try (FileChannel channel = FileChannel.open(path)) {
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, (long) start + bytes.position()) < 0) {
                    throw new IOException(path + " is too short");
                }
            }
        }
        for (int page = 0; page < pages; page++) {
            if (checksum(bytes.array(), page) != checksums[firstPage + page]) {
                throw new IOException(path + " has changed");
            }
        }
        System.arraycopy(bytes.array(), from - start, target, targetOffset, to - from);
    }

    private static int checksum(byte[] bytes, int page) {
        return Envelope.checksum(bytes, page * PAGE_BYTES, Math.min(PAGE_BYTES, bytes.length - page * PAGE_BYTES));
    }
}
