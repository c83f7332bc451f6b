package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what it means that an object could not be read: cleanup took it after the reader's state, or it is damage. */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final TableSource source;

    Recovery(TableSource source) {
        this.source = source;
    }

    /** Returns a state to go on with. Throws {@code expired} if the instant is gone, or the damage if it is real. */
    TableState after(DamagedObjectException damage, TableState used, long instant) {
        source.explainLostFile(damage.location());
        TableState fresh = source.fresh();
        fresh.checkReadable(instant);
        String location = damage.location();
        if (fresh.instant() == used.instant()
                || holdsRowsIn(fresh, location)
                || !runsIn(fresh, location).isEmpty()) {
            reportRuns(fresh, location);
            throw damage;
        }
        return fresh;
    }

    void reportRuns(TableState state, String location) {
        for (RunId run : runsIn(state, location)) {
            try {
                source.reportDamagedRun(run.index(), run.run());
            } catch (TidemarkException e) {
                LOG.warn("Cannot report the damaged run in {}; the next read of it will try again", location, e);
            }
        }
    }

    private record RunId(long index, long run) {}

    private static boolean holdsRowsIn(TableState state, String location) {
        return state.retainedFiles()
                        .anyMatch(file -> file.source().location().equals(location)
                                || (file.vector() instanceof VectorRef vector
                                        && vector.slice().location().equals(location)))
                || state.tail().log().shards().stream()
                        .anyMatch(shard -> shard.slice().location().equals(location))
                || state.tail().commits().values().stream()
                        .flatMap(commit -> commit.parts().stream())
                        .anyMatch(keys -> keys.slice().location().equals(location));
    }

    private static List<RunId> runsIn(TableState state, String location) {
        return state.indexes().values().stream()
                .flatMap(index -> index.coverage().runs().values().stream()
                        .filter(stored -> stored.run().shards().stream()
                                .anyMatch(shard -> shard.slice().location().equals(location)))
                        .map(stored -> new RunId(index.id(), stored.id())))
                .toList();
    }
}
