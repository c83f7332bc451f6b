package io.tidemark.simulation.workload;

import io.tidemark.engine.job.NamedObjects;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Makes the outputs of compactions, merges and folds unreadable for a while, and checks that their inputs stay. The harm
 * begins as the record lands, so no round of cleanup can have found the output sound.
 */
final class RottenOutputs {
    private static final int IN_FIRST_PAGE = 12;
    private static final int IN_FOOTER_FROM_END = 20;

    private final Cluster cluster;
    private final Dice dice;
    private final SimulatedProcess culprit;
    private final List<DataFile> rotten = new ArrayList<>();
    private Set<String> recordsOfDeletes = Set.of();

    /** No more outputs rot once the culprit has ended. */
    RottenOutputs(Cluster cluster, SimulatedProcess culprit) {
        this.cluster = cluster;
        this.dice = cluster.world().dice();
        this.culprit = culprit;
    }

    void afterRecord(Change change, TableState state) {
        // A worker that has its rows from before may have compacted it again.
        rotten.removeIf(output -> !cluster.faults().harms(output.source().location())
                || !(state.file(output.id()) instanceof DataFile now && !now.removed()));
        for (DataFile output : rotten) {
            Violation.unless(
                    state.horizon() < output.addedAt() || state.header().dropped(),
                    () -> "The inputs of " + output.source().location() + " expired while it could not be read");
            cluster.world().reachIf(change instanceof Cleaned, RarePath.INPUTS_KEPT_FOR_A_ROTTEN_OUTPUT);
        }
        if (change instanceof DeletesMerged || change instanceof VectorsGrown) {
            rotRecordsOfDeletes(state);
        }
        recordsOfDeletes = NamedObjects.twinned(state).collect(Collectors.toCollection(TreeSet::new));
        if (change instanceof Compacted && culprit.alive() && dice.chance(0.3)) {
            state.files().addedAt(state.instant()).forEach(this::rot);
        }
    }

    private void rot(DataFile output) {
        String location = output.source().location();
        Duration duration = dice.millis(1000, 15_000);
        cluster.oracle().allowToMiss(location);
        if (dice.chance(0.3)) {
            cluster.faults().hide(location, duration);
        } else {
            long inFooter = output.source().size() - IN_FOOTER_FROM_END;
            cluster.faults().spoil(location, dice.nextBoolean() ? IN_FIRST_PAGE : inFooter, duration);
        }
        rotten.add(output);
        cluster.world().after(duration, () -> rotten.remove(output));
    }

    private void rotRecordsOfDeletes(TableState state) {
        List<String> named = NamedObjects.twinned(state).sorted().toList();
        List<String> inputs =
                recordsOfDeletes.stream().filter(old -> !named.contains(old)).toList();
        String output = named.stream()
                .filter(one -> !recordsOfDeletes.contains(one))
                .findFirst()
                .orElse(null);
        if (output == null || inputs.isEmpty() || !culprit.alive() || !dice.chance(0.3)) {
            return;
        }
        Duration duration = dice.millis(1000, 8000);
        cluster.oracle().allowToMiss(output);
        List.of(output, Twins.of(output)).forEach(copy -> cluster.faults().hide(copy, duration));
        cluster.world().after(duration.minusMillis(1), () -> {
            TableState now = cluster.oracle().state();
            Violation.unless(
                    !cluster.faults().harms(output)
                            || now.header().dropped()
                            || !isNeeded(output, now)
                            || inputs.stream().allMatch(cluster::stores),
                    () -> "An input of " + output + " was deleted while it could not be read");
        });
    }

    /** After an early expiry, the state names files of no retained instant until cleanup forgets them. */
    private static boolean isNeeded(String output, TableState state) {
        return state.files().vectorObjects().anyMatch(output::equals)
                ? state.retainedFiles(FileQuery.withVectorIn(Set.of(output)))
                        .findAny()
                        .isPresent()
                : NamedObjects.twinned(state).anyMatch(output::equals);
    }
}
