package io.tidemark.bench.rig;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say what a benchmark runs on. */
public final class RigOptions {
    private static final int USUAL_MILLIS = 30;

    @Option(names = "--dir", description = "Where the run's own folder goes. Default: the temporary folder.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--data",
            split = ",",
            description = "Folders or s3:// places that keep the generated files for later runs."
                    + " With --minio, one folder for MinIO's files.")
    List<String> data = List.of();

    @Option(
            names = "--incoming",
            split = ",",
            description = "With --url, where unaware writers put their files. Default: --data.")
    List<String> incoming = List.of();

    @Option(names = "--keep", description = "Keep the table, the store and the nodes' logs.")
    boolean keep;

    @Option(names = "--servers", description = "Default: ${DEFAULT-VALUE}.")
    int servers = 1;

    @Option(names = "--workers", description = "Default: ${DEFAULT-VALUE}.")
    int workers = 1;

    @Option(
            names = "--crowd",
            description = "Adds this many one-slot workers inside the benchmark's process; some are slow.")
    int crowd;

    @Option(names = "--minio", description = "Start MinIO as the store, in place of a folder.")
    boolean minio;

    @Option(names = "--log-minio", description = "With --minio, start a second one for the log.")
    boolean logMinio;

    @Option(names = "--store-delay", description = "Add 30 ms (p99 150 ms) to each store request, as on S3.")
    boolean storeDelay;

    @Option(
            names = "--gateway",
            description = "Start MinIO behind a gateway that has S3's delay. The next two imply it.")
    boolean gateway;

    @Option(
            names = "--aws-path",
            description = "Behind the gateway, run the code that AWS gets. Default: a self-hosted store's.")
    boolean awsPath;

    @Option(
            names = "--put-and-list-millis",
            description = "The gateway's median delay of puts and listings. Default: ${DEFAULT-VALUE}, as for reads.")
    int putAndListMillis = USUAL_MILLIS;

    @Option(
            names = "--catalog-millis",
            description = "Give followers a REST catalog with this delay. Default: one in a file, or 30 with --listen.")
    @Nullable
    Integer catalogMillis;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Serve this machine's store to other machines there, and its other routes on the next port.")
    @Nullable
    String listen;

    @Option(names = "--cpus", description = "The CPUs of servers and workers, such as 0-7.")
    @Nullable
    String cpus;

    @Option(names = "--server-cpus", description = "Overrides --cpus for servers; 0-3/4-7 gives each its own.")
    @Nullable
    String serverCpus;

    @Option(names = "--minio-cpus", description = "The CPUs of MinIO.")
    @Nullable
    String minioCpus;

    @Option(names = "--server-heap-mib", description = "Default: to fit the machine.")
    @Nullable
    Long serverHeapMib;

    @Option(names = "--worker-heap-mib", description = "Default: to fit the machine.")
    @Nullable
    Long workerHeapMib;

    @Option(names = "--slots", description = "Tasks that each worker runs at once. Default: as for cluster up.")
    @Nullable
    Integer slots;

    @Option(names = "--release", description = "Run the nodes of another release: its folder, or a built checkout.")
    @Nullable
    Path release;

    @Option(names = "--node-arg", description = "Passed to every node, as in --node-arg=--cache-mib=64.")
    List<String> nodeArguments = List.of();

    @Option(names = "--server-jvm", description = "An option for the servers' JVMs.")
    List<String> serverJvmOptions = List.of();

    @Option(names = "--worker-jvm", description = "An option for the workers' JVMs.")
    List<String> workerJvmOptions = List.of();

    @Option(
            names = "--url",
            split = ",",
            description = "Servers of a running cluster, which must allow imports from --data. None is started.")
    List<URI> urls = List.of();

    @Option(names = "--worker-url", split = ",", description = "That cluster's workers, so that their usage counts.")
    List<URI> workerUrls = List.of();

    @Option(names = "--cores", description = "The cores that rates are divided by. Default: those the nodes may use.")
    @Nullable
    Integer cores;

    boolean hasCatalog;

    /** Gives the cluster a {@link SourceCatalog}. */
    public RigOptions withCatalog() {
        hasCatalog = true;
        return this;
    }

    public boolean servesOtherMachines() {
        return listen != null;
    }

    /** Port 0 stands for a free one. */
    URI gatewayAddress() {
        return URI.create("http://" + (listen == null ? "127.0.0.1:0" : listen));
    }

    public boolean needsGateway() {
        return gateway || awsPath || putAndListMillis != USUAL_MILLIS;
    }

    List<String> minioLauncher() {
        return minioCpus == null ? List.of() : List.of("taskset", "-c", minioCpus);
    }

    public static RigOptions ofSize(int servers, int workers) {
        RigOptions options = new RigOptions();
        options.servers = servers;
        options.workers = workers;
        return options;
    }
}
