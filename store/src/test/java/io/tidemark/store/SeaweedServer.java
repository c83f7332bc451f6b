package io.tidemark.store;

import static org.awaitility.Awaitility.await;

import io.tidemark.minio.MinioServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A SeaweedFS process on loopback, which takes the credentials that {@link MinioServer} gives this JVM. */
record SeaweedServer(Process process, URI endpoint) implements AutoCloseable {
    private static final List<String> PORTS = List.of(
            "s3.port",
            "s3.port.grpc",
            "s3.port.iceberg",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc");
    private static final int PORT_ATTEMPTS = 3;

    static boolean isRequiredOrInstalled() {
        return "true".equals(System.getenv("CI")) || program().isPresent();
    }

    static SeaweedServer start(Path folder) throws IOException {
        MinioServer.useCredentials();
        Path users = Files.writeString(folder.resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(
                        System.getProperty("aws.accessKeyId"), System.getProperty("aws.secretAccessKey")));
        // Another process can take a port between our choosing it and the server's binding it.
        for (int attempt = 0; attempt < PORT_ATTEMPTS; attempt++) {
            SeaweedServer server = launch(Files.createDirectory(folder.resolve("try-" + attempt)), users);
            await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(server::hasStartedOrEnded);
            if (server.process.isAlive()) {
                return server;
            }
        }
        throw new IOException("Cannot start SeaweedFS: " + Files.readString(folder.resolve("try-0/weed.log")));
    }

    private boolean hasStartedOrEnded() {
        if (process.isAlive()) {
            try (TestBucket bucket = new TestBucket(endpoint, "started")) {
                bucket.put(List.of("probe"));
            }
        }
        return true;
    }

    private static SeaweedServer launch(Path folder, Path users) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                program().orElseThrow().toString(),
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-filer",
                "-s3",
                "-s3.config=" + users));
        List<ServerSocket> free = new ArrayList<>();
        for (String port : PORTS) {
            free.add(new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1")));
            command.add("-" + port + "=" + free.get(free.size() - 1).getLocalPort());
        }
        for (ServerSocket socket : free) {
            socket.close();
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("weed.log").toFile());
        builder.environment().put("GOMAXPROCS", "4");
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        return new SeaweedServer(
                process, URI.create("http://127.0.0.1:" + free.get(0).getLocalPort()));
    }

    private static Optional<Path> program() {
        return Stream.concat(
                        Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator)),
                        Stream.of("../.tools/weed/bin"))
                .map(folder -> Path.of(folder, "weed").toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
