package io.tidemark.node;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Settings;
import io.tidemark.format.run.CopyShelf;
import io.tidemark.format.run.IndexCopies;
import io.tidemark.node.cache.CopyFolder;
import io.tidemark.node.cache.DiskScratch;
import io.tidemark.node.http.Security;
import io.tidemark.node.roster.LevelOptions;
import io.tidemark.store.StoreConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a node runs: the options of the {@code node} command. */
public final class NodeOptions {
    private static final long HEAP_BYTES_PER_SLOT = 900L << 20;
    /** One task computes while the other waits for the store. */
    private static final int SLOTS_PER_CORE_WITH_REMOTE_STORE = 2;

    @Option(
            names = "--store",
            required = true,
            paramLabel = "URI",
            description = "The cluster's store: a folder, or s3://bucket/prefix.")
    private String store;

    @Option(names = "--log-store", paramLabel = "URI", description = "For a new cluster: a store for the logs alone.")
    private @Nullable String logStore;

    @Option(names = "--data-store", paramLabel = "URI", description = "For a new cluster: a further store for data.")
    private List<String> dataStores = new ArrayList<>();

    @Option(
            names = "--upload-store",
            paramLabel = "URI",
            description = "For a new cluster: a store for writers' uploads alone.")
    private List<String> uploadStores = new ArrayList<>();

    @Option(names = "--allow", paramLabel = "URI", description = "A place from which files may be imported.")
    private List<String> allowed = new ArrayList<>();

    @Option(
            names = "--catalog",
            paramLabel = "NAME=FILE",
            description =
                    "An Iceberg catalog whose tables may be followed. FILE has its properties, as Spark takes them.")
    Map<String, Path> catalogs = new LinkedHashMap<>();

    @Option(names = "--role", description = "server, worker or both. Default: both.")
    Role role = Role.BOTH;

    @Option(names = "--name", description = "Names the node in lists and logs. Default: its host and port.")
    @Nullable
    String name;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Default: ${DEFAULT-VALUE}. Any address but loopback needs a token. Port 0 takes a free one.")
    private String listen = "127.0.0.1:7420";

    @Option(names = "--url", description = "Where other nodes reach this one. Default: the address that it listens on.")
    private @Nullable URI url;

    @Option(
            names = "--dir",
            description = "A folder for scratch files, which may be emptied. Default: a temporary one.")
    @Nullable
    Path dir;

    @Option(
            names = "--slots",
            description = "Tasks that a worker runs at once. Default: one a core, or two with S3, as the heap allows.")
    private @Nullable Integer slots;

    @Option(names = "--cache-mib", paramLabel = "MIB", description = "Memory for caches. Default: a share of the heap.")
    private @Nullable Long cacheMib;

    @Option(
            names = "--disk-cache-mib",
            paramLabel = "MIB",
            description = "Space in --dir for caching what lookups read from an S3 store. Default: ${DEFAULT-VALUE}.")
    private long diskCacheMib = 4096;

    @Option(
            names = "--index-copy-mib",
            paramLabel = "MIB",
            description = "Space in --dir for a worker's share of record-key indexes. Default: half of what is free.")
    private @Nullable Long indexCopyMib;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a setting of the background work.")
    private Map<String, String> settings = new LinkedHashMap<>();

    /**
     * It saves a fresh read on S3 its two round trips to the store. It is off because such a read can be stale once all the panel's
     * machines were suspended, so turn it on only where they never are. See journal/decisions/a-default-read-rests-on-no-clock.md.
     */
    @Option(
            names = "--trust-clocks",
            description = "Let fresh reads ask other nodes in place of S3. Only for machines that are never suspended.")
    boolean trustClocks;

    @Option(names = "--store-delay", description = "For benchmarks: add 30 ms (p99 150 ms) to each store request.")
    boolean storeDelay;

    @Mixin
    private SecurityOptions security = new SecurityOptions();

    @Mixin
    LevelOptions levels = new LevelOptions();

    private Map<String, String> environment = System.getenv();

    public static NodeOptions parse(List<String> arguments) {
        NodeOptions options = new NodeOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments.toArray(String[]::new));
        return options;
    }

    /** The stores that a node with these further arguments would use. It is for the node to report a wrong argument. */
    public static StoreConfig layoutIn(String main, List<String> arguments) {
        try {
            return parse(Stream.concat(Stream.of("--store", main), arguments.stream())
                            .toList())
                    .storeConfig();
        } catch (CommandLine.ParameterException wrong) {
            return StoreConfig.of(StoreConfig.address(main));
        }
    }

    /** Takes the token and the TLS password from these variables in place of the process's. */
    public NodeOptions withEnvironment(Map<String, String> variables) {
        environment = variables;
        return this;
    }

    /** @param remoteStore tasks then wait for it half of the time */
    public static int slotsFor(int cores, boolean remoteStore, long heapBytes) {
        int wanted = cores * (remoteStore ? SLOTS_PER_CORE_WITH_REMOTE_STORE : 1);
        return Math.clamp(heapBytes / HEAP_BYTES_PER_SLOT, 1, wanted);
    }

    StoreConfig storeConfig() {
        return new StoreConfig(
                StoreConfig.address(store),
                logStore == null ? null : StoreConfig.address(logStore),
                addresses(dataStores),
                addresses(uploadStores));
    }

    /** Where a server keeps what it must remember through a restart. Null if it has neither a folder nor a port of its own. */
    @Nullable
    Path notesDir() {
        if (dir != null || address().getPort() == 0) {
            return dir;
        }
        String state = Objects.requireNonNullElse(System.getenv("XDG_STATE_HOME"), "");
        Path base = state.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(state);
        String ofStore = UUID.nameUUIDFromBytes(storeConfig().main().toString().getBytes(StandardCharsets.UTF_8))
                .toString();
        // A user with no home, as in some containers, has the home "?".
        return (base.isAbsolute() ? base : Path.of(System.getProperty("java.io.tmpdir")))
                .resolve("tidemark", address().getPort() + "-" + ofStore);
    }

    List<URI> allowed() {
        return addresses(allowed);
    }

    Settings settings() {
        return Settings.DEFAULT.with(settings);
    }

    Security security() {
        return security.load(environment);
    }

    int slots(boolean remoteStore) {
        if (slots != null && slots < 1) {
            throw ErrorCode.INVALID.error("Invalid number of slots " + slots + ": it must be at least 1");
        }
        Runtime runtime = Runtime.getRuntime();
        return Objects.requireNonNullElse(
                slots, slotsFor(runtime.availableProcessors(), remoteStore, runtime.maxMemory()));
    }

    /** A worker's heap is mostly for sorting. */
    long cacheBytes() {
        if (cacheMib != null && cacheMib < 0) {
            throw ErrorCode.INVALID.error("Invalid cache size " + cacheMib + ": it cannot be negative");
        }
        return cacheMib != null ? cacheMib << 20 : Runtime.getRuntime().maxMemory() / (role.works() ? 8 : 3);
    }

    IndexCopies indexCopies(Scheduler scheduler) {
        if (indexCopyMib != null && indexCopyMib < 0) {
            throw ErrorCode.INVALID.error("Invalid --index-copy-mib " + indexCopyMib + ": it cannot be negative");
        }
        DiskScratch disk = scratch();
        CopyFolder lasting = dir == null ? null : new CopyFolder(dir.resolve("key-index"));
        long bytes = indexCopyMib != null
                ? indexCopyMib << 20
                : (disk.freeBytes() + (lasting == null ? 0 : lasting.heldBytes())) / 2;
        return IndexCopies.on(lasting == null ? CopyShelf.of(disk) : lasting, bytes, scheduler);
    }

    DiskScratch scratch() {
        return new DiskScratch(dir != null ? dir : Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** Every 8 MiB of them is an open file. */
    long keptPieceBytes() {
        return Math.min(16L << 30, scratch().freeBytes() / 2);
    }

    long diskCacheBytes() {
        if (diskCacheMib < 0) {
            throw ErrorCode.INVALID.error("Invalid disk cache size " + diskCacheMib + ": it cannot be negative");
        }
        return diskCacheMib << 20;
    }

    InetSocketAddress address() {
        try {
            URI parsed = new URI("http://" + listen).parseServerAuthority();
            return new InetSocketAddress(InetAddress.getByName(parsed.getHost()), parsed.getPort());
        } catch (URISyntaxException | UnknownHostException | IllegalArgumentException e) {
            throw ErrorCode.INVALID.error(
                    "Invalid address '" + listen + "': give HOST:PORT, such as 127.0.0.1:7420", e);
        }
    }

    String url(int port, boolean tls) {
        String scheme = tls ? "https" : "http";
        if (url != null) {
            if (url.getHost() == null || !List.of("http", "https").contains(url.getScheme())) {
                throw ErrorCode.INVALID.error("Invalid URL '" + url + "': write it like " + scheme + "://host:" + port);
            }
            return url.getScheme() + "://" + url.getRawAuthority();
        }
        try {
            String host = address().getAddress().isAnyLocalAddress()
                    ? InetAddress.getLocalHost().getHostName()
                    : listen.substring(0, listen.lastIndexOf(':'));
            return scheme + "://" + host + ":" + port;
        } catch (UnknownHostException e) {
            throw ErrorCode.INVALID.error("Cannot find this machine's name. Give --url.", e);
        }
    }

    private static List<URI> addresses(List<String> texts) {
        return texts.stream().map(StoreConfig::address).toList();
    }
}
