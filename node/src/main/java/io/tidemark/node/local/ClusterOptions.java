package io.tidemark.node.local;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.Locations;
import io.tidemark.store.StoreConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What to start. Whatever is not set is chosen to fit the machine. */
public final class ClusterOptions {
    /** Settings for all the nodes of one role. */
    static final class Group {
        int count = 1;

        @Nullable
        String cpus;

        @Nullable
        Long heapMib;

        final List<String> jvmOptions = new ArrayList<>();
    }

    final Path dir;
    final Group servers = new Group();
    final Group workers = new Group();
    boolean serversWork;
    final List<String> allowed = new ArrayList<>();
    final List<String> nodeArguments = new ArrayList<>();
    final Map<String, String> environment = new HashMap<>();
    String store;
    boolean storeGiven;
    String classPath = System.getProperty("java.class.path");
    int workerNice;

    @Nullable
    Integer slots;

    private ClusterOptions(Path dir) {
        this.dir = dir.toAbsolutePath().normalize();
        this.store = ownStoreOf(this.dir).toUri().toString();
    }

    static Path ownStoreOf(Path dir) {
        return dir.resolve("store");
    }

    public static Builder builder(Path dir) {
        return new Builder(new ClusterOptions(dir));
    }

    /** Collects the options. */
    public static final class Builder {
        private final ClusterOptions options;

        private Builder(ClusterOptions options) {
            this.options = options;
        }

        public Builder servers(int count) {
            options.servers.count = atLeast(1, count, "number of servers");
            return this;
        }

        /** Whether the servers run tasks too. */
        public Builder serversWork(boolean work) {
            options.serversWork = work;
            return this;
        }

        public Builder workers(int count) {
            options.workers.count = atLeast(0, count, "number of workers");
            return this;
        }

        /** The default is a folder in the cluster's own. */
        public Builder store(String uri) {
            options.store = StoreConfig.address(uri).toString();
            if (Locations.isFileUri(options.store)
                    && Locations.pathOf(options.store).normalize().equals(options.dir)) {
                throw ErrorCode.INVALID.error(
                        "Invalid --store: " + options.dir
                                + " is the cluster's own folder, which holds its logs and caches. Give another, or leave it out.");
            }
            options.storeGiven = true;
            return this;
        }

        /** Adds a place from which files may be imported. */
        public Builder allow(String uri) {
            options.allowed.add(StoreConfig.address(uri).toString());
            return this;
        }

        /** Adds an Iceberg catalog whose tables may be followed. The nodes read the file each time they start. */
        public Builder catalog(String name, Path properties) {
            return nodeArguments(List.of("--catalog", name + "=" + properties.toAbsolutePath()));
        }

        /** Adds options of the {@code node} command, for every node. */
        public Builder nodeArguments(List<String> arguments) {
            options.nodeArguments.addAll(arguments);
            return this;
        }

        /** Adds to the environment that the nodes inherit. It is not written to {@code cluster.json}. */
        public Builder environment(Map<String, String> variables) {
            options.environment.putAll(variables);
            return this;
        }

        /** The CPUs that the servers share, such as {@code 0-3,8}. */
        public Builder serverCpus(String list) {
            options.servers.cpus = list;
            return this;
        }

        public Builder workerCpus(String list) {
            options.workers.cpus = list;
            return this;
        }

        public Builder serverHeapMib(long mib) {
            options.servers.heapMib = mib;
            return this;
        }

        public Builder workerHeapMib(long mib) {
            options.workers.heapMib = mib;
            return this;
        }

        /** These come last, so they override the defaults. Naming a collector replaces the default one. */
        public Builder serverJvmOptions(List<String> jvmOptions) {
            options.servers.jvmOptions.addAll(jvmOptions);
            return this;
        }

        public Builder workerJvmOptions(List<String> jvmOptions) {
            options.workers.jvmOptions.addAll(jvmOptions);
            return this;
        }

        /** The nodes' class path, for running another release. The default is this process's. */
        public Builder classPath(String entries) {
            options.classPath = entries;
            return this;
        }

        /** Tasks that each worker runs at once. */
        public Builder slots(int count) {
            options.slots = atLeast(1, count, "number of slots");
            return this;
        }

        /** From 0, the servers' priority, to 19, the lowest. */
        public Builder workerNice(int nice) {
            options.workerNice = atLeast(0, nice, "niceness");
            return this;
        }

        public ClusterOptions build() {
            return options;
        }

        private static int atLeast(int least, int value, String what) {
            if (value < least) {
                throw ErrorCode.INVALID.error("Invalid " + what + " " + value + ": it must be at least " + least);
            }
            return value;
        }
    }
}
