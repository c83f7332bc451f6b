package io.tidemark.cli.cluster;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.node.roster.StoreLevel;
import io.tidemark.store.ClusterStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** It goes to the store and not to a server, so it also works while no node runs. */
@Command(
        name = "retire-store",
        description = "Give up a data or upload store that is lost for good. It cannot be undone.",
        footer = {"%nExample:", "  tidemark retire-store s3://data-2/tidemark --store s3://main/tidemark"})
public final class RetireStoreCommand implements Runnable {

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "LOST", description = "The lost store's address.")
    private String lost;

    @Option(names = "--store", required = true, paramLabel = "URI", description = "The cluster's main store.")
    private String main;

    @Override
    public void run() {
        try (ClusterStore cluster = Stores.openToRetire(StoreConfig.address(main))) {
            // Nodes of 0.4.0 would go on using the store.
            if (new StoreLevel(cluster).read() < FeatureLevel.LEAST) {
                throw ErrorCode.REFUSED.error(
                        "Cannot retire a store of a cluster that has not been upgraded. Start a server of this release first.");
            }
            cluster.retire(StoreConfig.address(lost));
        }
        spec.commandLine()
                .getOut()
                .println("Retired " + lost + ". Indexes and followed tables are mended by themselves."
                        + " Run 'tidemark repair TABLE' to see which files of your own tables were in it.");
    }
}
