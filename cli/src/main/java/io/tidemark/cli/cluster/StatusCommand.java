package io.tidemark.cli.cluster;

import io.tidemark.cli.common.TextTable;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.node.local.LocalNode;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "status",
        description = "Show the cluster's nodes and their addresses, and which are running.",
        footer = {"%nExample:", "  tidemark cluster status --dir /tmp/try"})
final class StatusCommand extends ClusterAction {

    @Override
    void run(Path dir, PrintWriter out) {
        LocalCluster cluster = LocalCluster.open(dir);
        TextTable table = new TextTable(out::println, List.of("NODE", "URL", "STATE", "LOG"));
        for (LocalNode node : cluster.nodes()) {
            table.add(List.of(
                    node.name(),
                    node.url(),
                    cluster.runs(node) ? "running" : "stopped",
                    cluster.log(node.name()).toString()));
        }
        table.flush();
    }
}
