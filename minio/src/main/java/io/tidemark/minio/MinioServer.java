package io.tidemark.minio;

import io.tidemark.core.ErrorCode;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A MinIO process on a free loopback port, which stands in for S3 in tests and benchmarks.
 *
 * <p>All servers of one JVM share random credentials. Starting one sets them as that JVM's AWS system properties, which
 * the SDK prefers to the environment; child processes take them from {@link #environment}. Several machines agree on the
 * secret by {@code TIDEMARK_MINIO_SECRET}.
 */
public final class MinioServer implements AutoCloseable {
    private static final String ACCESS_KEY = "tidemark";
    private static final String SECRET_KEY = System.getenv()
            .getOrDefault("TIDEMARK_MINIO_SECRET", UUID.randomUUID().toString());
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
    private static final int PORT_ATTEMPTS = 3;

    private final Process process;
    private final URI endpoint;
    private final Thread stopOnExit;

    private MinioServer(Process process, URI endpoint) {
        this.process = process;
        this.endpoint = endpoint;
        this.stopOnExit = new Thread(process::destroyForcibly);
        Runtime.getRuntime().addShutdownHook(stopOnExit);
    }

    /** For tests to assume. With {@code CI=true} it always holds, so that a missing MinIO fails the build. */
    public static boolean isRequiredOrInstalled() {
        return "true".equals(System.getenv("CI")) || program().isPresent();
    }

    public static MinioServer start(Path folder) {
        return start(folder, List.of());
    }

    /** @param launcher goes before the command, as in {@code taskset -c 0-3} */
    public static MinioServer start(Path folder, List<String> launcher) {
        return start(folder, launcher, "data");
    }

    /** Several drives are MinIO's usual layout, and it lists them otherwise than one. */
    public static MinioServer startWithDrives(Path folder, int drives) {
        return start(folder, List.of(), "data/{1..." + drives + "}");
    }

    private static MinioServer start(Path folder, List<String> launcher, String drives) {
        Path program = program()
                .orElseThrow(
                        () -> ErrorCode.INVALID.error(
                                "Cannot find MinIO: run bin/install-tools minio, put minio on the PATH, or set TIDEMARK_MINIO to it"));
        useCredentials();
        try {
            // Another process can take the port between our choosing it and MinIO's binding it.
            for (int attempt = 0; attempt < PORT_ATTEMPTS; attempt++) {
                MinioServer server = launch(program, folder.toAbsolutePath(), launcher, drives);
                if (server.awaitReady()) {
                    return server;
                }
                server.close();
            }
            throw ErrorCode.UNAVAILABLE.error("Cannot start MinIO: " + Files.readString(folder.resolve("minio.log")));
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot start MinIO in " + folder + ": " + e, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw ErrorCode.UNAVAILABLE.error("Interrupted while starting MinIO", e);
        }
    }

    /** Makes the servers' credentials those of this JVM. */
    public static void useCredentials() {
        System.setProperty("aws.accessKeyId", ACCESS_KEY);
        System.setProperty("aws.secretAccessKey", SECRET_KEY);
    }

    public URI endpoint() {
        return endpoint;
    }

    public long pid() {
        return process.pid();
    }

    /** The variables with which another process reaches this server. */
    public Map<String, String> environment() {
        return Map.of(
                "AWS_ACCESS_KEY_ID",
                ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY",
                SECRET_KEY,
                "AWS_ENDPOINT_URL",
                endpoint.toString(),
                "AWS_REGION",
                "us-east-1",
                "AWS_EC2_METADATA_DISABLED",
                "true");
    }

    /** Makes the bucket unless it exists, and returns its address with the endpoint. */
    public URI createBucket(String name) {
        try (S3Client client = S3Client.builder()
                .region(Region.US_EAST_1)
                .endpointOverride(endpoint)
                .forcePathStyle(true)
                .build()) {
            if (client.listBuckets().buckets().stream()
                    .noneMatch(bucket -> bucket.name().equals(name))) {
                client.createBucket(create -> create.bucket(name));
            }
        }
        return URI.create("s3://" + name + "/?endpoint=" + endpoint);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        try {
            Runtime.getRuntime().removeShutdownHook(stopOnExit);
        } catch (IllegalStateException e) {
            // The JVM is already shutting down.
        }
    }

    private static MinioServer launch(Path program, Path folder, List<String> launcher, String drives)
            throws IOException {
        String address;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        Files.createDirectories(folder.resolve("data"));
        List<String> command = new ArrayList<>(launcher);
        command.addAll(List.of(program.toString(), "server", "--quiet", "--address", address));
        command.addAll(List.of("--certs-dir", folder.resolve("certs").toString(), folder + "/" + drives));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("minio.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_KEY,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off",
                        // Otherwise it refuses drives on the system's own disk.
                        "MINIO_CI_CD",
                        "on",
                        "MINIO_CALLHOME_ENABLE",
                        "off"));
        return new MinioServer(builder.start(), URI.create("http://" + address));
    }

    private boolean awaitReady() throws IOException, InterruptedException {
        long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!process.waitFor(50, TimeUnit.MILLISECONDS) && System.nanoTime() < deadline) {
            HttpURLConnection health = (HttpURLConnection)
                    endpoint.resolve("/minio/health/cluster").toURL().openConnection();
            health.setReadTimeout(1000);
            try {
                if (health.getResponseCode() == HttpURLConnection.HTTP_OK) {
                    return true;
                }
            } catch (IOException e) {
                // Not listening yet.
            } finally {
                health.disconnect();
            }
        }
        return false;
    }

    /** Looks at TIDEMARK_MINIO, then the PATH, then the .tools folder of the checkout that we run in. */
    private static Optional<Path> program() {
        Stream<Path> named = Stream.ofNullable(System.getenv("TIDEMARK_MINIO")).map(Path::of);
        Stream<Path> onPath = Arrays.stream(
                        System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .map(folder -> Path.of(folder, "minio"));
        Stream<Path> installed = Stream.of(System.getProperty("tidemark.home", "."), "..")
                .map(checkout -> Path.of(checkout, ".tools/minio/bin/minio"));
        return Stream.of(named, onPath, installed)
                .flatMap(Function.identity())
                .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
                .map(Path::toAbsolutePath)
                .findFirst();
    }
}
