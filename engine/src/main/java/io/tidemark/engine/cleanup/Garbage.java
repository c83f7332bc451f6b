package io.tidemark.engine.cleanup;

import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.plan.PlanObjects;
import io.tidemark.format.part.TablePaths;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Which of a table's objects neither a state nor any later one can name. */
public final class Garbage {
    private final TableState state;
    private final TablePaths paths;

    public Garbage(TableState state) {
        this.state = state;
        this.paths = state.paths();
    }

    public boolean includes(String location) {
        return !among(List.of(location)).isEmpty();
    }

    List<String> among(List<String> locations) {
        List<String> closed = locations.stream().filter(this::cannotBeAdded).toList();
        Set<String> named = NamedObjects.among(state, closed);
        return closed.stream().filter(location -> !named.contains(location)).toList();
    }

    /** Age plays no part: an object goes only once a record has made its commit impossible. */
    boolean cannotBeAdded(String location) {
        if (location.startsWith(paths.incoming())) {
            return !state.ledger().canStillCommit(location);
        }
        if (location.startsWith(paths.iceberg())) {
            // Snapshots never go back in time, so no later one uses an earlier hour's folder.
            return !state.snapshots().isEmpty()
                    && location.compareTo(paths.iceberg(
                                    state.snapshots().firstEntry().getValue().timeMillis()))
                            < 0;
        }
        if (location.startsWith(paths.plans())) {
            return PlanObjects.outdated(state, location);
        }
        OptionalLong pin = paths.pinOf(location);
        if (pin.isPresent()) {
            return pin.getAsLong() <= state.instant() && !state.pinned(pin.getAsLong());
        }
        return paths.uploadOf(location)
                .filter(upload -> !state.ledger().canStillCommit(upload))
                .isPresent();
    }
}
