package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The scripts that start the stock clients, and install them on first use. */
final class Launchers {
    static final Path SPARK = Path.of("spark/run");
    static final Path FLINK = Path.of("flink/run");
    static final Path PYTHON = Path.of("pyiceberg/run");

    private Launchers() {}

    /** Runs Python against the cluster, and returns what it prints. It must succeed. */
    static String python(TestCluster cluster, Map<String, String> variables, String... arguments)
            throws IOException, InterruptedException {
        ProcessBuilder python = new ProcessBuilder(PYTHON.toString()).redirectErrorStream(true);
        python.command().addAll(List.of(arguments));
        python.environment().putAll(variables);
        python.environment().put("SERVERS", String.join(",", cluster.nodes.serverUrls()));
        Process process = python.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).withFailMessage(() -> output).isZero();
        return output;
    }

    /** CI never skips. Elsewhere a client that cannot be installed skips its tests, with the script's advice. */
    static void assumeInstalled(Path launcher, String... arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(Stream.concat(Stream.of(launcher.toString()), Stream.of(arguments))
                        .toList())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assumeTrue(process.waitFor() == 0 || "true".equals(System.getenv("CI")), output);
    }
}
