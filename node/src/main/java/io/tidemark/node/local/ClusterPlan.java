package io.tidemark.node.local;

import io.tidemark.core.ErrorCode;
import io.tidemark.node.ExitNotes;
import io.tidemark.node.NodeCommand;
import java.io.File;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Works out each node's name, port and command. */
final class ClusterPlan {
    /**
     * Below the ports of outgoing connections, one of which could otherwise take a starting or dead node's port. Those
     * begin at 32,768 on stock Linux, but at 16,000 in some containers and virtual machines.
     */
    private static final int FIRST_PORT = 10_000;

    private static final int LAST_PORT = 15_999;
    private static final long NURSERY_MIB_PER_CORE = 64;
    private static final List<String> JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            ExitNotes.JVM_OPTION,
            "-XX:+UseCompactObjectHeaders",
            // Otherwise a busy disk can stall the JVM while it updates its counters in a mapped file.
            "-XX:+PerfDisableSharedMem");

    private final ClusterOptions options;
    private final Machine machine;
    private int nextPort = new Random().nextInt(FIRST_PORT, LAST_PORT - 1000);

    ClusterPlan(ClusterOptions options, Machine machine) {
        this.options = options;
        this.machine = machine;
    }

    List<LocalNode> nodes() {
        List<LocalNode> nodes = new ArrayList<>();
        for (int i = 1; i <= options.servers.count; i++) {
            nodes.add(node(LocalNode.SERVER, i, options.servers, machine.server(options)));
        }
        for (int i = 1; i <= options.workers.count; i++) {
            nodes.add(node(LocalNode.WORKER, i, options.workers, machine.worker(options)));
        }
        return nodes;
    }

    private LocalNode node(String role, int number, ClusterOptions.Group group, Machine.Share share) {
        boolean worker = role.equals(LocalNode.WORKER);
        String name = role + "-" + number;
        String dir = options.dir.resolve("nodes").resolve(name).toString();
        String address = "127.0.0.1:" + freePort();

        List<String> command = new ArrayList<>();
        if (group.cpus != null) {
            String[] lists = group.cpus.split("/", -1);
            command.addAll(List.of("taskset", "-c", lists[(number - 1) % lists.length]));
        }
        if (worker && options.workerNice > 0) {
            command.addAll(List.of("nice", "-n", Integer.toString(options.workerNice)));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(Processes.marker(dir));
        command.add("-Xmx" + share.heapMib() + "m");
        command.addAll(JVM_OPTIONS);
        if (group.jvmOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            command.addAll(collector(worker, share));
        }
        if (worker) {
            command.addAll(buildTuning());
            command.add("-D" + NodeCommand.BESIDE_SERVERS_PROPERTY + "=true");
        }
        command.addAll(group.jvmOptions);
        command.addAll(List.of("-cp", classPath(), NodeCommand.class.getName()));
        command.addAll(List.of(
                "--name",
                name,
                "--role",
                !worker && options.serversWork ? "both" : role,
                "--listen",
                address,
                "--dir",
                dir));
        command.addAll(List.of("--store", options.store));
        options.allowed.forEach(uri -> command.addAll(List.of("--allow", uri)));
        if (worker) {
            command.addAll(List.of("--slots", Integer.toString(share.slots())));
        }
        command.addAll(options.nodeArguments);
        return new LocalNode(name, role, "http://" + address, 0, dir, List.copyOf(command));
    }

    /** With less inlining a build warms up in a third of the compiler's time, and runs as fast. */
    private static List<String> buildTuning() {
        return System.getProperty("os.name").equals("Linux")
                ? List.of("-XX:FreqInlineSize=100", "-XX:+UseTransparentHugePages")
                : List.of("-XX:FreqInlineSize=100");
    }

    /** Workers want throughput, and servers want no pauses. */
    private static List<String> collector(boolean worker, Machine.Share share) {
        return worker
                ? List.of(
                        "-XX:+UseParallelGC",
                        // They run at normal priority and stand still for no write, so they leave a core free.
                        "-XX:ParallelGCThreads=" + Math.max(1, share.cores() - 1),
                        // Otherwise the loading of classes causes full collections, one of them in the first build.
                        "-XX:MetaspaceSize=128m",
                        "-Xms" + share.heapMib() / 2 + "m",
                        // Bulk buffers are reused, so a small nursery will do, and it touches less fresh memory.
                        "-Xmn" + Math.min(share.heapMib() / 4, NURSERY_MIB_PER_CORE * share.cores()) + "m")
                : List.of("-XX:+UseZGC");
    }

    /** Absolute, so that the command runs from any folder. A whole folder of jars is one entry. */
    private String classPath() {
        List<Path> entries = Arrays.stream(options.classPath.split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().normalize())
                .toList();
        return entries.stream()
                .map(entry -> isAmongWholeFolder(entry, entries) ? entry.resolveSibling("*") : entry)
                .map(Path::toString)
                .distinct()
                .collect(Collectors.joining(File.pathSeparator));
    }

    private static boolean isAmongWholeFolder(Path entry, List<Path> entries) {
        File[] siblings = entry.resolveSibling("").toFile().listFiles();
        return Files.isRegularFile(entry)
                && siblings != null
                && siblings.length > 1
                && Arrays.stream(siblings).map(File::toPath).allMatch(entries::contains);
    }

    /** The UDP port of the same number keeps other plans away while the node starts. */
    static int reserve(int port) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        DatagramSocket mark = new DatagramSocket(port, loopback);
        CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES).execute(mark::close);
        try (ServerSocket probe = new ServerSocket(port, 1, loopback)) {
            return probe.getLocalPort();
        }
    }

    private int freePort() {
        IOException refusal = null;
        while (nextPort <= LAST_PORT) {
            try {
                return reserve(nextPort++);
            } catch (IOException e) {
                refusal = e;
            }
        }
        throw ErrorCode.UNAVAILABLE.error("Cannot find a free loopback port: " + refusal);
    }
}
