package io.tidemark.cli.read;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** A file's new contents, kept beside it until they are complete. The file keeps its access rights and its links. */
record Replacement(Path target, Path pending, OutputStream stream) implements Closeable {
    private static final String IDENTITY = "unix:uid,gid,mode,nlink";

    static Replacement of(Path target) throws IOException {
        Path pending = target.resolveSibling(".tidemark-" + UUID.randomUUID());
        // An interrupted command would leave its rows behind.
        pending.toFile().deleteOnExit();
        if (Files.exists(target)) {
            if (!Files.isWritable(target)) {
                throw new AccessDeniedException(target.toString());
            }
            // Java has no other way to carry over an access control list.
            Files.copy(target, pending, StandardCopyOption.COPY_ATTRIBUTES);
        }
        return new Replacement(target, pending, Files.newOutputStream(pending));
    }

    void finish() throws IOException {
        stream.close();
        if (!Files.exists(target)
                || Files.readAttributes(target, IDENTITY).equals(Files.readAttributes(pending, IDENTITY))) {
            Files.move(pending, target, StandardCopyOption.ATOMIC_MOVE);
            return;
        }
        // Renaming would part the file from its other names, or take it from its owner.
        try (OutputStream inPlace = Files.newOutputStream(target)) {
            Files.copy(pending, inPlace);
        }
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(pending);
        stream.close();
    }
}
