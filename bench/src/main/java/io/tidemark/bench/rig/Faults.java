package io.tidemark.bench.rig;

import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.node.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Kills and restarts the nodes of a local cluster, by name. */
public final class Faults {
    private final LocalCluster cluster;
    private final Scheduler scheduler;
    private final Map<String, CompletableFuture<?>> restarts = new ConcurrentHashMap<>();

    Faults(LocalCluster cluster, Scheduler scheduler) {
        this.cluster = cluster;
        this.scheduler = scheduler;
    }

    public List<String> servers() {
        return cluster.servers().stream().map(LocalNode::name).toList();
    }

    public List<String> workers() {
        return cluster.workers().stream().map(LocalNode::name).toList();
    }

    public String nodeAt(String url) {
        return cluster.nodes().stream()
                .filter(node -> node.url().equals(url))
                .findFirst()
                .orElseThrow(() -> ErrorCode.NOT_FOUND.error("The cluster has no node at " + url))
                .name();
    }

    /** A client that talks to this server alone. */
    public TidemarkClient clientOf(String name) {
        return NodeStats.clientOf(List.of(URI.create(cluster.node(name).url())))
                .patience(Duration.ofMinutes(5))
                .build();
    }

    /** The bytes of a server's live objects. The heap in use after a collection would count the garbage made since. */
    long liveHeapBytes(String name) {
        // A concurrent collector also counts what was allocated while it ran, such as a checkpoint being written.
        return LongStream.generate(() -> countLiveBytes(name)).limit(3).sorted().toArray()[1];
    }

    private long countLiveBytes(String name) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String histogram = run(jcmd, Long.toString(cluster.node(name).pid()), "GC.class_histogram")
                .strip();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }

    public void freeze(List<String> names) {
        names.forEach(name -> signal("STOP", name));
    }

    public void thaw(List<String> names) {
        names.forEach(name -> signal("CONT", name));
    }

    public void kill(List<String> names) {
        awaitRestarts(names);
        atOnce(names, cluster::kill);
    }

    /** Sends SIGTERM, and returns when the process has ended. */
    public void stop(String name) {
        ProcessHandle.of(cluster.node(name).pid()).ifPresent(process -> {
            process.destroy();
            process.onExit().join();
        });
    }

    public void restart(List<String> names) {
        beginRestart(names);
        awaitRestarts(names);
    }

    public void beginRestart(List<String> names) {
        names.forEach(name -> restarts.put(name, scheduler.start(() -> cluster.restart(name))));
    }

    public void awaitRestarts(List<String> names) {
        names.stream().map(restarts::remove).filter(Objects::nonNull).forEach(scheduler::await);
    }

    public void restartServersInTurn() {
        servers().forEach(cluster::restart);
    }

    private void signal(String signal, String name) {
        // The shell's own kill, since not every system installs the program.
        run("sh", "-c", "kill -" + signal + " " + cluster.node(name).pid());
    }

    private static String run(String... command) {
        try {
            Process process = new ProcessBuilder(command).start();
            String output = process.inputReader().readAllAsString();
            Process ended = process.onExit().join();
            if (ended.exitValue() != 0) {
                throw ErrorCode.INTERNAL.error(
                        "Cannot run " + List.of(command) + ": it exited with " + ended.exitValue());
            }
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void atOnce(List<String> names, Consumer<String> action) {
        scheduler.map(names, names.size(), name -> {
            action.accept(name);
            return name;
        });
    }
}
