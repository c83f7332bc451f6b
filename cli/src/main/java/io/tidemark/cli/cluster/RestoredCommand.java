package io.tidemark.cli.cluster;

import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.Era;
import io.tidemark.store.Eras;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import io.tidemark.timeline.log.LogCut;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.TableState;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

    @Option(
            names = "--take-stores",
            description =
                    "The original main store is lost: give its log, data and upload stores to this copy. Never for a trial.")
    private boolean takeStores;

    @Option(
            names = "--cut-log",
            paramLabel = "TABLE_ID",
            description = "Give up this table's commits from its first lost slot or fence on. Can be repeated.")
    private List<String> tablesToCut = List.of();

    /** Checks every log before it changes anything, and begins the era first, so that no instant that is given up is used again. */
    private Era beginAndCut(URI main, Eras eras, SystemScheduler scheduler) {
        try (ObjectStore all = Stores.openToRetire(main)) {
            List<LogCut> cuts = tablesToCut.stream()
                    .map(id -> LogCut.plan(all, id, scheduler))
                    .toList();
            Era era = eras.begin();
            for (LogCut cut : cuts) {
                cut.apply();
                TableState kept = cut.end().state();
                spec.commandLine()
                        .getOut()
                        .println("Table " + kept.name() + " keeps all up to instant " + kept.instant() + ".");
            }
            return era;
        }
    }

    @Override
    public void run() {
        URI main = StoreConfig.address(address);
        try (SystemScheduler scheduler = new SystemScheduler();
                ObjectStore store = Stores.openMainAlone(main)) {
            BackupPlace.refuseToRunOn(store);
            if (takeStores) {
                Stores.takeFurtherStores(main, scheduler)
                        .forEach(taken -> spec.commandLine().getOut().println("Took " + taken + "."));
            }
            Eras eras = new Eras(store, scheduler);
            Era era = tablesToCut.isEmpty() ? eras.begin() : beginAndCut(main, eras, scheduler);
            try (ObjectStore logs = Stores.openLogsOf(main, store)) {
                Witness.beginWhereMissing(store, logs, scheduler);
            } catch (TidemarkException e) {
                // The log store may get its new address only at the next start.
                spec.commandLine()
                        .getOut()
                        .println("If a table then lacks its witness, run this again. " + e.getMessage());
            }
            spec.commandLine()
                    .getOut()
                    .println("Tables go on from instant " + era.firstInstant() + ". Start the nodes.");
        }
    }
}
