package io.tidemark.bench.rig;

import io.tidemark.core.ErrorCode;
import io.tidemark.minio.MinioServer;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.store.StoreConfig;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** A cluster on this machine with its store, which lasts for one run, even one that is interrupted. */
final class LocalSetup implements AutoCloseable {
    private final Path dir;
    private final Deque<Runnable> teardown = new java.util.concurrent.ConcurrentLinkedDeque<>();
    private final List<URI> data;
    private final LocalCluster cluster;

    LocalSetup(RigOptions options, String runName, @Nullable ImitatedS3 s3) {
        this.dir = options.dir.resolve(runName).toAbsolutePath();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        try {
            deleteAtEnd(options, dir);
            ClusterOptions.Builder builder = nodes(options);
            if (s3 != null) {
                deleteAtEnd(options, s3.folderOf(runName));
                this.data = List.of(s3.serve(builder, runName));
            } else {
                this.data = options.minio ? startMinio(options, builder, runName) : folders(options);
            }
            if (options.hasCatalog) {
                catalog().addTo(builder);
            }
            data.forEach(place -> builder.allow(place.toString()));
            this.cluster = LocalCluster.up(builder.build());
            teardown.push(cluster::down);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    Path dir() {
        return dir;
    }

    SourceCatalog catalog() {
        return new SourceCatalog(dir.resolve("source"));
    }

    List<URI> data() {
        return data;
    }

    LocalCluster cluster() {
        return cluster;
    }

    @Override
    public synchronized void close() {
        for (Runnable step = teardown.poll(); step != null; step = teardown.poll()) {
            step.run();
        }
    }

    private ClusterOptions.Builder nodes(RigOptions options) {
        ClusterOptions.Builder builder = ClusterOptions.builder(dir)
                .servers(options.servers)
                .workers(options.workers)
                // Idle windows have no index, and a timed build no rival.
                .nodeArguments(List.of("--set=key_index_rows=999999999999"))
                .nodeArguments(options.nodeArguments)
                .nodeArguments(options.storeDelay ? List.of("--store-delay") : List.of())
                .serverJvmOptions(options.serverJvmOptions)
                .workerJvmOptions(options.workerJvmOptions);
        Optional.ofNullable(options.cpus)
                .ifPresent(cpus -> builder.serverCpus(cpus).workerCpus(cpus));
        Optional.ofNullable(options.serverCpus).ifPresent(builder::serverCpus);
        Optional.ofNullable(options.serverHeapMib).ifPresent(builder::serverHeapMib);
        Optional.ofNullable(options.workerHeapMib).ifPresent(builder::workerHeapMib);
        Optional.ofNullable(options.slots).ifPresent(builder::slots);
        Optional.ofNullable(options.release).map(LocalSetup::classPathOf).ifPresent(builder::classPath);
        return builder;
    }

    private static String classPathOf(Path release) {
        return Stream.of("lib", "cli/target/lib")
                .map(release.toAbsolutePath()::resolve)
                .filter(Files::isDirectory)
                .map(jars -> jars.resolve("*").toString())
                .findFirst()
                .orElseThrow(() -> ErrorCode.INVALID.error("Invalid --release " + release
                        + ": it is neither a release nor a checkout that has been built"));
    }

    private List<URI> folders(RigOptions options) {
        return options.data.isEmpty()
                ? List.of(StoreConfig.address(dir.resolve("data").toString()))
                : options.data.stream().map(StoreConfig::address).toList();
    }

    private List<URI> startMinio(RigOptions options, ClusterOptions.Builder builder, String runName) {
        Path folder = (options.data.isEmpty() ? dir : Path.of(options.data.getFirst())).resolve("minio");
        deleteAtEnd(options, folder.resolve("data").resolve(runName));
        MinioServer minio = startMinio(options, folder);
        builder.store(minio.createBucket(runName).toString()).environment(minio.environment());
        if (options.logMinio) {
            URI log = startMinio(options, dir.resolve("log-minio")).createBucket("log");
            builder.nodeArguments(List.of("--log-store", log.toString()));
        }
        return List.of(minio.createBucket("shipments"));
    }

    private MinioServer startMinio(RigOptions options, Path folder) {
        MinioServer minio = MinioServer.start(folder, options.minioLauncher());
        teardown.push(minio::close);
        return minio;
    }

    private void deleteAtEnd(RigOptions options, Path folder) {
        if (!options.keep) {
            teardown.push(() -> FileUtils.deleteQuietly(folder.toFile()));
        }
    }
}
