package io.tidemark.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.node.http.Json;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "up",
        description = "Start nodes on free loopback ports, return when they answer, and leave them running.",
        sortOptions = false,
        footer = {
            "%nExamples:",
            "  tidemark cluster up --allow ~/data",
            "  tidemark cluster up --dir /tmp/try --servers 3 --workers 4 --store s3://lake/tidemark",
            "  tidemark cluster up --server-cpus 0-3 --worker-cpus 4-11 -- --set upkeep_millis=5000"
        })
final class UpCommand extends ClusterAction {

    @Option(names = "--servers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int servers = 1;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Default: ${DEFAULT-VALUE}. They share the cores. With 0, the servers do their work.")
    private int workers = 1;

    @Option(
            names = "--store",
            paramLabel = "URI",
            description = "A folder, or s3://bucket/prefix. Default: a folder in the cluster's own.")
    private Optional<String> store = Optional.empty();

    @Option(names = "--allow", paramLabel = "URI", description = "A place from which files may be imported.")
    private List<String> allowed = new ArrayList<>();

    @Option(
            names = "--catalog",
            paramLabel = "NAME=FILE",
            description =
                    "An Iceberg catalog whose tables may be followed. FILE has its properties, as Spark takes them.")
    private Map<String, Path> catalogs = new LinkedHashMap<>();

    @Option(names = "--server-cpus", paramLabel = "LIST", description = "Pin the servers to CPUs, such as 0-3,8.")
    private Optional<String> serverCpus = Optional.empty();

    @Option(names = "--worker-cpus", paramLabel = "LIST", description = "Pin the workers to CPUs.")
    private Optional<String> workerCpus = Optional.empty();

    @Option(names = "--server-heap-mib", paramLabel = "MIB", description = "Default: a share of the machine.")
    private Optional<Long> serverHeapMib = Optional.empty();

    @Option(names = "--worker-heap-mib", paramLabel = "MIB", description = "Default: a share of the machine.")
    private Optional<Long> workerHeapMib = Optional.empty();

    @Option(names = "--slots", paramLabel = "N", description = "Tasks that each worker runs at once.")
    private Optional<Integer> slots = Optional.empty();

    @Option(
            names = "--worker-nice",
            paramLabel = "N",
            description =
                    "The niceness of all that workers do, 0 to 19. Default: 0, and they lower all but urgent work.")
    private Optional<Integer> workerNice = Optional.empty();

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "A further JVM option for every node.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(names = "--trust-clocks", description = "Give every node that option of 'tidemark node'.")
    private boolean trustClocks;

    @Option(names = "--json", description = "Print the nodes as JSON.")
    private boolean json;

    @Parameters(paramLabel = "NODE_OPTION", description = "After '--': options of 'tidemark node', for every node.")
    private List<String> nodeArguments = new ArrayList<>();

    @Override
    void run(Path dir, PrintWriter out) {
        ClusterOptions.Builder options = ClusterOptions.builder(dir)
                .servers(servers)
                .workers(workers)
                .serversWork(workers == 0)
                .serverJvmOptions(jvmOptions)
                .workerJvmOptions(jvmOptions)
                .nodeArguments(
                        trustClocks
                                ? Stream.concat(nodeArguments.stream(), Stream.of("--trust-clocks"))
                                        .distinct()
                                        .toList()
                                : nodeArguments);
        store.ifPresent(options::store);
        allowed.forEach(options::allow);
        catalogs.forEach(options::catalog);
        serverCpus.ifPresent(options::serverCpus);
        workerCpus.ifPresent(options::workerCpus);
        serverHeapMib.ifPresent(options::serverHeapMib);
        workerHeapMib.ifPresent(options::workerHeapMib);
        slots.ifPresent(options::slots);
        workerNice.ifPresent(options::workerNice);
        print(LocalCluster.up(options.build()), dir, out);
    }

    private void print(LocalCluster cluster, Path dir, PrintWriter out) {
        if (json) {
            out.println(Json.MAPPER.<JsonNode>valueToTree(Map.of("nodes", cluster.nodes())));
            return;
        }
        cluster.nodes().forEach(node -> out.printf("%-10s  %s  pid %d%n", node.name(), node.url(), node.pid()));
        out.printf("%nStatus page: %s/%n", cluster.serverUrls().getFirst());
        out.printf("Stop with:   tidemark cluster down --dir %s%n", dir);
    }
}
