package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.kubernetes.client.openapi.JSON;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files in {@code deploy/}, as far as they can be checked with no cluster. */
class DeployFilesTest {
    private static final Path KUBERNETES = Path.of("../deploy/kubernetes");
    private static final Path PROMETHEUS = Path.of("../deploy/prometheus");
    private static final YAMLMapper YAML = new YAMLMapper();

    /** The classes of Kubernetes' own client are generated from its schema, and refuse unknown and missing fields. */
    @Test
    void theManifestsFitTheSchemaOfKubernetes() throws Exception {
        List<JsonNode> manifests = manifests();
        assertThat(manifests).map(each -> each.get("kind").asText()).contains("StatefulSet", "Deployment");
        for (JsonNode manifest : manifests) {
            assertThat(decode(manifest)).isNotNull();
        }
        JsonNode mistyped = manifests.getLast();
        ((ObjectNode) mistyped.at("/spec/template/spec/containers/0")).put("imagee", "x");
        assertThatThrownBy(() -> decode(mistyped)).hasMessageContaining("imagee");
    }

    @Test
    void theContainersGiveOptionsThatANodeTakes() throws IOException {
        List<JsonNode> commands = manifests().stream()
                .flatMap(each -> each.findValues("args").stream())
                .toList();
        assertThat(commands)
                .map(args -> NodeOptions.parse(args.valueStream()
                                .skip(1)
                                .map(arg -> arg.asText().replaceAll("\\$\\(\\w+\\)", "x"))
                                .toList())
                        .role)
                .containsExactly(Role.SERVER, Role.WORKER);
        // Workers read a followed table's manifests.
        assertThat(commands).allMatch(args -> args.toString().contains("--allow=$(ALLOW)"));
    }

    @Test
    void theAlertsNameMetricsThatExistAndSectionsOfTheRunbook(@TempDir Path dir) throws IOException {
        JsonNode alerts = YAML.readTree(PROMETHEUS.resolve("alerts.yaml").toFile());
        List<String> named = Pattern.compile("tidemark_\\w+")
                .matcher(String.join(" ", alerts.findValuesAsText("expr")))
                .results()
                .map(MatchResult::group)
                .toList();
        try (TestCluster cluster = new TestCluster(dir)) {
            Api server = cluster.start("both");
            Api table = server.createTable("t", "", "n int");
            table.write("n\n1\n");
            table.buildIndex("i", "n");
            String scraped = server.get("/metrics").text();
            assertThat(scraped.lines().map(line -> line.split("[{ ]", -1)[0])).containsAll(named);
            assertThat(scraped).containsPattern("route=\"[^\"]*/commits\"");
        }
        assertThat(Files.readAllLines(Path.of("../docs/runbook.md")))
                .containsAll(alerts.findValuesAsText("description").stream()
                        .map(title -> "## " + title)
                        .toList());
    }

    @Test
    void prometheusTakesTheAlerts() throws Exception {
        boolean installed = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, "promtool")));
        assumeTrue(installed || System.getenv("CI") != null, "Debian's prometheus has promtool");
        Process promtool = new ProcessBuilder("promtool", "test", "rules", "alerts-test.yaml")
                .directory(PROMETHEUS.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(promtool.waitFor()).as(output).isZero();
    }

    private static Object decode(JsonNode manifest) throws ClassNotFoundException {
        String version = manifest.get("apiVersion").asText().replaceFirst(".*v", "V");
        return JSON.deserialize(
                manifest.toString(),
                Class.forName("io.kubernetes.client.openapi.models." + version
                        + manifest.get("kind").asText()));
    }

    private static List<JsonNode> manifests() throws IOException {
        List<JsonNode> all = new ArrayList<>();
        for (JsonNode file :
                YAML.readTree(KUBERNETES.resolve("kustomization.yaml").toFile()).get("resources")) {
            all.addAll(YAML.readerFor(JsonNode.class)
                    .<JsonNode>readValues(KUBERNETES.resolve(file.asText()).toFile())
                    .readAll());
        }
        return all;
    }
}
