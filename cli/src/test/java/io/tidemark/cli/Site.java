package io.tidemark.cli;

import static org.awaitility.Awaitility.await;

import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import io.tidemark.store.FolderStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ConditionFactory;

/** One node in this process, a folder of files that it may import, and a shell. */
final class Site implements AutoCloseable {
    final Path lake;
    final Shell shell;
    final TidemarkClient client;
    private final Node node;

    /** Upkeep runs only on request, unless the options say otherwise. */
    Site(Path folder, Object store, String... options) throws IOException {
        lake = Files.createDirectories(folder.resolve("lake"));
        List<String> arguments = new ArrayList<>(List.of("--store", store.toString(), "--allow", lake.toString()));
        arguments.addAll(List.of("--listen", "127.0.0.1:0", "--slots", "2", "--cache-mib", "64"));
        arguments.addAll(List.of("--set", "digest_millis=3600000"));
        arguments.addAll(options.length == 0 ? List.of("--set", "upkeep_millis=3600000") : List.of(options));
        node = Node.start(NodeOptions.parse(arguments).withEnvironment(Map.of()));
        shell = new Shell(folder, Map.of("TIDEMARK_SERVER", node.url()));
        client = TidemarkClient.builder(List.of(URI.create(node.url()))).build();
    }

    static Site idle(Path folder) throws IOException {
        return new Site(folder, folder.resolve("store"));
    }

    static Site busy(Path folder) throws IOException {
        return new Site(folder, folder.resolve("store"), "--set", "upkeep_millis=100", "--set", "digest_millis=100");
    }

    static ConditionFactory eventually() {
        return await().pollInSameThread().pollInterval(Duration.ofMillis(100)).atMost(Duration.ofMinutes(2));
    }

    /** Unlike a plain walk, it passes over the files that a running node removes meanwhile. */
    static List<Path> objects(Path store, String ending) {
        try (FolderStore objects = new FolderStore(store)) {
            return objects.list("", Integer.MAX_VALUE).stream()
                    .filter(object -> object.location().endsWith(ending))
                    .map(object -> store.resolve(object.location()))
                    .toList();
        }
    }

    String url() {
        return node.url();
    }

    Path put(String name, long firstId, long lastId) throws IOException {
        Files.createDirectories(lake.resolve(name).getParent());
        return Files.write(lake.resolve(name), PlainFile.of(firstId, lastId));
    }

    void write(String table, long id) {
        shell.ok("write " + table + " - --format csv", "id\n" + id + "\n");
    }

    List<Long> ids(String command) {
        return shell.rows(command).stream().map(Long::valueOf).sorted().toList();
    }

    TableInfo info(String table) {
        return client.table(table).info();
    }

    /** As "reason name", where the name is the last of the location. */
    List<String> left(String command) {
        return shell.ok(command + " --json")
                .json()
                .required("left")
                .valueStream()
                .map(holder -> holder.get("reason").asText() + " "
                        + holder.get("location").asText().replaceFirst(".*/(?=.)", ""))
                .toList();
    }

    @Override
    public void close() {
        client.close();
        node.close();
    }

    /** Leaves each log only the witness of its first slot, so that nothing shows a loss of later ones. */
    static void setWitnessesBack(Path store) throws IOException {
        for (Path entry : objects(store.resolve("witness"), "")) {
            if (entry.getFileName().toString().matches("[0-9]{16}")) {
                Files.move(entry, entry.resolveSibling("9999999999999998"), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
