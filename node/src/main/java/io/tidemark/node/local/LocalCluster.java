package io.tidemark.node.local;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tidemark.core.ErrorCode;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.StoreWait;
import io.tidemark.node.api.HealthRoute;
import io.tidemark.store.FolderMark;
import io.tidemark.store.PrivateFiles;
import io.tidemark.store.StoreConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A cluster of processes on this machine, described by {@code cluster.json} in its folder. They outlive this object. */
public final class LocalCluster {
    static final String FILE = "cluster.json";
    private static final String LOCK = "cluster.lock";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final int PROBE_TIMEOUT_MILLIS = 2000;
    private static final int LOG_LINES_SHOWN = 5;
    private static final ObjectMapper JSON = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private enum Health {
        STARTING,
        NO_STORE,
        READY
    }

    private record Description(String store, List<LocalNode> nodes) {}

    private final Path dir;
    private final Map<String, String> environment;
    private volatile Description description;

    private LocalCluster(Path dir, Map<String, String> environment, Description description) {
        this.dir = dir;
        this.environment = environment;
        this.description = description;
    }

    /** Returns when every node answers. If one cannot start, all are stopped. */
    public static LocalCluster up(ClusterOptions options) {
        requireFreeFolder(options);
        List<LocalNode> nodes = new ClusterPlan(options, Machine.current()).nodes();
        try (FileChannel lock = FileChannel.open(
                PrivateFiles.createFolders(options.dir).resolve(LOCK),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)) {
            // Of two that start together, the second would replace the first one's list of nodes.
            lock.lock();
            requireFreeFolder(options);
            if (hasNewStore(options)) {
                FolderMark.allowCluster(NodeOptions.layoutIn(options.store, options.nodeArguments));
            }
            LocalCluster cluster =
                    new LocalCluster(options.dir, options.environment, new Description(options.store, nodes));
            cluster.start(nodes, false);
            return cluster;
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot start nodes in " + options.dir + ": " + e, e);
        }
    }

    /** If the store of an earlier run is empty now, its disk may be away. */
    private static boolean hasNewStore(ClusterOptions options) {
        return !Files.exists(options.dir.resolve(FILE))
                || !StoreConfig.address(read(options.dir).store()).equals(StoreConfig.address(options.store));
    }

    private static void requireFreeFolder(ClusterOptions options) {
        if (Files.exists(options.dir.resolve(FILE)) && read(options.dir).runsInItsFolder()) {
            throw ErrorCode.EXISTS.error("A cluster is already running in " + options.dir
                    + ". Stop it with: tidemark cluster down --dir " + options.dir);
        }
        if (Files.exists(options.dir.resolve(FILE)) && !options.storeGiven) {
            read(options.dir).requireOwnStore();
        }
    }

    public static LocalCluster open(Path dir) {
        LocalCluster cluster = read(dir);
        CopiedFolder.refuse(dir, cluster.nodes().getFirst().dir());
        return cluster;
    }

    private static LocalCluster read(Path dir) {
        Path file = dir.resolve(FILE);
        if (!Files.exists(file)) {
            throw ErrorCode.INVALID.error("There is no cluster in " + dir + ": it has no " + FILE);
        }
        try {
            return new LocalCluster(dir, Map.of(), JSON.readValue(file.toFile(), Description.class));
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    public String store() {
        return description.store();
    }

    public List<LocalNode> nodes() {
        return description.nodes();
    }

    public List<LocalNode> servers() {
        return withRole(LocalNode.SERVER);
    }

    public List<LocalNode> workers() {
        return withRole(LocalNode.WORKER);
    }

    public List<String> serverUrls() {
        return servers().stream().map(LocalNode::url).toList();
    }

    public LocalNode node(String name) {
        return nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> ErrorCode.NOT_FOUND.error("The cluster has no node '" + name + "'"));
    }

    /** The nodes' live processes, also those that were restarted by hand. */
    public List<ProcessHandle> running() {
        return Processes.find(nodes());
    }

    public boolean runs(LocalNode node) {
        return !Processes.find(List.of(node)).isEmpty();
    }

    public Path log(String name) {
        return dir.resolve("logs").resolve(name + ".log");
    }

    /** Ends a node at once, as a crash would. */
    public void kill(String name) {
        Processes.kill(List.of(node(name)));
    }

    /** Stops a node if it is running, starts it at the same URL, and returns when it answers. */
    public void restart(String name) {
        Processes.stop(List.of(node(name)));
        start(List.of(node(name)), true);
    }

    public void down() {
        Processes.stop(nodes());
    }

    /** Falling back on the folder's own store would start an empty cluster. */
    private void requireOwnStore() {
        Path madeIn = CopiedFolder.madeIn(nodes().getFirst().dir());
        URI store = URI.create(store());
        if (!"file".equals(store.getScheme()) || !Path.of(store).equals(ClusterOptions.ownStoreOf(madeIn))) {
            throw ErrorCode.INVALID.error(
                    "The cluster in " + dir + " last ran with --store " + store + ". Give that again, or --store "
                            + ClusterOptions.ownStoreOf(dir) + " for a store in its folder.");
        }
    }

    private boolean runsInItsFolder() {
        return CopiedFolder.originalOf(dir, nodes().getFirst().dir()).isEmpty()
                && !running().isEmpty();
    }

    private List<LocalNode> withRole(String role) {
        return nodes().stream().filter(node -> node.role().equals(role)).toList();
    }

    /** @param waitForStore false while the store's address may be a typing mistake */
    private void start(List<LocalNode> nodes, boolean waitForStore) {
        Map<String, Process> started = new LinkedHashMap<>();
        boolean ready = false;
        try {
            for (LocalNode node : nodes) {
                started.put(node.name(), Processes.start(node, environment, log(node.name())));
            }
            save(started);
            long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
            for (Map.Entry<String, Process> entry : started.entrySet()) {
                awaitReady(node(entry.getKey()), entry.getValue(), deadline, waitForStore);
            }
            ready = true;
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot start nodes in " + dir + ": " + e, e);
        } finally {
            if (!ready) {
                started.values().forEach(Process::destroyForcibly);
            }
        }
    }

    private synchronized void save(Map<String, Process> started) throws IOException {
        description = new Description(
                store(),
                nodes().stream()
                        .map(node -> {
                            Process process = started.get(node.name());
                            return process == null ? node : node.withPid(process.pid());
                        })
                        .toList());
        Path draft = dir.resolve(FILE + ".tmp");
        JSON.writerWithDefaultPrettyPrinter().writeValue(draft.toFile(), description);
        Files.move(draft, dir.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    private void awaitReady(LocalNode node, Process process, long deadline, boolean waitForStore) throws IOException {
        for (Health health = health(node, process); health != Health.READY; health = health(node, process)) {
            if (!process.isAlive()
                    || System.nanoTime() - deadline > 0
                    || (health == Health.NO_STORE && !waitForStore)) {
                List<String> lines = Files.readAllLines(log(node.name()));
                throw ErrorCode.UNAVAILABLE.error("Cannot start " + node.name() + ". Its log, " + log(node.name())
                        + ", ends:\n"
                        + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size())));
            }
            Processes.pause();
        }
    }

    private static Health health(LocalNode node, Process process) throws IOException {
        HttpURLConnection probe =
                (HttpURLConnection) URI.create(node.url() + "/health").toURL().openConnection(Proxy.NO_PROXY);
        probe.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
        probe.setReadTimeout(PROBE_TIMEOUT_MILLIS);
        try {
            if (probe.getResponseCode() == HttpURLConnection.HTTP_OK) {
                // Another cluster may have taken the port since it was chosen.
                return probe.getHeaderFieldLong(HealthRoute.PID_HEADER, 0) == process.pid()
                        ? Health.READY
                        : Health.STARTING;
            }
            InputStream error = Objects.requireNonNullElse(probe.getErrorStream(), InputStream.nullInputStream());
            return new String(error.readAllBytes(), StandardCharsets.UTF_8).contains(StoreWait.WAITING)
                    ? Health.NO_STORE
                    : Health.STARTING;
        } catch (IOException notYet) {
            return Health.STARTING;
        } finally {
            probe.disconnect();
        }
    }
}
