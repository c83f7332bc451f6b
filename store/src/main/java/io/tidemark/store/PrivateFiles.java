package io.tidemark.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * Makes files and folders that only their owner can read, whatever the umask. In a folder that was set up for a group,
 * with {@code chmod 2770}, that group gets the same rights.
 */
public final class PrivateFiles {
    private static final String MODE = "unix:mode";
    private static final int SHARED_FOLDER = 02770;
    private static final int SHARED_FILE = 0660;

    private PrivateFiles() {}

    /** As {@link Files#createDirectories}. */
    public static Path createFolders(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent == null || Files.isDirectory(folder)) {
            return folder;
        }
        createFolders(parent);
        return createFolder(parent, folder);
    }

    /** Fails if the parent is missing. */
    static Path createFolder(Path parent, Path folder) throws IOException {
        try {
            Files.createDirectory(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            shareLike(parent, folder, SHARED_FOLDER);
        } catch (FileAlreadyExistsException e) {
            if (!Files.isDirectory(folder)) {
                throw e;
            }
        }
        return folder;
    }

    /** Opens a new file for writing. */
    static FileChannel create(Path folder, Path file) throws IOException {
        FileChannel channel = FileChannel.open(
                file,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            shareLike(folder, file, SHARED_FILE);
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    private static void shareLike(Path parent, Path made, int sharedMode) throws IOException {
        if (((int) Files.getAttribute(parent, MODE) & SHARED_FOLDER) == SHARED_FOLDER) {
            Files.setAttribute(made, MODE, sharedMode);
        }
    }
}
