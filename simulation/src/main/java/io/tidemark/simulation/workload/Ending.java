package io.tidemark.simulation.workload;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.FurtherStores;
import io.tidemark.simulation.cluster.Losses;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Violation;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Index;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Heals every fault, and checks that the cluster then finishes its work by itself. */
final class Ending {
    static final Duration WORST_CLOCK_ERROR = Duration.ofHours(2);

    /** Enough to find each lost run, since one is reported at a time. */
    private static final int MOST_VERIFICATIONS = 50;

    private static final int MOST_SECONDS_TO_CLEAN = 900;

    /**
     * A retention passes at each of these seconds: one for what the run left, one for the files that its last compactions
     * replace, and one for those that are rewritten because the first has passed.
     */
    private static final List<Integer> STANDSTILLS = List.of(20, 80, 320);

    private final Cluster cluster;
    private final Oracle oracle;
    private final Client client;
    private final List<Oracle> tables;
    private Duration clockError = WORST_CLOCK_ERROR;

    Ending(Cluster cluster, Client client, List<Oracle> neighbours) {
        this.cluster = cluster;
        this.oracle = cluster.oracle();
        this.client = client;
        this.tables = Stream.concat(Stream.of(oracle), neighbours.stream()).toList();
    }

    void run() {
        cluster.world().note(() -> "all faults are healed");
        cluster.faults().heal();
        awaitIndexes();
        tables.forEach(Oracle::auditEverything);
        oracle.state().indexes().values().stream().filter(Index::ready).forEach(this::verifyAfterRepair);

        awaitNoGarbage();
        tables.forEach(Oracle::auditEverything);

        cluster.servers().forEach(Machine::crash);
        insist(() -> client.read(null, ReadOptions.LATEST, Duration.ZERO));
        // The request of a user who has died may have begun a build since.
        awaitIndexes();
        if (cluster.furtherStores().orElse(null) instanceof FurtherStores stores) {
            new Storekeeper(cluster, stores).loseOne(client);
        } else {
            new Losses(cluster, client).tryOne();
        }
    }

    private void awaitNoGarbage() {
        for (int seconds = 1; ; seconds++) {
            cluster.machines().forEach(Machine::restart);
            // Clocks race on, so that they also pass a time that a wrong clock left in the log.
            clockError = clockError.plus(WORST_CLOCK_ERROR);
            cluster.machines().forEach(machine -> machine.setClockError(clockError));
            List<String> left =
                    tables.stream().flatMap(table -> garbageOf(table).stream()).toList();
            if (left.isEmpty()) {
                return;
            }
            Violation.unless(seconds < MOST_SECONDS_TO_CLEAN, () -> "No progress: Garbage: " + left);
            client.process().sleep(Duration.ofSeconds(1));
            if (STANDSTILLS.contains(seconds)) {
                passOneRetention();
            }
        }
    }

    /** A retention passes only in real time, which takes no steps while every machine stands still. */
    private void passOneRetention() {
        Duration longest = Duration.ofSeconds(tables.stream()
                .map(table -> table.state().header().retention())
                .mapToLong(retention -> Math.max(retention.instantSeconds(), retention.requestSeconds()))
                .max()
                .orElseThrow());
        // Ages are rounded down, by up to a twentieth.
        Duration standstill = longest.plus(longest.dividedBy(20));
        cluster.machines().forEach(machine -> machine.process().pauseFor(standstill));
        client.process().sleep(standstill);
    }

    /** By now that includes every file that compaction has replaced. */
    private static List<String> garbageOf(Oracle oracle) {
        if (oracle.state().header().dropped()) {
            return oracle.garbage();
        }
        return Stream.concat(
                        oracle.garbage().stream(),
                        oracle.state().files().with(FileTrait.REMOVED).map(file -> "file " + file.id()))
                .toList();
    }

    private void awaitIndexes() {
        awaitNone(
                "Indexes that are building, in debt or under repair:",
                () -> tables.stream()
                        .flatMap(table -> table.state().indexes().values().stream())
                        .filter(index -> index.building()
                                || !index.coverage().debt().isEmpty()
                                || index.coverage().runs().values().stream()
                                        .anyMatch(run -> !run.damaged().isEmpty()))
                        .map(Index::name)
                        .toList());
    }

    /** The first read of a lost run fails, names it, and has it rebuilt. */
    private void verifyAfterRepair(Index index) {
        for (int tries = 1; ; tries++) {
            try {
                insist(() -> client.verify(index.name()));
                return;
            } catch (TidemarkException e) {
                if (!oracle.state().indexes().containsKey(index.id())) {
                    return;
                }
                if (tries == MOST_VERIFICATIONS || !(oracle.explains(e) || e.code() == ErrorCode.EXPIRED)) {
                    throw e;
                }
                if (e.getMessage().contains(Violation.PLANNED)) {
                    // A pause outlasts the healing, and may have left only an odd worker to do the tasks.
                    awaitNone(
                            "Paused nodes:",
                            () -> cluster.machines().stream()
                                    .filter(machine -> machine.process().paused())
                                    .map(Machine::name)
                                    .toList());
                }
                awaitIndexes();
            }
        }
    }

    private void insist(Runnable request) {
        awaitNone(
                "The cluster stays",
                () -> oracle.state().header().dropped() || Client.succeeds(request)
                        ? List.of()
                        : List.of("unavailable"));
    }

    private void awaitNone(String what, Supplier<Collection<?>> left) {
        client.awaitNone(what, () -> {
            // A shutdown may still have been under way.
            cluster.machines().forEach(Machine::restart);
            return left.get();
        });
    }
}
