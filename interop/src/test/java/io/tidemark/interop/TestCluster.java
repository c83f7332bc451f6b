package io.tidemark.interop;

import io.tidemark.client.Read;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Two servers and a worker as processes, with no upkeep unless a test asks for it. */
final class TestCluster implements AutoCloseable {
    final Path folder;
    final LocalCluster nodes;
    final TidemarkClient client;

    TestCluster(Path folder) {
        // Iceberg does not escape the space, and our URIs do.
        this(folder, "the cluster", UnaryOperator.identity());
    }

    /** Files may be imported from {@code folder/lake}. */
    TestCluster(Path folder, String name, UnaryOperator<ClusterOptions.Builder> options) {
        this.folder = folder;
        nodes = LocalCluster.up(options.apply(ClusterOptions.builder(folder.resolve(name))
                        .servers(2)
                        .workers(1)
                        .slots(2)
                        .serverHeapMib(768)
                        .workerHeapMib(768)
                        .allow(folder.resolve("lake").toUri().toString())
                        .nodeArguments(List.of("--set", "upkeep_millis=3600000")))
                .build());
        client = TidemarkClient.builder(
                        nodes.serverUrls().stream().map(URI::create).toList())
                .build();
    }

    String url(int server) {
        return nodes.serverUrls().get(server);
    }

    /** Our own scan, with values as text. */
    List<List<String>> scan(String table, Read read) {
        try (var rows = client.table(table).scan(read)) {
            return rows.stream().map(TestCluster::texts).toList();
        }
    }

    List<List<String>> scan(String table) {
        return scan(table, Read.latest());
    }

    static List<String> texts(Object[] row) {
        return Arrays.stream(row)
                .map(value -> value == null ? null : value.toString())
                .toList();
    }

    /** Runs the command line against this cluster, and returns what it prints. */
    String command(String... arguments) throws IOException, InterruptedException {
        List<String> line = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                "io.tidemark.cli.Main"));
        line.addAll(List.of(arguments));
        line.addAll(List.of("--server", url(0)));
        Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IllegalStateException(output);
        }
        return output;
    }

    @Override
    public void close() {
        client.close();
        nodes.down();
    }
}
