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
        try {
            cluster.catalog(
                    ImitatedS3.CATALOG,
                    Files.writeString(
                            Files.createDirectories(dir).resolve("catalog.properties"),
                            "type=jdbc\nuri=" + uri() + "\nwarehouse=s3://" + ImitatedS3.LAKE + "\n"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
