package io.tidemark.cli;

import io.tidemark.cli.common.ExitCode;
import io.tidemark.cli.common.Terminal;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Runs the everyday commands once against a throw-away node. The launcher has the JVM record this, and start from the
 * record ever after, because loading classes is most of what a short command does.
 */
public final class TrainingRun {
    private static final String ROWS = "id,name,time\n1,a,2027-01-05T10:00:00Z\n2,b,\n";
    private static final List<String> SCRIPT = List.of(
            "--help",
            "table create t id:long name:string time:timestamptz --key id",
            "index create t name",
            "write t - --format csv",
            "write t - --format csv --direct",
            "delete t --key 2",
            "lookup t name a --explain",
            "lookup t name a --count --json",
            "query t name>'a'and(id=1) --order-by time --explain",
            "scan t -o lake/rows.parquet",
            "import copy lake",
            "write copy lake/rows.parquet",
            "index verify t name",
            "index status t name",
            "table show t",
            "timeline t",
            "compact t");

    private TrainingRun() {}

    /** The argument is an empty folder. */
    public static void main(String[] arguments) throws IOException {
        System.exit(run(Path.of(arguments[0]).toAbsolutePath()));
    }

    /** Returns the first exit status that is not 0. */
    static int run(Path folder) throws IOException {
        Path lake = Files.createDirectories(folder.resolve("lake"));
        NodeOptions options = NodeOptions.parse(List.of(
                "--store",
                folder.resolve("store").toString(),
                "--allow",
                lake.toString(),
                "--listen",
                "127.0.0.1:0",
                "--slots",
                "1"));
        try (Node node = Node.start(options.withEnvironment(Map.of()))) {
            return SCRIPT.stream()
                    .mapToInt(line -> Main.run(terminal(folder, node), line.split(" ")))
                    .filter(status -> status != ExitCode.OK)
                    .findFirst()
                    .orElse(ExitCode.OK);
        }
    }

    private static Terminal terminal(Path folder, Node node) {
        return new Terminal(
                new ByteArrayInputStream(ROWS.getBytes(StandardCharsets.UTF_8)),
                OutputStream.nullOutputStream(),
                System.err,
                Map.of("TIDEMARK_SERVER", node.url()),
                folder,
                false);
    }
}
