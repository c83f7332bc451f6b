package io.tidemark.node.local;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A copy of a local cluster's folder, whose {@code cluster.json} still names the original's processes and URLs. */
public final class CopiedFolder {
    private CopiedFolder() {}

    /** @param nodeDir of any node that the folder's {@code cluster.json} lists */
    public static void refuse(Path dir, String nodeDir) {
        originalOf(dir, nodeDir).ifPresent(original -> {
            throw ErrorCode.INVALID.error("No cluster has been started in " + dir + ": it is a copy of " + original
                    + ", and names that one's nodes. Start one with: tidemark cluster up --dir " + dir);
        });
    }

    static Path madeIn(String nodeDir) {
        return Path.of(nodeDir).resolve("../..").normalize();
    }

    /** A folder that was moved, or has two names, is no copy. */
    static Optional<Path> originalOf(Path dir, String nodeDir) {
        Path recorded = madeIn(nodeDir);
        try {
            return Files.exists(recorded.resolve(LocalCluster.FILE)) && !Files.isSameFile(recorded, dir)
                    ? Optional.of(recorded)
                    : Optional.empty();
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot compare " + dir + " with " + recorded + ": " + e, e);
        }
    }
}
