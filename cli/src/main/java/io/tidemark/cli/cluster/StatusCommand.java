package io.tidemark.cli.cluster;

import io.tidemark.cli.common.TextTable;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.node.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "status",
        description = "Show the cluster's nodes and their addresses, and which are running.",
        footer = {"%nExample:", "  tidemark cluster status --dir /tmp/try"})
final class StatusCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", defaultValue = ClusterCommand.DEFAULT_DIR, description = ClusterCommand.DIR_HELP)
    private Path dir;

    @Override
    public void run() {
        LocalCluster cluster = LocalCluster.open(dir);
        TextTable table = new TextTable(spec.commandLine().getOut()::println, List.of("NODE", "URL", "STATE", "LOG"));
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
