package io.tidemark.store;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says that a new cluster may use a folder. Without it, nothing tells a new folder from the mount point of an absent disk. A
 * bucket needs none.
 *
 * <pre>
 * layout/init = envelope("TMIN", 1, nothing)
 * </pre>
 */
public final class FolderMark {
    private static final String MARK = LayoutDescriptor.FOLDER + "init";

    private FolderMark() {}

    /** Marks a folder that is empty or absent, so that a mistyped path harms nothing. */
    public static void init(URI address) {
        if (!isFolder(address)) {
            throw ErrorCode.INVALID.error("Cannot mark " + address + ": only a folder needs that. Start the nodes.");
        }
        ObjectStore store = Stores.openPlain(address);
        Path folder = Locations.pathOf(address.toString());
        if (isClaimed(store)) {
            throw ErrorCode.EXISTS.error("A cluster already uses " + folder + ". Its nodes need no new mark.");
        }
        Optional<String> entry = entryOf(folder);
        if (entry.isPresent() && store.stat(MARK).isEmpty()) {
            throw ErrorCode.INVALID.error(
                    "Cannot mark " + folder + ": it holds '" + entry.get() + "'. Give an empty folder.");
        }
        mark(address);
    }

    /** For a program that has chosen the places of its own cluster. One that is in use may have a disk away, and is left alone. */
    public static void allowCluster(StoreConfig layout) {
        List<URI> folders =
                layout.addresses().stream().filter(FolderMark::isFolder).toList();
        if (!folders.isEmpty()) {
            try (ObjectStore main = Stores.openPlain(layout.main())) {
                if (!isClaimed(main)) {
                    folders.forEach(FolderMark::mark);
                }
            }
        }
    }

    private static void mark(URI address) {
        ObjectStore store = Stores.openPlain(address);
        if (!isClaimed(store)) {
            store.putIfAbsent(MARK, new Envelope("TMIN", 1).seal(new byte[0]));
        }
    }

    /** A claim alone is a first start that was cut short. */
    static void require(URI address, ObjectStore store) {
        if (isFolder(address) && store.stat(MARK).isEmpty() && !isClaimed(store)) {
            throw FolderPresence.away(
                    address.toString(),
                    "it holds no cluster",
                    " To start a new cluster there, run: tidemark init " + Locations.pathOf(address.toString()));
        }
    }

    private static boolean isFolder(URI address) {
        return Locations.isFileUri(StoreConfig.address(address).toString());
    }

    private static boolean isClaimed(ObjectStore store) {
        return store.stat(LayoutDescriptor.CLAIM).isPresent();
    }

    /** A new disk has a lost+found, and a mark that was cut short leaves its folder. */
    private static Optional<String> entryOf(Path folder) {
        if (!Files.exists(folder)) {
            return Optional.empty();
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.matches("\\..*|lost\\+found|layout"))
                    .findFirst();
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot mark " + folder + ": " + e, e);
        }
    }
}
