package io.tidemark.cli.cluster;

import io.tidemark.core.SystemScheduler;
import io.tidemark.store.Era;
import io.tidemark.store.Eras;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Begins an {@link Era}, where servers cannot see for themselves that they must. */
@Command(
        name = "restored",
        description = {
            "Say that a store has gone back, by a snapshot of its disk or because log slots were given up.",
            "Stop every node first. Afterwards no instant is used again, and nobody waits for the lost commits."
        },
        footer = {"%nExample:", "  tidemark restored /data/tidemark"})
public final class RestoredCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "STORE", description = "The main store's address.")
    private String address;

    @Override
    public void run() {
        try (SystemScheduler scheduler = new SystemScheduler();
                ObjectStore store =
                        Stores.open(StoreConfig.of(StoreConfig.address(address)).existing())) {
            Era era = new Eras(store, scheduler).begin();
            spec.commandLine()
                    .getOut()
                    .println("Tables go on from instant " + era.firstInstant() + ". Start the nodes.");
        }
    }
}
