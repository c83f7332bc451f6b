package io.tidemark.cli.read;

import io.tidemark.cli.common.Terminal;
import io.tidemark.core.ErrorCode;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** Standard output, or a file that a failed read leaves as it was. */
final class Destination implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final @Nullable Path target;
    private final @Nullable Path pending;
    private final OutputStream stream;

    Destination(Terminal terminal, @Nullable Path file) throws IOException {
        Path named = file == null ? null : terminal.folder().resolve(file);
        boolean regular = named != null && Files.isRegularFile(named);
        this.target = named != null && regular ? named.toRealPath() : named;
        // A pipe or a device cannot be replaced by renaming.
        this.pending = target == null || (Files.exists(target) && !regular)
                ? null
                : target.resolveSibling("." + target.getFileName() + "."
                        + ProcessHandle.current().pid());
        try {
            this.stream = new BufferedOutputStream(
                    target == null ? terminal.out() : Files.newOutputStream(pending == null ? target : pending),
                    BUFFER_BYTES);
        } catch (IOException e) {
            throw ErrorCode.INVALID.error(
                    "Cannot write " + file + ". Check that its folder exists and is writable.", e);
        }
    }

    OutputStream stream() {
        return stream;
    }

    void finish() throws IOException {
        stream.flush();
        if (pending != null && target != null) {
            stream.close();
            Files.move(pending, target, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    @Override
    public void close() throws IOException {
        if (pending != null) {
            Files.deleteIfExists(pending);
        }
        if (target != null) {
            stream.close();
        }
    }
}
