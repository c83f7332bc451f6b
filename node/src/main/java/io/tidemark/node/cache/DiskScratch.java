package io.tidemark.node.cache;

import io.tidemark.format.run.Scratch;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps bytes in files that lose their names at once, so a crash leaves nothing behind. */
public record DiskScratch(Path folder) implements Scratch {
    private static final int WRITE_BYTES = 128 << 10;
    private static final int MOST_READ_BYTES = 1 << 20;

    record OpenFile(FileChannel channel) implements Kept {
        @Override
        public void read(int offset, byte[] target, int targetOffset, int length) throws IOException {
            for (ByteBuffer rest = ByteBuffer.wrap(target, targetOffset, length);
                    rest.position() < targetOffset + length; ) {
                rest.limit(Math.min(targetOffset + length, rest.position() + MOST_READ_BYTES));
                if (channel.read(rest, (long) offset + rest.position() - targetOffset) < 0) {
                    throw new EOFException("A copy is too short");
                }
            }
        }

        @Override
        public void free() {
            try {
                channel.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** 0 if the folder cannot be made. */
    public long freeBytes() {
        try {
            return Files.getFileStore(Files.createDirectories(folder)).getUsableSpace();
        } catch (IOException unusable) {
            return 0;
        }
    }

    @Override
    public Kept keep(byte[] bytes) throws IOException {
        return keepCopy(bytes, bytes.length);
    }

    @Override
    public Kept keepCopy(byte[] bytes, int length) throws IOException {
        // Anyone may empty the node's folder at any time.
        Path file = Files.createTempFile(Files.createDirectories(folder), "tidemark-copy-", "");
        try {
            write(file, new byte[0], bytes, length);
            return new OpenFile(FileChannel.open(file));
        } finally {
            Files.deleteIfExists(file);
        }
    }

    static void write(Path file, byte[] header, byte[] bytes, int length) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            out.write(header);
            // Each thread keeps a native buffer as large as its largest write.
            for (int at = 0; at < length; at += WRITE_BYTES) {
                out.write(bytes, at, Math.min(WRITE_BYTES, length - at));
            }
        }
    }
}
