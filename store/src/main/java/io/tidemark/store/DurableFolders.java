package io.tidemark.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.BooleanSupplier;

/** Makes folders, and the names in them, survive a power cut. */
final class DurableFolders {
    /** Forces a file or a folder's entries to disk. Tests watch it, or fail it to stand for a kill. */
    interface Syncer {
        void sync(Path path) throws IOException;
    }

    private final Path root;
    private final Syncer syncer;
    private final BooleanSupplier claimed;
    private final Cache<Path, Boolean> prepared =
            Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

    /** @param claimed whether the root is known to be a cluster's store */
    DurableFolders(Path root, Syncer syncer, BooleanSupplier claimed) {
        this.claimed = claimed;
        this.root = root;
        this.syncer = syncer;
    }

    static void fsync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    void sync(Path path) throws IOException {
        syncer.sync(path);
    }

    /** For a folder that may have been emptied and removed meanwhile. */
    void syncUnlessGone(Path folder) throws IOException {
        try {
            sync(folder);
        } catch (NoSuchFileException gone) {
            // Whoever removed it had synced it.
        }
    }

    /** Removes a folder and those around it, for as long as they are empty and lie below {@code top}. */
    void removeEmpty(Path folder, Path top) throws IOException {
        try {
            for (Path next = folder;
                    next != null && next.startsWith(top) && !next.equals(top);
                    next = next.getParent()) {
                Files.deleteIfExists(next);
                prepared.invalidate(next);
            }
        } catch (DirectoryNotEmptyException inUse) {
            // Nor are those around it.
        }
    }

    /** Syncs the way to a folder even if it exists, as whoever made it may have been killed before doing so. */
    void prepare(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent == null || (prepared.getIfPresent(folder) != null && Files.isDirectory(folder))) {
            return;
        }
        // Nobody makes a store's folders inside one that they cannot write, and it may not be readable either.
        if (!parent.startsWith(root) && Files.isDirectory(folder) && !Files.isWritable(parent)) {
            return;
        }
        prepare(parent);
        create(parent, folder);
        sync(parent);
        prepared.put(folder, true);
    }

    /** The disk may go at any moment. A path through the store's layout folder leads nowhere on a bare mount point. */
    private void create(Path parent, Path folder) throws IOException {
        if (!claimed.getAsBoolean()) {
            PrivateFiles.createFolders(folder);
        } else if (parent.startsWith(root) && !Files.isDirectory(folder)) {
            PrivateFiles.createFolder(
                    parent, root.resolve(LayoutDescriptor.FOLDER + "..").resolve(root.relativize(folder)));
        }
    }
}
