package io.tidemark.simulation.model;

import io.tidemark.simulation.world.Dice;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;

/** Draws an instant to read. */
public final class RandomInstant {
    private RandomInstant() {}

    /** A followed table skips millions at a time, so there each snapshot is as likely as any other. */
    public static long between(Dice dice, TableState state, long first, long last) {
        if (state.following() == null) {
            return dice.nextLong(first, last + 1);
        }
        List<Long> starts = new ArrayList<>(List.of(first));
        starts.addAll(state.snapshots().subMap(first, false, last, true).keySet());
        starts.add(last + 1);
        int snapshot = dice.nextInt(starts.size() - 1);
        long instant = dice.nextLong(starts.get(snapshot), starts.get(snapshot + 1));
        // Only an even one can be kept for a snapshot that never came.
        return instant == starts.get(snapshot) ? instant : Math.min(instant | 1, last);
    }
}
