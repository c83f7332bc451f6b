package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.TidemarkException;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.node.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class LocalClusterTest {
    @TempDir
    Path dir;

    @Test
    void theClustersOwnFolderIsRefusedAsItsStore() {
        assertThatThrownBy(() -> ClusterOptions.builder(dir).store(dir + "/"))
                .hasMessageContaining("the cluster's own folder");
        ClusterOptions.builder(dir).store(dir + "/elsewhere");
    }

    @Test
    void ofClustersThatStartTogetherInOneFolderOnlyOneRuns(@TempDir Path folder) throws Exception {
        List<Process> starters = new ArrayList<>();
        try {
            for (int i = 0; i < 3; i++) {
                starters.add(new ProcessBuilder(
                                System.getProperty("java.home") + "/bin/java",
                                "-Xmx128m",
                                "-cp",
                                System.getProperty("java.class.path"),
                                Starter.class.getName(),
                                folder.toString())
                        .start());
            }
            for (Process starter : starters) {
                assertThat(starter.inputReader(StandardCharsets.UTF_8).readLine())
                        .isEqualTo("ready");
            }
            for (Process starter : starters) {
                starter.getOutputStream().close();
            }
            List<String> outcomes = new ArrayList<>();
            for (Process starter : starters) {
                outcomes.add(starter.inputReader(StandardCharsets.UTF_8).readLine());
            }

            assertThat(outcomes).containsExactlyInAnyOrder("started", "EXISTS", "EXISTS");
        } finally {
            starters.forEach(Process::destroy);
            LocalCluster.open(folder).down();
        }
    }

    static final class Starter {
        private Starter() {}

        static void main(String[] arguments) throws IOException {
            ClusterOptions options = ClusterOptions.builder(Path.of(arguments[0]))
                    .servers(1)
                    .workers(1)
                    .serverHeapMib(512)
                    .workerHeapMib(512)
                    .build();
            System.out.println("ready");
            System.in.readAllBytes();
            try {
                LocalCluster.up(options);
                System.out.println("started");
            } catch (TidemarkException e) {
                System.out.println(e.code());
            }
        }
    }

    @Test
    void aNodeIsNotTakenForStartedBecauseAnotherAnswersAtItsPort(@TempDir Path folder) {
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(folder.resolve("cluster"))
                .servers(1)
                .workers(1)
                .build());
        LocalNode server = cluster.servers().getFirst();
        cluster.kill(server.name());
        List<String> other = List.of(
                "--role=server",
                "--store=" + folder.resolve("other"),
                "--listen=" + URI.create(server.url()).getAuthority());
        // A killed process keeps its port for a moment.
        try (Node _ = Api.eventually()
                .ignoreException(TidemarkException.class)
                .until(() -> Node.start(NodeOptions.parse(other)), _ -> true)) {
            assertThatThrownBy(() -> cluster.restart(server.name())).hasMessageContaining("Cannot start");
        } finally {
            cluster.down();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aWorkerLowersItsCompilerAndKeepsItsOwnPriorityForUrgentUpkeepAndCollections(@TempDir Path folder)
            throws IOException {
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(folder.resolve("cluster"))
                .servers(1)
                .workers(1)
                .build());
        try {
            int own = niceness(ProcessHandle.current().pid(), "VM Thread").getFirst();
            long worker = cluster.nodes().stream()
                    .filter(node -> node.name().equals("worker-1"))
                    .findFirst()
                    .orElseThrow()
                    .pid();

            // The node has two timers. The warm-up's may be there too, and is as low as the warm-up.
            assertThat(niceness(worker, "tidemark-timer"))
                    .filteredOn(nice -> nice == own)
                    .hasSizeGreaterThanOrEqualTo(2);
            assertThat(niceness(worker, "C2 CompilerThre")).contains(Math.max(own, 10));
            assertThat(niceness(worker, "VM Thread")).containsOnly(own);
            assertThat(niceness(worker, "GC Thread#0")).containsOnly(own);
        } finally {
            cluster.down();
        }
    }

    private static List<Integer> niceness(long pid, String threadName) throws IOException {
        String name = "(" + threadName + ") ";
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
            return threads.map(thread -> contentsUnlessEnded(thread.resolve("stat")))
                    .filter(stat -> stat.contains(name))
                    .map(stat -> Integer.parseInt(
                            stat.substring(stat.indexOf(name) + name.length()).split(" ", -1)[16]))
                    .toList();
        }
    }

    private static String contentsUnlessEnded(Path ofThread) {
        try {
            return Files.readString(ofThread);
        } catch (IOException ended) {
            return "";
        }
    }

    @Test
    void aSecondStartDoesNotFallBackOnAnEmptyStore(@TempDir Path folder) {
        String store = folder.resolve("elsewhere").toString();
        ClusterOptions.Builder plain = ClusterOptions.builder(folder.resolve("cluster"));
        LocalCluster.up(ClusterOptions.builder(folder.resolve("cluster"))
                        .workers(0)
                        .store(store)
                        .build())
                .down();

        assertThatThrownBy(() -> LocalCluster.up(plain.workers(0).build()).down())
                .hasMessageContainingAll("--store", store);
    }

    @Test
    void aSecondStartMakesNoClusterWhereItsStoreWas(@TempDir Path folder) throws IOException {
        ClusterOptions options = ClusterOptions.builder(folder).workers(0).build();
        LocalCluster.up(options).down();
        Files.move(folder.resolve("store"), folder.resolve("unmounted"));
        Files.move(folder.resolve("nodes"), folder.resolve("emptied"));

        assertThatThrownBy(() -> LocalCluster.up(options).down()).hasMessageContaining("tidemark init");
        assertThat(folder.resolve("store")).doesNotExist();
    }

    @Test
    void nodesRestartAtTheirUrlsAndDownStopsOnlyThem() throws Exception {
        ClusterOptions options = ClusterOptions.builder(dir.resolve("a cluster"))
                .servers(2)
                .workers(1)
                .build();
        LocalCluster cluster = LocalCluster.up(options);
        Process bystander = new ProcessBuilder("sleep", "600").start();
        try {
            assertThatThrownBy(() -> LocalCluster.up(options)).hasMessageContaining("already running");
            for (LocalNode node : cluster.nodes()) {
                assertThat(new Api(node.url()).get("/v1/stats").ok().get("pid").asLong())
                        .isEqualTo(node.pid());
                assertThat(Path.of(node.dir())).isDirectory();
            }
            LocalNode first = cluster.servers().getFirst();
            Api table = new Api(first.url()).createTable("t", "", "n int");
            table.write("n\n1\n");

            cluster.kill(first.name());
            cluster.kill("worker-1");
            new Api(cluster.serverUrls().getLast()).table("t").write("n\n2\n");
            cluster.restart("worker-1");
            assertThat(new ProcessBuilder("rm", "-rf", first.dir()).start().waitFor())
                    .isZero();
            Process byHand = new ProcessBuilder(first.command())
                    .directory(dir.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("by-hand.log").toFile())
                    .start();
            Api.eventually()
                    .ignoreException(UncheckedIOException.class)
                    .until(() -> table.get("").status() == 200);
            table.buildIndex("i", "n");
            assertThat(table.lookup("i", "{'from': 0}").column("n")).containsExactlyInAnyOrder("1", "2");

            // The recorded pid now belongs to another program.
            Path file = dir.resolve("a cluster/cluster.json");
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace("\"pid\" : " + first.pid() + ",", "\"pid\" : " + bystander.pid() + ","));
            LocalCluster reopened = LocalCluster.open(file.getParent());
            assertThat(reopened.node(first.name()).pid()).isEqualTo(bystander.pid());
            assertThat(reopened.running()).hasSize(3);
            reopened.down();
            assertThat(byHand.waitFor(1, TimeUnit.MINUTES)).isTrue();
            assertThat(reopened.running()).isEmpty();
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroy();
            cluster.down();
        }
    }

    @Test
    void aNodeLeavesItsLaunchersProcessGroupButNotItsSession() throws Exception {
        LocalCluster cluster =
                LocalCluster.up(ClusterOptions.builder(dir).workers(0).build());
        try {
            long node = cluster.servers().getFirst().pid();
            assertThat(ps("pgid", node)).isEqualTo(Long.toString(node));
            assertThat(ps("sess", node))
                    .isEqualTo(ps("sess", ProcessHandle.current().pid()));
        } finally {
            cluster.down();
        }
    }

    @Test
    void aCopyOfItsFolderIsAnotherCluster() throws Exception {
        LocalCluster live = LocalCluster.up(
                ClusterOptions.builder(dir.resolve("live")).workers(0).build());
        try {
            Path copy = Files.createDirectory(dir.resolve("copy"));
            Files.copy(dir.resolve("live/cluster.json"), copy.resolve("cluster.json"));
            assertThatThrownBy(() -> LocalCluster.open(copy)).hasMessageContaining("is a copy");

            LocalCluster.up(ClusterOptions.builder(copy).workers(0).build());
            LocalCluster.open(copy).down();

            Path link = Files.createSymbolicLink(dir.resolve("link"), dir.resolve("live"));
            assertThat(LocalCluster.open(link).running()).hasSize(1);
        } finally {
            live.down();
        }
    }

    private static String ps(String field, long pid) throws IOException {
        Process ps = new ProcessBuilder("ps", "-o", field + "=", "-p", Long.toString(pid)).start();
        return new String(ps.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    }

    @Test
    void aNodeThatCannotStartSaysWhyAndLeavesNothingRunning() {
        ClusterOptions options = ClusterOptions.builder(dir)
                .nodeArguments(List.of("--set", "sped=1"))
                .build();
        assertThatThrownBy(() -> LocalCluster.up(options)).hasMessageContainingAll("server-1", "sped");
        Api.eventually().until(() -> LocalCluster.open(dir).running().isEmpty());
    }
}
