package io.tidemark.simulation.workload;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.TablePaths;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.FurtherStores;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.ClusterStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.TableState;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Takes data and upload stores away, and in the end loses one for good. */
final class Storekeeper {
    private final Cluster cluster;
    private final FurtherStores stores;
    private final Dice dice;

    Storekeeper(Cluster cluster, FurtherStores stores) {
        this.cluster = cluster;
        this.stores = stores;
        this.dice = cluster.world().dice();
    }

    void step() {
        URI store = dice.oneOf(stores.addresses());
        FurtherStores.Absence kind = dice.among(FurtherStores.Absence.values());
        String victims = dice.chance(0.7) ? "" : cluster.sequencer().name();
        Duration duration = dice.millis(500, 25_000);
        cluster.world().note(() -> store + " " + kind + " for " + duration + " " + victims);
        cluster.world().after(duration, stores.takeAway(store, name -> name.startsWith(victims), kind));
    }

    /** A run's last act, with no other faults. */
    void loseOne(Client client) {
        if (cluster.oracle().state().header().dropped()) {
            return;
        }
        requireTwinsApart(cluster.client("last-writer"));
        URI store = dice.oneOf(stores.addresses());
        ClusterStore operators = (ClusterStore) client.store();
        stores.takeAway(store, client.process().name()::equals, FurtherStores.Absence.REFUSES);
        try {
            operators.retire(store);
            throw new Violation(store + " was retired, though the nodes could reach it");
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.REFUSED) {
                throw e;
            }
        }
        stores.takeAway(store, _ -> true, FurtherStores.Absence.REFUSES);
        Machine sleeper = dice.oneOf(cluster.servers());
        sleeper.process().pause();
        operators.retire(store);
        stores.bringAllBack();
        stores.forbid(store);
        cluster.servers().stream()
                .filter(server -> !server.equals(sleeper))
                .forEach(server -> lookIn(store, server, client));
        // Its own renewal would else come first.
        Hold renewal = cluster.faults()
                .holdNext(call ->
                        call.from().equals(sleeper.name()) && call.subject().contains("@retired"));
        sleeper.process().resume();
        cluster.world().after(Duration.ofSeconds(1), renewal::release);
        lookIn(store, sleeper, client);
        client.awaitNone("After a retirement the table stays", () -> unreadable(store, client));
    }

    private void lookIn(URI store, Machine server, Client client) {
        TablePaths paths = cluster.oracle().state().paths();
        Stream.generate(() -> List.of(paths.work(), paths.uploads()).get(dice.nextInt(2))
                        + client.process().uniqueName())
                .filter(location -> client.store().health().wasIn("s3://" + store.getHost(), location))
                .findFirst()
                .ifPresent(location -> Client.succeeds(() -> client.through(server)
                        .ask(
                                "look",
                                (running, _) -> running.reader(Cluster.TABLE)
                                        .context()
                                        .store()
                                        .stat(location))));
    }

    /** Only a data file that was in the store may stay lost, or what had both its copies there. */
    private List<String> unreadable(URI store, Client client) {
        try {
            client.read(null, ReadOptions.LATEST, Duration.ZERO);
            return List.of();
        } catch (DamagedObjectException damage) {
            String location = damage.location();
            boolean excused = cluster.oracle().state().following() == null
                    && stores.homeOf(location).equals(store)
                    && (location.endsWith(".parquet")
                            || stores.homeOf(Twins.of(location)).equals(store));
            return excused ? List.of() : List.of(damage.getMessage());
        } catch (TidemarkException e) {
            return List.of(e.getMessage());
        }
    }

    private void requireTwinsApart(Client writer) {
        TableState table = cluster.oracle().state();
        if (!table.schema().keyed()) {
            return;
        }
        ObjectStore store = writer.store();
        Supplier<Stream<String>> sidecars = () -> store.list(table.paths().uploads(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> location.endsWith(".part"));
        writer.process()
                .launch(() -> Client.succeeds(() -> {
                    List<String> earlier = sidecars.get().toList();
                    writer.upload(table.spec(), PartKind.ROWS, new RowMaker(dice).rows(table.schema()));
                    sidecars.get()
                            .filter(sidecar -> !earlier.contains(sidecar)
                                    && stores.addresses().contains(stores.homeOf(sidecar)))
                            .forEach(sidecar -> Violation.unless(
                                    cluster.stores(Twins.of(sidecar))
                                            && !stores.homeOf(sidecar).equals(stores.homeOf(Twins.of(sidecar))),
                                    () -> "The keys in " + sidecar + " are in one store only"));
                }));
    }
}
