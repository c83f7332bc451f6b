package io.tidemark.simulation.workload;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.backup.BackupProgress;
import io.tidemark.engine.backup.BackupReport;
import io.tidemark.simulation.check.BackupCheck;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.store.BackupPlace;
import java.util.List;

/** Takes backups. A run goes on after its request has timed out, so several may be under way. */
public record Archivist(Cluster cluster, Client client, BackupCheck place) {
    private static final BackupPlace.Owner OWNER = new BackupPlace.Owner("00", "era");

    public BackupReport backUp() {
        long acknowledged = cluster.oracle().acknowledged();
        List<String> erased = place.erased();
        BackupReport report = client.ask(
                "backup",
                (server, host) -> server.backUp(
                        BackupPlace.take(cluster.remote(place.objects(), place, (SimulatedProcess) host), OWNER),
                        new BackupProgress()));
        place.finished(acknowledged, erased);
        return report;
    }

    void step() {
        try {
            backUp();
        } catch (TidemarkException e) {
            if (!cluster.oracle().explains(e)) {
                throw e;
            }
        }
    }
}
