package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's files on the local disk: uploaded Parquet, because its footer comes last. */
public final class Spool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

    private final Path folder;

    /** Removes what a crash left behind. */
    public Spool(Optional<Path> nodeDir) {
        try {
            folder = nodeDir.isPresent()
                    ? nodeDir.get().toAbsolutePath().resolve("spool")
                    : Files.createTempDirectory("tidemark-spool-");
            remove();
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot prepare a scratch folder: " + e + ". Give another with --dir.", e);
        }
    }

    /** Copies the input to a file, and gives {@code use} a store and a location by which to read it. */
    <T> T hold(InputStream input, BiFunction<ObjectStore, String, T> use) {
        try {
            // Anyone may empty the node's folder at any time.
            Path file = Files.createTempFile(PrivateFiles.createFolders(folder), "upload-", ".parquet");
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                // With no name the rows end with the process, also in a temporary folder that no later node looks at.
                Files.deleteIfExists(file);
                input.transferTo(Channels.newOutputStream(channel));
                return use.apply(
                        new SpooledFile(channel, channel.size()),
                        file.getFileName().toString());
            } finally {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot hold the upload in " + folder + ": " + e, e);
        }
    }

    @Override
    public void close() {
        try {
            remove();
        } catch (IOException e) {
            LOG.warn("Cannot remove {}: {}", folder, e.toString());
        }
    }

    private void remove() throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }
}
