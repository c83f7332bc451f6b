package io.tidemark.cli.cluster;

import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command on the cluster in one folder. */
abstract class ClusterAction implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--dir",
            defaultValue = "${env:TIDEMARK_DIR:-.tidemark}",
            description = "The cluster's folder. Default: $TIDEMARK_DIR, or else ./.tidemark.")
    private Path dir;

    abstract void run(Path dir, PrintWriter out);

    @Override
    public final void run() {
        run(dir, spec.commandLine().getOut());
    }
}
