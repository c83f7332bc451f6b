package io.tidemark.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An object being written under a hidden name in its final folder.
 *
 * <p>Publishing is: sync the file, link it, sync the folder, remove the hidden name. So an object with one link is
 * durable, and whoever meets one with more syncs its folder before relying on it.
 */
final class PendingFile implements AutoCloseable {
    private static final String PREFIX = ".pending-";
    private static final Pattern WITH_TARGET = Pattern.compile(Pattern.quote(PREFIX) + "[0-9]+-(.+)-[0-9a-f]+");
    /** Leaves room for the rest of a hidden name, also in an encrypted folder, whose names end at 143 bytes. */
    private static final int LONGEST_TARGET_BYTES = 105;

    private static final Duration ABANDONED_AFTER = Duration.ofHours(6);

    /** A commit's sync waits for all that the disk was given before it, so large objects go there in steps. */
    private static final int SYNC_STEP_BYTES = 1 << 20;

    private static final int MOST_ATTEMPTS = 10;

    private final DurableFolders folders;
    private final Path target;
    private final Path folder;
    private final Path hidden;
    private final FileChannel channel;
    private long writtenBytes;
    private long syncedBytes;
    private boolean awaitsFolderSync;

    PendingFile(DurableFolders folders, Path target) throws IOException {
        this.folders = folders;
        this.target = target;
        folder = Objects.requireNonNull(target.getParent());
        hidden = hiddenName(target);
        channel = create();
    }

    /** A folder may be removed for as long as it is empty. */
    private FileChannel create() throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                folders.prepare(folder);
                return PrivateFiles.create(folder, hidden);
            } catch (NoSuchFileException | FileAlreadyExistsException removed) {
                if (attempt == MOST_ATTEMPTS) {
                    throw removed;
                }
            }
        }
    }

    static boolean isNamed(String name) {
        return name.startsWith(PREFIX);
    }

    static void removeIfAbandoned(DurableFolders folders, Path file) throws IOException {
        if (!isNamed(file.getFileName().toString())) {
            return;
        }
        try {
            if (System.currentTimeMillis() - Files.getLastModifiedTime(file).toMillis() > ABANDONED_AFTER.toMillis()) {
                remove(folders, file);
            }
        } catch (NoSuchFileException e) {
            // Its writer or another listing removed it first.
        }
    }

    static void remove(DurableFolders folders, Path file) throws IOException {
        try {
            // The rename keeps a stalled writer from linking the file between the sync and the removal.
            Path claimed = Files.move(file, hiddenName(file), StandardCopyOption.ATOMIC_MOVE);
            folders.sync(Objects.requireNonNull(file.getParent()));
            Files.delete(claimed);
        } catch (NoSuchFileException e) {
            // Its writer or another listing removed it first.
        }
    }

    /** The name that a hidden file is to get. Those of release 0.3.0 and earlier do not tell. */
    static Optional<String> targetOf(String hiddenName) {
        Matcher name = WITH_TARGET.matcher(hiddenName);
        return name.matches() ? Optional.of(name.group(1)) : Optional.empty();
    }

    void write(byte[] bytes, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        for (int done = 0; done < length; ) {
            done += channel.write(
                    ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, FolderStore.TRANSFER_BYTES)));
            if (writtenBytes + done - syncedBytes >= SYNC_STEP_BYTES) {
                channel.force(false);
                syncedBytes = writtenBytes + done;
            }
        }
        writtenBytes += length;
    }

    /** Returns whether the name was free. Either way the object under it is durable afterwards. */
    boolean publish(boolean replace) throws IOException {
        channel.close();
        folders.sync(hidden);
        boolean free = true;
        try {
            Files.createLink(target, hidden);
        } catch (FileAlreadyExistsException e) {
            free = false;
            if (replace) {
                Files.move(Files.createLink(hiddenName(target), hidden), target, StandardCopyOption.ATOMIC_MOVE);
            }
        }
        awaitsFolderSync = true;
        folders.sync(folder);
        awaitsFolderSync = false;
        return free;
    }

    @Override
    public void close() throws IOException {
        channel.close();
        if (!awaitsFolderSync) {
            Files.deleteIfExists(hidden);
        }
    }

    private static Path hiddenName(Path sibling) {
        return sibling.resolveSibling(newNameFor(sibling.getFileName().toString()));
    }

    static String newNameFor(String name) {
        String target = (isNamed(name) ? targetOf(name) : Optional.of(name))
                .filter(known -> known.getBytes(StandardCharsets.UTF_8).length <= LONGEST_TARGET_BYTES)
                .map(known -> known + "-")
                .orElse("");
        return PREFIX + ProcessHandle.current().pid() + "-" + target
                + Long.toHexString(ThreadLocalRandom.current().nextLong());
    }
}
