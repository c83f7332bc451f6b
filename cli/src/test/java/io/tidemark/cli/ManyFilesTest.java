package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every command, on a table with more files than its server can list. The server exits if its heap runs out. */
@Tag("slow")
class ManyFilesTest {
    private static final int DAYS = 20;
    private static final int FILES_A_DAY = 5200;

    private static final Set<String> OF_NO_TABLE =
            Set.of("demo", "cluster", "init", "node", "retire-store", "restored", "follow", "bench", "help");

    @TempDir
    Path folder;

    private final List<String> ran = new ArrayList<>();
    private LocalCluster cluster;
    private Shell shell;

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.up(ClusterOptions.builder(folder.resolve("cluster"))
                .servers(1)
                .workers(1)
                .slots(2)
                .serverHeapMib(128)
                // The usual collector needs a larger heap, and that would take twice the files.
                .serverJvmOptions(List.of("-XX:+UseG1GC"))
                .workerHeapMib(768)
                // Each command must have room beside a round of cleanup and its checkpoint.
                .nodeArguments(List.of("--set", "clean_millis=5000"))
                .allow(Files.createDirectories(folder.resolve("lake")).toString())
                .build());
        shell = new Shell(folder, Map.of("TIDEMARK_SERVER", cluster.serverUrls().getFirst()));
    }

    @AfterEach
    void stop() {
        cluster.down();
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void everyCommandWorksInASmallHeap() throws IOException {
        ok("table create t id:long day:long --key day,id");
        for (int day = 0; day < DAYS; day++) {
            ok("import t " + linkFiles(day));
        }
        shell.save("first.csv", "id,day\n0,19\n");
        ok("write t first.csv");
        ok("delete t --column id 1");
        ok("map t");
        ok("repair t");
        ok("index create t day --name slow --max-rows-per-second 1 --detach");
        ok("index limit t slow 2");
        ok("index abort t slow");
        ok("index create t day,id --name key");
        await().atMost(Duration.ofMinutes(3))
                .until(() -> ok("index status t key --json").json().hasNonNull("duplicate_keys"));
        ok("index drop t key");
        ok("index create t id");
        assertThat(shell.rows("lookup t id 0 1")).hasSize(DAYS);
        ok("lookup t id 2");
        assertThat(shell.rows("query t id<2 --order-by day --descending --limit 3"))
                .hasSize(3);
        ok("query t id=2 --count");
        ok("index verify t id");
        ok("backup lake/backup");
        Stream.of("index status t id", "index list t", "index drop t slow", "table list", "timeline t")
                .forEach(this::ok);
        // An own table's manifests are a stated limit.
        shell.fails(2, "export t lake/export", "This needs a list of");

        ok("delete t --column day --to " + (DAYS - 4));

        assertThat(table().get("files").asInt()).isEqualTo(4 * FILES_A_DAY + 1);
        shell.run("unerased t", "");
        ok("compact t");
        assertThat(table().get("files").asInt()).isLessThan(100);
        assertThat(table().get("unsettled_keys").asInt()).isZero();
        ok("compact t --purge");
        ok("clean t --retain 0s");
        ok("unerased t");
        assertThat(ok("scan t --format csv").lines()).hasSize(1 + 4 * (2 * FILES_A_DAY - 1));
        ok("export t lake/export");
        Stream.of(
                        "table add-column t note:string",
                        "table input t --missing-columns null",
                        "table alter t --retain 2h",
                        "table drop t --yes")
                .forEach(this::ok);

        assertThat(commands()).allMatch(command -> ran.stream().anyMatch(line -> line.startsWith(command)));
    }

    /** Each day is a folder of its own, so that an import lists no more than that. */
    private Path linkFiles(int day) throws IOException {
        Path files = Files.createDirectories(folder.resolve("lake/" + day + "/day=" + day));
        for (int number = 0; number < FILES_A_DAY; number++) {
            Path file = files.resolve(number + ".parquet");
            if (day == 0) {
                Files.write(file, PlainFile.of(2L * number, 2L * number + 1, true));
            } else {
                Files.createLink(file, folder.resolve("lake/0/day=0").resolve(file.getFileName()));
            }
        }
        return files.getParent();
    }

    private Shell.Result ok(String line) {
        ran.add(line);
        return shell.ok(line);
    }

    private JsonNode table() {
        return ok("table show t --json").json();
    }

    private List<String> commands() {
        return Stream.of("", "table ", "index ")
                .flatMap(group -> Pattern.compile("(?m)^  ([a-z][a-z-]+)  ")
                        .matcher(shell.ok(group + "--help").out())
                        .results()
                        .map(command -> group + command.group(1)))
                .filter(command -> !OF_NO_TABLE.contains(command))
                .toList();
    }
}
