package io.tidemark.simulation.workload;

import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.Violation;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes compactions' outputs unreadable for a while, and checks that their inputs stay. The harm begins as the record lands,
 * so no round of cleanup can have found the output sound.
 */
final class RottenOutputs {
    private static final int IN_FIRST_PAGE = 12;
    private static final int IN_FOOTER_FROM_END = 20;

    private final Cluster cluster;
    private final Dice dice;
    private final SimulatedProcess culprit;
    private final List<DataFile> rotten = new ArrayList<>();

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
}
