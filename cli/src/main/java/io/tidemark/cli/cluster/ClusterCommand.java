package io.tidemark.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the commands for a cluster on this machine. */
@Command(
        name = "cluster",
        description = "Start and stop a cluster of processes on this machine.",
        subcommands = {UpCommand.class, StatusCommand.class, DownCommand.class})
public final class ClusterCommand {}
