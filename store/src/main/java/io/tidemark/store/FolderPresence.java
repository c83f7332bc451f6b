package io.tidemark.store;

import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.health.WatchedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster's folder from what is left at its path while its disk is unmounted. A folder is known by its claim,
 * since a disk may come back under another device number, and another process may start a cluster on the mount point.
 */
final class FolderPresence {
    static final String CLAIM = WatchedStore.CLAIM;

    private final Path root;
    private final Path claimFile;

    /** Null for a folder that is no cluster's store, or is not known to be one yet. */
    private volatile byte @Nullable [] claim;

    private volatile @Nullable FileStatus lastSeen;

    FolderPresence(Path root) {
        this.root = root;
        this.claimFile = root.resolve(CLAIM);
    }

    static StoreFault away(String address, String sign) {
        return away(address, sign, "");
    }

    static StoreFault away(String address, String sign, String wayOut) {
        return new StoreFault(
                StoreFault.Kind.AWAY,
                null,
                "Cannot use the store " + address + ": " + sign + ". Mount its disk, or restore it if it was emptied."
                        + wayOut,
                null);
    }

    /** Opening a cluster reads each store's claim before all else that it relies on. */
    synchronized void noteRead(String location, byte[] bytes) {
        if (claim == null && location.equals(CLAIM)) {
            claim = bytes.clone();
        }
    }

    boolean knowsClaim() {
        return claim != null;
    }

    /** Looks on both sides of the call, since the disk may go or come back during it. A failure proves as little as a result. */
    <T> T during(Supplier<T> call) {
        require();
        T result;
        try {
            result = call.get();
        } catch (TidemarkException failure) {
            require();
            throw failure;
        }
        require();
        return result;
    }

    private void require() {
        byte[] expected = claim;
        if (expected == null) {
            return;
        }
        try {
            Optional<FileStatus> status = FileStatus.of(claimFile);
            if (status.isEmpty()) {
                throw FolderPresence.away(root.toString(), "its " + CLAIM + " is missing");
            }
            if (!status.get().equals(lastSeen)) {
                if (!Arrays.equals(expected, Files.readAllBytes(claimFile))) {
                    throw FolderPresence.away(root.toString(), "another cluster's store is in its place");
                }
                lastSeen = status.get();
            }
        } catch (IOException e) {
            throw FolderStore.failure("look at", claimFile.toString(), e);
        }
    }
}
