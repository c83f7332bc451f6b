package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Python tests in {@code pyiceberg/} against a cluster. */
@Tag("slow")
class PyIcebergTest {
    @TempDir
    Path folder;

    @BeforeAll
    static void install() throws Exception {
        Launchers.assumeInstalled(Launchers.PYTHON, "--version");
    }

    @Test
    void onTheFolderStore() throws Exception {
        Path sources = folder.resolve("sources.db");
        Path properties = Files.writeString(
                folder.resolve("lake.properties"),
                "type=jdbc\nwarehouse=" + folder.resolve("lake") + "\nuri=jdbc:sqlite:" + sources
                        + "?busy_timeout=60000\n");
        try (TestCluster cluster =
                new TestCluster(folder, "the cluster", options -> options.catalog("lake", properties))) {
            run(cluster, Map.of("LAKE", folder.resolve("lake").toString(), "SOURCES", sources.toString()), "discover");
        }
    }

    @Test
    void onS3() throws Exception {
        assumeTrue(MinioServer.isRequiredOrInstalled(), "MinIO is not installed");
        try (MinioServer minio = MinioServer.start(folder.resolve("minio"));
                TestCluster cluster = new TestCluster(
                        folder,
                        "cluster",
                        options -> options.store(minio.createBucket("tables").toString())
                                .environment(minio.environment()))) {
            Map<String, String> variables = new HashMap<>(minio.environment());
            variables.put("S3_ENDPOINT", minio.endpoint().toString());
            run(cluster, variables, "test_read", "test_write");
        }
    }

    private static void run(TestCluster cluster, Map<String, String> variables, String... tests) throws Exception {
        String[] arguments =
                Stream.concat(Stream.of("-m", "unittest"), Stream.of(tests)).toArray(String[]::new);
        assertThat(Launchers.python(cluster, variables, arguments)).containsPattern("Ran [1-9][0-9]* tests");
    }
}
