package io.tidemark.cli.cluster;

import io.tidemark.store.FolderMark;
import io.tidemark.store.StoreConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A command and no option of {@code node}, since an option would stay in a service's definition. */
@Command(
        name = "init",
        description = "Mark an empty folder for a new cluster. A store on S3 and 'cluster up' need no mark.",
        footer = {"%nExample:", "  tidemark init /data/tidemark", "  tidemark node --store /data/tidemark"})
public final class InitCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "FOLDER",
            description = "A store to be: each folder of the cluster needs its mark. Mount its disk first.")
    private String folder;

    @Override
    public void run() {
        FolderMark.init(StoreConfig.address(folder));
        spec.commandLine().getOut().println("Marked " + folder + " for a new cluster. Start its nodes.");
    }
}
