package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.common.ExitCode;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionTest {
    private static final String PASSWORD = "password";

    @TempDir
    Path folder;

    @Test
    void findsTheClusterAboveTheCurrentFolderAndTrustsOnlyTheGivenCertificate() throws Exception {
        keytool("-genkeypair", "-keyalg", "EC", "-dname", "CN=test", "-ext", "SAN=ip:127.0.0.1");
        keytool("-exportcert", "-rfc", "-file", "ca.pem");
        String keys = folder.resolve("keys.p12").toString();
        NodeOptions options = NodeOptions.parse(List.of(
                "--store",
                folder.resolve("store").toString(),
                "--role",
                "server",
                "--listen",
                "127.0.0.1:0",
                "--tls-keystore",
                keys,
                "--tls-truststore",
                keys));
        try (Node node = Node.start(
                options.withEnvironment(Map.of("TIDEMARK_TLS_PASSWORD", PASSWORD, "TIDEMARK_TOKEN", "sesame")))) {
            Files.writeString(
                    Files.createDirectory(folder.resolve(".tidemark")).resolve("cluster.json"),
                    "{\"nodes\": [{\"role\": \"server\", \"url\": \"" + node.url() + "\"}]}");
            Shell shell = new Shell(Files.createDirectory(folder.resolve("below")), Map.of());
            shell.save("token", "sesame\n");

            shell.ok("table create t n:long --token-file token --ca-cert ../ca.pem");
            shell.save("rotating", "\uFEFF# The second is new.\r\nsesame\r\nbarley\r\n");
            shell.ok("table list --token-file rotating --ca-cert ../ca.pem");
            assertThat(shell.ok("table list --token-file token --ca-cert ../ca.pem")
                            .lines())
                    .containsExactly("t");
            shell.fails(
                    ExitCode.UNAUTHORIZED,
                    "table list --token-file token",
                    "Cannot trust the certificate",
                    "--ca-cert");
            shell.fails(ExitCode.UNAUTHORIZED, "table list --ca-cert ../ca.pem", "--token-file");
            shell.fails(ExitCode.INVALID, "table list --ca-cert token", "PEM");
        }
    }

    private void keytool(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("-keystore", "keys.p12", "-storepass", PASSWORD));
        assertThat(new ProcessBuilder(command)
                        .directory(folder.toFile())
                        .start()
                        .waitFor())
                .isZero();
    }
}
