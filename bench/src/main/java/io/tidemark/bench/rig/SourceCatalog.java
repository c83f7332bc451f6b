package io.tidemark.bench.rig;

import io.tidemark.node.local.ClusterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An Iceberg catalog in a SQLite file, for the tables that a benchmark follows. */
public record SourceCatalog(Path dir) {
    public String uri() {
        return "jdbc:sqlite:" + dir.resolve("catalog.db") + "?journal_mode=WAL&synchronous=OFF&busy_timeout=10000";
    }

    void addTo(ClusterOptions.Builder cluster) {
        addTo(cluster, "type=jdbc\nuri=" + uri() + "\nwarehouse=s3://" + ImitatedS3.LAKE + "\n");
    }

    /** The cluster gets it through that server. */
    void addTo(ClusterOptions.Builder cluster, RestCatalog rest) {
        addTo(cluster, "type=rest\nuri=" + rest.uri() + "\n");
    }

    private void addTo(ClusterOptions.Builder cluster, String properties) {
        try {
            cluster.catalog(
                    ImitatedS3.CATALOG,
                    Files.writeString(Files.createDirectories(dir).resolve("catalog.properties"), properties));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
