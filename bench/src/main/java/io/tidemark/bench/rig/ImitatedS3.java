package io.tidemark.bench.rig;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.minio.MinioServer;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Stores;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * MinIO as clusters would meet S3, with a bucket for the lake and an Iceberg catalog. One cluster after another uses it. One of
 * many small machines has a {@link FolderS3} in MinIO's place.
 */
public final class ImitatedS3 implements AutoCloseable {
    public static final String LAKE = "shipments";
    public static final String CATALOG = "lake";
    public static final int READS_PER_PREFIX = 5_500;

    private static final int USUAL_CATALOG_MILLIS = 30;

    private final Path dir;
    private final boolean keep;
    private final @Nullable MinioServer minio;
    private final @Nullable FolderS3 folder;
    private final ObjectStore lake;
    private final PiecedObjects pieced;
    private final S3Gateway gateway;
    private final @Nullable RestCatalog restCatalog;

    public ImitatedS3(RigOptions options, Scheduler scheduler) {
        boolean forOthers = options.servesOtherMachines();
        if ((!options.urls.isEmpty() && !forOthers)
                || !options.data.isEmpty()
                || options.storeDelay
                || options.logMinio) {
            throw ErrorCode.INVALID.error("Cannot use --data, --store-delay, --log-minio, or --url without --listen:"
                    + " this benchmark starts its own clusters, on one MinIO that has S3's delay");
        }
        this.dir = options.dir
                .resolve("tidemark-lake-" + scheduler.uniqueName().substring(0, 8))
                .toAbsolutePath();
        this.keep = options.keep;
        boolean smallMachine = forOthers && options.urls.isEmpty();
        Backend backend;
        if (smallMachine) {
            MinioServer.useCredentials();
            this.minio = null;
            this.folder = new FolderS3(dir.resolve("objects"), scheduler);
            backend = folder;
        } else {
            this.minio = MinioServer.start(dir, options.minioLauncher());
            this.folder = null;
            backend = new MinioRelay(minio.endpoint());
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopStore));
        URI address = options.gatewayAddress();
        this.gateway = new S3Gateway(
                address, backend, new S3Gateway.Manner(options.awsPath, options.putAndListMillis), scheduler);
        // A bucket's name picks its endpoint, so each machine's have names of their own.
        String bucket = LAKE + (forOthers ? "-" + address.getAuthority().replaceAll("[.:]", "-") : "");
        this.lake = Stores.openPlain(
                minio == null
                        ? URI.create("s3://" + bucket + "/?endpoint=" + gateway.backDoor())
                        : minio.createBucket(bucket));
        this.pieced = new PiecedObjects(
                bucket, lake, forOthers ? Stores.openPlain(dir.resolve("pieces").toUri()) : lake);
        gateway.show(pieced);
        this.restCatalog = options.catalogMillis == null && options.urls.isEmpty()
                ? null
                : new RestCatalog(
                        address.getHost(),
                        forOthers ? address.getPort() + 1 : 0,
                        Duration.ofMillis(Objects.requireNonNullElse(options.catalogMillis, USUAL_CATALOG_MILLIS)),
                        scheduler);
    }

    public URI endpoint() {
        return gateway.endpoint();
    }

    /** Empty if followers read the catalog's own file. */
    public Optional<RestCatalog> restCatalog() {
        return Optional.ofNullable(restCatalog);
    }

    /** With no delay, and not counted. An object that is in pieces shows only its own here. */
    public ObjectStore lake() {
        return lake;
    }

    /** The object that clusters see is the pieces in a row. They are of its {@code own} bytes, or of other objects. */
    public void putInPieces(String key, byte[] own, List<Slice> pieces) {
        pieced.put(key, own, pieces);
    }

    public void delete(List<String> keys) {
        pieced.delete(keys);
    }

    /** Frees a small machine's disk of the objects whose {@code /bucket/key} matches. */
    public void forget(Predicate<String> paths) {
        Objects.requireNonNull(folder).delete(paths);
    }

    /** Where a bucket is for clusters. */
    public URI addressOf(String bucket) {
        return URI.create("s3://" + bucket + "/?endpoint=" + gateway.endpoint());
    }

    public String catalogUri() {
        return new SourceCatalog(dir).uri();
    }

    /** By {@code /bucket/key}. Objects of one folder with the same limit share it. Writes get their share on S3 of it. */
    public void limitPrefixes(ToIntFunction<String> readsPerSecond) {
        gateway.limitPrefixes(readsPerSecond);
    }

    /** A read of a {@code /bucket/key} must pass this too. */
    public void limitReadsWithOtherMachines(Predicate<String> admits) {
        gateway.limitReadsWithOtherMachines(admits);
    }

    /** All that clusters and their clients have asked, grouped by a function of {@code /bucket/key}. */
    public <K> Map<K, Requests> requests(Function<String, K> group) {
        return gateway.requestsByPath().entrySet().stream()
                .collect(Collectors.toMap(path -> group.apply(path.getKey()), Map.Entry::getValue, Requests::plus));
    }

    public Duration minioCpu() {
        return Optional.ofNullable(minio)
                .flatMap(server -> ProcessHandle.of(server.pid()))
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    /** Gives a new cluster a bucket and the catalog, and returns the lake's address. */
    URI serve(ClusterOptions.Builder cluster, String bucket) {
        // A node probes its store with a burst that does not shrink with the size of the run.
        gateway.limitPrefixes(_ -> Integer.MAX_VALUE);
        MinioServer server = Objects.requireNonNull(minio);
        server.createBucket(bucket);
        SourceCatalog catalog = new SourceCatalog(dir);
        restCatalog().ifPresentOrElse(rest -> catalog.addTo(cluster, rest), () -> catalog.addTo(cluster));
        cluster.store(addressOf(bucket).toString())
                .environment(server.environment())
                .environment(Map.of("AWS_ENDPOINT_URL", gateway.endpoint().toString()));
        return addressOf(LAKE);
    }

    Path folderOf(String bucket) {
        return dir.resolve("data").resolve(bucket);
    }

    @Override
    public void close() {
        restCatalog().ifPresent(RestCatalog::close);
        gateway.close();
        lake.close();
        stopStore();
    }

    private synchronized void stopStore() {
        if (minio != null) {
            minio.close();
        }
        if (!keep) {
            FileUtils.deleteQuietly(dir.toFile());
        }
    }
}
