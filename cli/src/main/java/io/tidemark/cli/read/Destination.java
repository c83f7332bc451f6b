package io.tidemark.cli.read;

import io.tidemark.cli.common.Terminal;
import io.tidemark.core.ErrorCode;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a read's result goes: as by the shell's redirection, except that a failed read leaves a file as it was. */
final class Destination implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int MAX_LINKS = 40;
    private static final Pattern DESCRIPTOR = Pattern.compile("(/dev|/proc/[0-9]+(/task/[0-9]+)?)/fd/[0-9]+");

    private final OutputStream stream;
    private final Closeable opened;
    private final @Nullable Replacement replacement;

    private Destination(OutputStream stream, Closeable opened, @Nullable Replacement replacement) {
        this.stream = new BufferedOutputStream(stream, BUFFER_BYTES);
        this.opened = opened;
        this.replacement = replacement;
    }

    static Destination open(Terminal terminal, @Nullable Path file) {
        try {
            return file == null
                    ? borrowing(terminal.out())
                    : at(terminal, followLinks(terminal.folder().resolve(file)));
        } catch (IOException e) {
            throw ErrorCode.INVALID.error(
                    "Cannot write " + file + ". Check that its folder exists, and that both are writable.", e);
        }
    }

    private static Destination at(Terminal terminal, Path target) throws IOException {
        // Opening these again would give a second position in the file that the shell has opened.
        Path own = Path.of("/proc", Long.toString(ProcessHandle.current().pid()), "fd");
        if (target.equals(own.resolve("1"))) {
            return borrowing(terminal.out());
        }
        if (target.equals(own.resolve("2"))) {
            return new Destination(terminal.err(), () -> requireWritten(terminal.err()), null);
        }
        // A descriptor, a pipe or a device cannot be replaced by renaming.
        if (isDescriptor(target) || (Files.exists(target) && !Files.isRegularFile(target))) {
            OutputStream stream = Files.newOutputStream(target, StandardOpenOption.APPEND);
            return new Destination(stream, stream, null);
        }
        Replacement replacement = Replacement.of(target);
        return new Destination(replacement.stream(), replacement, replacement);
    }

    private static Destination borrowing(OutputStream stream) {
        return new Destination(stream, () -> {}, null);
    }

    private static void requireWritten(PrintStream stream) throws IOException {
        if (stream.checkError()) {
            throw new IOException("Standard error did not take the result");
        }
    }

    /** Stops at a descriptor, whose file is not ours to replace. The last link may name a file that is yet to be made. */
    private static Path followLinks(Path named) throws IOException {
        Path path = named;
        for (int links = 0; links < MAX_LINKS; links++) {
            Path folder = path.getParent();
            path = folder == null ? path : folder.toRealPath().resolve(path.getFileName());
            if (isDescriptor(path) || !Files.isSymbolicLink(path)) {
                return path;
            }
            path = path.resolveSibling(Files.readSymbolicLink(path));
        }
        throw new IOException("Too many links");
    }

    private static boolean isDescriptor(Path path) {
        return DESCRIPTOR.matcher(path.toString()).matches();
    }

    OutputStream stream() {
        return stream;
    }

    void finish() throws IOException {
        stream.flush();
        if (replacement != null) {
            replacement.finish();
        }
    }

    @Override
    public void close() throws IOException {
        opened.close();
    }
}
