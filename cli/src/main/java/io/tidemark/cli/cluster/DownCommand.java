package io.tidemark.cli.cluster;

import io.tidemark.node.local.LocalCluster;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;

@Command(
        name = "down",
        description = "Stop the cluster's processes. Its store stays, and 'cluster up' goes on from it.",
        footer = {"%nExample:", "  tidemark cluster down --dir /tmp/try"})
final class DownCommand extends ClusterAction {

    @Override
    void run(Path dir, PrintWriter out) {
        LocalCluster cluster = LocalCluster.open(dir);
        int running = cluster.running().size();
        cluster.down();
        out.println(running == 0 ? "No node was running." : "Stopped " + running + " node(s).");
    }
}
