package io.tidemark.simulation.workload;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.repair.NewDeletes;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.change.FilesWithdrawn;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A hasty operator, who repairs a table for no reason, and gives up sound files at the first error. */
final class Repairer {
    private final Cluster cluster;
    private final Client client;
    private final Dice dice;
    private final Oracle oracle;
    /** Each object is troubled once, so that brief faults never add up to a lasting one. */
    private final Set<String> troubled = new HashSet<>();
    /** The vectors that had no sound copy at some time during the repairs that may still run. */
    private final Set<String> lost = new HashSet<>();

    /** Only plain repairs count, since one that would give up a sound file ends before it mends anything. */
    private boolean repairMayRun;

    private boolean awaitsRepair;
    private long lastEventBefore;

    Repairer(Cluster cluster, Client client) {
        this.cluster = cluster;
        this.client = client;
        this.dice = cluster.world().dice();
        this.oracle = client.oracle();
    }

    void step() {
        try {
            if (dice.nextBoolean()) {
                giveUpASoundFile();
            } else {
                repair();
            }
        } catch (TidemarkException e) {
            boolean overtaken =
                    e.code() == ErrorCode.REFUSED && oracle.state().header().dropped();
            boolean putOff = e.code() == ErrorCode.REFUSED
                    && cluster.furtherStores().isPresent()
                    && e.getMessage().contains("retire-store");
            if (!overtaken && !putOff && !oracle.explains(e)) {
                throw e;
            }
        }
    }

    void afterRecord(Change change, TableState state) {
        Violation.unless(
                !(change instanceof FilesWithdrawn), () -> "A sound object was given up at " + state.instant());
        // Only a repair writes vectors and advances no file.
        if (change instanceof VectorsGrown grown
                && grown.through() == 0
                && grown.files().isEmpty()) {
            Violation.unless(
                    mendsOnlyLosses(grown, oracle.stateAt(grown.pin())),
                    () -> "A sound vector was replaced at " + state.instant());
        }
        // A repair ends with its sequencer's term. A repeat must find the loss again.
        if (change instanceof Fenced) {
            repairMayRun = awaitsRepair;
            lost.clear();
        }
        if (repairMayRun) {
            noteLosses(state);
        }
    }

    /** A repair's record does nothing but move the horizon to an event, which was the last at some time during that repair. */
    boolean repairsALossIn(TableState state, Cleaned expiry) {
        return repairMayRun
                && expiry.equals(new Cleaned(expiry.horizon(), 0, List.of(), List.of()))
                && expiry.horizon() >= lastEventBefore
                && state.history().containsKey(expiry.horizon())
                && state.retainedFiles().anyMatch(this::hasLostVector);
    }

    /** A record with no vector follows the expiry of the instants that alone needed a lost one. */
    private boolean mendsOnlyLosses(VectorsGrown grown, TableState pinned) {
        return grown.vectors().isEmpty()
                ? pinned.retainedFiles().anyMatch(file -> file.removed() && hasLostVector(file))
                : grown.vectors().keySet().stream()
                        .allMatch(id -> pinned.file(id) instanceof DataFile file && hasLostVector(file));
    }

    private boolean hasLostVector(DataFile file) {
        return file.vector() instanceof VectorRef vector
                && lost.contains(vector.slice().location());
    }

    private void noteLosses(TableState state) {
        vectorsOf(state)
                .filter(vector -> Stream.of(vector, Twins.of(vector)).allMatch(cluster.faults()::harms))
                .filter(vector -> !isSound(NewDeletes.spareOf(vector)))
                .forEach(lost::add);
    }

    private boolean isSound(String location) {
        return cluster.stores(location) && !cluster.faults().harms(location);
    }

    private static Stream<String> vectorsOf(TableState state) {
        return state.retainedFiles()
                .map(DataFile::vector)
                .filter(Objects::nonNull)
                .map(vector -> vector.slice().location());
    }

    /** An imported one, since those in the store may be hidden, and could then rightly be given up. */
    private void giveUpASoundFile() {
        oneOf(oracle.state()
                        .retainedFiles()
                        .filter(file -> file.source().outsideStore())
                        .map(file -> file.source().location()))
                .ifPresent(this::giveUp);
    }

    private void giveUp(String file) {
        if (dice.nextBoolean()) {
            TidemarkException denial = StoreFault.ofRead(StoreFault.Kind.DENIED, file, "denied");
            trouble(file, new DamagedObjectException(file, "access to it is denied", denial), dice.millis(200, 15_000));
        }
        try {
            client.execute(new Repair(List.of(file), false, false));
        } catch (TidemarkException e) {
            boolean expired = e.code() == ErrorCode.NOT_FOUND
                    && oracle.state()
                            .retainedFiles()
                            .noneMatch(kept -> kept.source().location().equals(file));
            if (e.code() != ErrorCode.REFUSED && !expired) {
                throw e;
            }
            cluster.world().reachIf(!expired, RarePath.GIVE_UP_REFUSED);
        }
    }

    private void repair() {
        if (dice.nextBoolean()) {
            oneOf(vectorsOf(oracle.state()))
                    .ifPresent(vectors -> trouble(
                            vectors,
                            StoreFault.ofRead(StoreFault.Kind.FAILED, vectors, "the reply broke off"),
                            dice.millis(8000, 25_000)));
        }
        if (!repairMayRun) {
            lastEventBefore =
                    Objects.requireNonNullElse(oracle.state().history().floorKey(Long.MAX_VALUE), 0L);
        }
        repairMayRun = true;
        awaitsRepair = true;
        noteLosses(oracle.state());
        try {
            client.execute(new Repair(List.of(), false, dice.nextBoolean()));
            noteEnd();
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                noteEnd();
            }
            throw e;
        } finally {
            awaitsRepair = false;
        }
        cluster.world().reach(RarePath.REPAIR_DONE);
    }

    private void noteEnd() {
        repairMayRun = false;
        lost.clear();
    }

    private void trouble(String location, TidemarkException error, Duration duration) {
        if (troubled.add(location)) {
            cluster.world().note(() -> "reads of " + location + " fail for " + duration);
            oracle.allowToMiss(location);
            cluster.faults()
                    .refuse(
                            call -> call.verb() == Call.Verb.READ
                                    && call.subject().equals(location),
                            _ -> error,
                            duration);
        }
    }

    private Optional<String> oneOf(Stream<String> locations) {
        return Optional.of(locations.toList()).filter(all -> !all.isEmpty()).map(dice::oneOf);
    }
}
