package io.tidemark.bench.rig;

import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.node.local.LocalNode;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import io.tidemark.store.wrapper.DelayedStore;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster, started here or given by its URLs, with a client of it and the places of the benchmark's own files. */
public final class Rig implements AutoCloseable {
    private static final Duration START_OF_NODES = Duration.ofMinutes(10);

    private final RigOptions options;
    private final Console console;
    private final SystemScheduler scheduler = new SystemScheduler();
    private final @Nullable LocalSetup local;
    private final @Nullable Faults faults;
    private final List<URI> servers;
    private final List<URI> workers;
    private final NodeStats stats = new NodeStats();
    private final ObjectStore store;
    private final List<ObjectStore> files;
    private final List<ObjectStore> incoming;
    private final TidemarkClient client;
    private final Crowd crowd;

    public Rig(RigOptions options, Console console) {
        this(options, console, null);
    }

    /** @param s3 holds the cluster's store and the table's files, and outlasts the rig */
    public Rig(RigOptions options, Console console, @Nullable ImitatedS3 s3) {
        this.options = options;
        this.console = console;
        if (!options.urls.isEmpty() && options.data.isEmpty() && s3 == null) {
            throw ErrorCode.INVALID.error(
                    "Cannot use --url without --data: name a place that the cluster imports from");
        }
        if (options.needsGateway() && s3 == null) {
            throw ErrorCode.INVALID.error(
                    "Cannot use --gateway, --aws-path or --put-and-list-millis with this benchmark");
        }
        this.local = options.urls.isEmpty()
                ? new LocalSetup(
                        options, "tidemark-bench-" + scheduler.uniqueName().substring(0, 8), s3)
                : null;
        this.faults = local == null ? null : new Faults(local.cluster(), scheduler);
        this.servers = local == null ? options.urls : urls(local.cluster().servers());
        this.workers = local == null ? options.workerUrls : urls(local.cluster().workers());
        if (local != null) {
            console.say("Started %d servers and %d workers in %s", servers.size(), workers.size(), local.dir());
        }
        if (options.servesOtherMachines()) {
            awaitNodes();
        }
        this.store = Stores.open(stats.storeOf(servers.getFirst()));
        this.files = (local == null ? options.data.stream().map(StoreConfig::address) : local.data().stream())
                .map(Stores::openPlain)
                .toList();
        this.incoming = options.incoming.stream()
                .map(StoreConfig::address)
                .map(Stores::openPlain)
                .toList();
        this.crowd = new Crowd(options.crowd, store, scheduler);
        this.client = NodeStats.clientOf(servers).store(asWritersMeet(store)).build();
    }

    /** With S3's delay, if the run has it. */
    public ObjectStore asWritersMeet(ObjectStore plain) {
        return options.storeDelay ? DelayedStore.likeS3(plain, scheduler) : plain;
    }

    public SourceCatalog catalog() {
        if (local == null) {
            throw ErrorCode.INVALID.error("Cannot give a catalog to a cluster that was given by --url");
        }
        return local.catalog();
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    public Console console() {
        return console;
    }

    public List<URI> servers() {
        return servers;
    }

    public TidemarkClient client() {
        return client;
    }

    public List<ObjectStore> files() {
        return files;
    }

    /** Where unaware writers put their files. */
    public List<ObjectStore> incoming() {
        return incoming.isEmpty() ? files : incoming;
    }

    public ObjectStore store() {
        return store;
    }

    public long largestLiveServerHeap() {
        return faults().servers().stream()
                .mapToLong(faults()::liveHeapBytes)
                .max()
                .orElse(0);
    }

    public Crowd crowd() {
        return crowd;
    }

    public boolean keeps() {
        return options.keep;
    }

    /** Whether the table must be dropped, because its store outlives the run. */
    public boolean mustTidy() {
        return !options.keep && local == null;
    }

    public UsageMeter meter() {
        return new UsageMeter(scheduler, servers, workers, stats::of);
    }

    public long answeringWorkers() {
        return scheduler.map(workers, workers.size() + 1, stats::of).stream()
                .filter(Optional::isPresent)
                .count();
    }

    public Faults faults() {
        if (faults == null) {
            throw ErrorCode.INVALID.error("Cannot kill or restart the nodes of a cluster that was given by --url");
        }
        return faults;
    }

    /** The cores of servers and workers together. */
    public int cores() {
        if (options.cores != null) {
            return options.cores;
        }
        if (local != null && options.cpus == null) {
            return Runtime.getRuntime().availableProcessors();
        }
        if (local != null) {
            return coresOf(workers.getFirst()) + (options.serverCpus == null ? 0 : coresOf(servers.getFirst()));
        }
        Map<String, URI> byHost = new HashMap<>();
        Stream.concat(servers.stream(), workers.stream()).forEach(url -> byHost.put(url.getHost(), url));
        return scheduler.map(List.copyOf(byHost.values()), 64, this::coresOf).stream()
                .mapToInt(cores -> cores)
                .sum();
    }

    /** The nodes of another release may take only one index in a request. */
    public boolean plansIndexesTogether() {
        return options.release == null;
    }

    public Map<String, Object> describe() {
        Map<String, Object> facts = new LinkedHashMap<>();
        facts.put("store", local == null ? "given" : options.minio || options.needsGateway() ? "minio" : "folder");
        facts.put("store_delay", options.storeDelay || options.needsGateway());
        facts.put("aws_path", options.awsPath);
        facts.put("put_and_list_millis", options.putAndListMillis);
        facts.put("servers", servers.size());
        facts.put("workers", workers.size());
        facts.put("crowd", options.crowd);
        facts.put("cores", cores());
        facts.put("processor", Processor.name());
        facts.put("release", Objects.toString(options.release, "this"));
        facts.put("java", Runtime.version().toString());
        return facts;
    }

    @Override
    public void close() {
        crowd.close();
        client.close();
        stats.close();
        store.close();
        files.forEach(ObjectStore::close);
        incoming.forEach(ObjectStore::close);
        if (local != null) {
            local.close();
        }
        scheduler.close();
    }

    /** They cannot start before this process serves their store. */
    private void awaitNodes() {
        long start = System.nanoTime();
        for (URI node : Stream.concat(servers.stream(), workers.stream()).toList()) {
            while (stats.of(node).isEmpty()) {
                if (scheduler.since(start).compareTo(START_OF_NODES) > 0) {
                    throw ErrorCode.UNAVAILABLE.error("The node at " + node + " has not started");
                }
                scheduler.sleep(Duration.ofSeconds(1));
            }
        }
    }

    private int coresOf(URI node) {
        return stats.of(node).map(reading -> reading.required("cores").asInt()).orElse(0);
    }

    private static List<URI> urls(List<LocalNode> nodes) {
        return nodes.stream().map(node -> URI.create(node.url())).toList();
    }
}
