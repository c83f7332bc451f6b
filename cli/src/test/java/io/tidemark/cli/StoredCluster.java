package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.minio.MinioServer;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * A cluster's stores and the lake that it reads, which can be saved as one file. Its node is a process, so that the
 * endpoint comes from the environment and no stored address has it.
 */
final class StoredCluster implements AutoCloseable {
    private static final Pattern READY = Pattern.compile("is ready as .* at (http://[0-9.:]+)");

    private final Path folder;
    private final MinioServer minio;
    private final Map<String, ObjectStore> buckets = new TreeMap<>();
    private Process process;

    StoredCluster(Path folder) throws IOException {
        this.folder = folder;
        Files.writeString(folder.resolve("lake.properties"), "type=hadoop\nwarehouse=s3://lake/warehouse\n");
        minio = MinioServer.start(folder.resolve("minio"));
        for (String name : List.of("main", "data", "lost", "lake")) {
            buckets.put(name, Stores.openPlain(minio.createBucket(name)));
        }
    }

    ObjectStore bucket(String name) {
        return buckets.get(name);
    }

    List<String> objects(String bucket) {
        return bucket(bucket).list("", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    TableState stateOf(String table) {
        String id = new Catalog(bucket("main")).latest(table).orElseThrow().tableId();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            return new Timeline(new TableLog(bucket("main"), id), scheduler)
                    .fresh()
                    .state();
        }
    }

    /** Returns its URL. */
    String startNode(String options) throws IOException {
        launch("node --store s3://main --allow s3://lake --catalog lake=lake.properties --listen 127.0.0.1:0 --slots 2 "
                + options);
        return Site.eventually()
                .failFast(() -> assertThat(process.isAlive()).as(log()).isTrue())
                .until(() -> READY.matcher(log()).results().findFirst(), Optional::isPresent)
                .orElseThrow()
                .group(1);
    }

    Shell shell(String url) {
        return new Shell(folder, Map.of("TIDEMARK_SERVER", url));
    }

    void stopNode() {
        process.destroy();
        process.onExit().join();
    }

    void killNode() {
        process.destroyForcibly().onExit().join();
    }

    void runWithNoNode(String command) throws IOException {
        launch(command);
        assertThat(process.onExit().join().exitValue()).as(log()).isZero();
    }

    String log() throws IOException {
        return Files.readString(folder.resolve("log"));
    }

    void save(Path file) throws IOException {
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file))) {
            for (String bucket : buckets.keySet()) {
                for (String location : objects(bucket)) {
                    // Filler, which servers write again.
                    if (!location.startsWith("catalog/@reserve/")) {
                        zip.putNextEntry(new ZipEntry(bucket + "/" + location));
                        zip.write(bucket(bucket).get(location));
                    }
                }
            }
        }
    }

    /** By their buckets and locations. */
    static Map<String, byte[]> objectsIn(Path file) throws IOException {
        Map<String, byte[]> objects = new TreeMap<>();
        try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(file))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                objects.put(entry.getName(), zip.readAllBytes());
            }
        }
        return objects;
    }

    void load(Path file) throws IOException {
        Map<String, byte[]> objects = objectsIn(file);
        objects.keySet().parallelStream().forEach(name -> {
            String[] bucketAndLocation = name.split("/", 2);
            bucket(bucketAndLocation[0]).put(bucketAndLocation[1], objects.get(name));
        });
    }

    private void launch(String arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments.split(" ", -1)));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.to(folder.resolve("log").toFile()));
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_") || name.startsWith("TIDEMARK_"));
        builder.environment().putAll(minio.environment());
        process = builder.start();
    }

    @Override
    public void close() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
        buckets.values().forEach(ObjectStore::close);
        minio.close();
    }
}
