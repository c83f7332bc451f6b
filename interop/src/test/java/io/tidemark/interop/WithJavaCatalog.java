package io.tidemark.interop;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives each class of tests a cluster of its own, and Iceberg's Java client on the first server. */
abstract class WithJavaCatalog {
    @TempDir
    static Path folder;

    static TestCluster cluster;
    static RESTCatalog catalog;

    @BeforeAll
    static void start() {
        cluster = new TestCluster(folder);
        catalog = StockClients.connect(cluster.url(0), Map.of());
    }

    @AfterAll
    static void stop() throws IOException {
        catalog.close();
        cluster.close();
    }
}
