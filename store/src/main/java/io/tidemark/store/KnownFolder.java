package io.tidemark.store;

import io.tidemark.core.MissingObjectException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's note of the folder that it last served. While a disk is absent, its mount point may show another cluster's store.
 *
 * <pre>
 * DIR/known-store = address "\n" hex(the store's claim)
 * </pre>
 */
public final class KnownFolder {
    private static final String NOTE = "known-store";
    private static final Logger LOG = LoggerFactory.getLogger(KnownFolder.class);

    private KnownFolder() {}

    /** As {@link Stores#open}, but takes no other cluster for the one that the node with this {@code dir} has served there. */
    public static ClusterStore open(StoreConfig config, @Nullable Path dir) {
        return open(config, dir, Stores::open);
    }

    public static ClusterStore open(
            StoreConfig config, @Nullable Path dir, Function<StoreConfig, ClusterStore> opener) {
        if (dir == null || !Locations.isFileUri(config.main().toString())) {
            return opener.apply(config);
        }
        ObjectStore folder = Stores.openPlain(config.main());
        ObjectStore notes = new FolderStore(dir);
        String address = config.main() + "\n";
        String noted = read(dir.resolve(NOTE));
        boolean served = noted.startsWith(address);
        if (served && !noted.equals(address + claimOf(folder)) && !hasLostOnlyItsClaim(folder)) {
            throw FolderPresence.away(
                    config.main().toString(),
                    "the cluster that this node served there is gone",
                    " To start or join another cluster there, delete " + dir.resolve(NOTE) + ".");
        }
        ClusterStore cluster = opener.apply(served ? config.existing() : config);
        try {
            if (!served) {
                String claim = HexFormat.of().formatHex(cluster.get(FolderPresence.CLAIM));
                notes.put(NOTE, (address + claim).getBytes(StandardCharsets.UTF_8));
            }
        } catch (RuntimeException e) {
            LOG.warn("This node cannot note which store it serves. {}", e.getMessage());
        }
        return cluster;
    }

    /** That is damage, which opening the store names. */
    private static boolean hasLostOnlyItsClaim(ObjectStore folder) {
        return claimOf(folder).isEmpty()
                && Stream.of("tables/", "nodes/")
                        .anyMatch(own -> !folder.list(own, 1).isEmpty());
    }

    private static String claimOf(ObjectStore folder) {
        try {
            return HexFormat.of().formatHex(folder.get(FolderPresence.CLAIM));
        } catch (MissingObjectException absent) {
            return "";
        }
    }

    /** A node must start with an empty or broken disk. */
    private static String read(Path note) {
        try {
            return Files.readString(note);
        } catch (IOException e) {
            return "";
        }
    }
}
