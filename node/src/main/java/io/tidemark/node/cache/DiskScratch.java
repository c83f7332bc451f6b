package io.tidemark.node.cache;

import io.tidemark.format.run.Scratch;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps bytes in files that lose their names at once, so a crash leaves nothing behind. */
public record DiskScratch(Path folder) implements Scratch {
    private record OpenFile(FileChannel channel) implements Kept {
        @Override
        public void read(int offset, byte[] target, int length) throws IOException {
            for (ByteBuffer rest = ByteBuffer.wrap(target, 0, length); rest.hasRemaining(); ) {
                if (channel.read(rest, (long) offset + rest.position()) < 0) {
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
        // Anyone may empty the node's folder at any time.
        Path file = Files.createTempFile(Files.createDirectories(folder), "tidemark-copy-", "");
        try {
            Files.write(file, bytes);
            return new OpenFile(FileChannel.open(file));
        } finally {
            Files.deleteIfExists(file);
        }
    }
}
