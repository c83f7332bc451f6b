package io.tidemark.cli.cluster;

import io.tidemark.node.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "down",
        description = "Stop the cluster's processes. Its store stays, and 'cluster up' goes on from it.",
        footer = {"%nExample:", "  tidemark cluster down --dir /tmp/try"})
final class DownCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", defaultValue = ClusterCommand.DEFAULT_DIR, description = ClusterCommand.DIR_HELP)
    private Path dir;

    @Override
    public void run() {
        LocalCluster cluster = LocalCluster.open(dir);
        int running = cluster.running().size();
        cluster.down();
        spec.commandLine().getOut().println(running == 0 ? "No node was running." : "Stopped " + running + " node(s).");
    }
}
