package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Nodes in this process, on real sockets and one folder store. */
final class TestCluster implements AutoCloseable {
    private final Path dir;
    private final List<Node> nodes = new ArrayList<>();

    TestCluster(Path dir) {
        this.dir = dir;
    }

    Path store() {
        return dir.resolve("store");
    }

    /** The place from which files may be imported. */
    Path lake() {
        try {
            return Files.createDirectories(dir.resolve("lake"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Api start(String role, String... options) {
        return new Api(start(role, Map.of(), options).url());
    }

    Node startAt(String url, String role) {
        return start(role, Map.of(), "--listen", URI.create(url).getAuthority());
    }

    Node start(String role, Map<String, String> environment, String... options) {
        return start(role, environment, _ -> {}, options);
    }

    Node start(String role, Map<String, String> environment, Consumer<NodeOptions> adjust, String... options) {
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.addAll(List.of("--role", role, "--store", store().toString(), "--allow", lake().toString()));
        if (!arguments.contains("--listen")) {
            arguments.addAll(List.of("--listen", "127.0.0.1:0"));
        }
        arguments.addAll(List.of("--slots", "2", "--cache-mib", "64"));
        arguments.addAll(List.of("--dir", dir.resolve("node-" + nodes.size()).toString()));
        NodeOptions parsed = NodeOptions.parse(arguments).withEnvironment(environment);
        adjust.accept(parsed);
        nodes.add(Node.start(parsed));
        return nodes.getLast();
    }

    /** Everything in the store whose path below it matches. */
    List<Path> objects(String pattern) {
        return Api.eventually()
                .ignoreException(UncheckedIOException.class)
                .until(
                        () -> {
                            try (Stream<Path> files = Files.walk(store())) {
                                return files.filter(Files::isRegularFile)
                                        .filter(file -> store().relativize(file)
                                                .toString()
                                                .matches(pattern))
                                        .sorted()
                                        .toList();
                            }
                        },
                        _ -> true);
    }

    Path selfSignedKeyStore(String password) throws Exception {
        Path keys = dir.resolve("keys.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=test",
                        "-ext",
                        "SAN=ip:127.0.0.1",
                        "-keystore",
                        keys.toString(),
                        "-storepass",
                        password)
                .start();
        assertThat(keytool.waitFor()).isZero();
        return keys;
    }

    void stopAll() {
        nodes.reversed().forEach(Node::close);
        nodes.clear();
    }

    @Override
    public void close() {
        stopAll();
    }
}
