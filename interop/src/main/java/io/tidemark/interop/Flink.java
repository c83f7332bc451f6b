package io.tidemark.interop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One stock Flink job in a process of its own, started by {@code interop/flink/run}. It checkpoints twice a second. */
public final class Flink implements AutoCloseable {
    private final Path folder;
    private final Process process;

    /** The job's checkpoints, output and log go into the folder. The options are Flink's own. */
    public Flink(Path launcher, Path folder, Map<String, String> options, List<String> statements) throws IOException {
        this.folder = Files.createDirectories(folder);
        List<String> command = new ArrayList<>(List.of(
                launcher.toAbsolutePath().toString(),
                "execution.checkpointing.interval=500ms",
                "execution.checkpointing.dir=file:" + folder.resolve("checkpoints"),
                "execution.checkpointing.externalized-checkpoint-retention=RETAIN_ON_CANCELLATION",
                // The last one may be half written when the process is killed.
                "execution.checkpointing.num-retained=2",
                "io.tmp.dirs=" + folder));
        options.forEach((name, value) -> command.add(name + "=" + value));
        Path script = Files.write(
                folder.resolve("job.sql"),
                statements.stream().map(sql -> sql.replace('\n', ' ')).toList());
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(script.toFile())
                .redirectOutput(folder.resolve("rows.txt").toFile())
                .redirectError(folder.resolve("flink.log").toFile());
        // Flink unpacks large jars there, and a killed process leaves them behind.
        builder.environment().put("JAVA_TOOL_OPTIONS", "'-Djava.io.tmpdir=" + folder + "'");
        process = builder.start();
    }

    /** The statement that names an Iceberg REST catalog, with no setting but its address. */
    public static String restCatalog(String name, String uri) {
        return "CREATE CATALOG " + name + " WITH ('type' = 'iceberg', 'catalog-type' = 'rest', 'uri' = '" + uri + "')";
    }

    /** The statement that loads our connector, which the launcher builds. */
    public static String addConnector(Path launcher) {
        return "ADD JAR '"
                + launcher.toAbsolutePath()
                        .resolveSibling("../../connectors/flink/target/tidemark-flink.jar")
                        .normalize()
                + "'";
    }

    public static String lookupTable(String name, String columns, List<String> servers, String table) {
        return "CREATE TABLE %s (%s) WITH ('connector' = 'tidemark', 'uri' = '%s', 'table' = '%s')"
                .formatted(name, columns, String.join(",", servers), table);
    }

    /** Splits a printed row at its commas. */
    public static List<String> fieldsOf(String row) {
        return List.of(row.substring(row.indexOf('[') + 1, row.length() - 1).split(", ", -1));
    }

    /** What a SELECT has printed so far, as in {@code +I[1, a]}. */
    public List<String> rows() {
        return read("rows.txt").lines().toList();
    }

    public boolean running() {
        return process.isAlive();
    }

    /** Throws {@link IllegalStateException} with Flink's log if the job has failed. */
    public void checkNotFailed() {
        if (!running() && process.exitValue() != 0) {
            throw new IllegalStateException("Flink has failed: " + read("flink.log"));
        }
    }

    public void awaitEnd(Duration limit) throws InterruptedException {
        if (!process.waitFor(limit)) {
            throw new IllegalStateException("Flink is still running after " + limit + ": " + read("flink.log"));
        }
        checkNotFailed();
    }

    /** Kills the process with no warning, and returns the options under which another goes on from its last checkpoint. */
    public Map<String, String> kill() throws IOException {
        close();
        try (Stream<Path> files = Files.walk(folder.resolve("checkpoints"))) {
            Path last = files.filter(file -> file.endsWith("_metadata"))
                    .map(Path::getParent)
                    .max(Comparator.comparingLong(Flink::checkpointNumber))
                    .orElseThrow();
            return Map.of("execution.state-recovery.path", "file:" + last);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static long checkpointNumber(Path checkpoint) {
        return Long.parseLong(checkpoint.getFileName().toString().replace("chk-", ""));
    }

    private String read(String name) {
        try {
            return Files.readString(folder.resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
