package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.UnrecordedObjects;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what it means that an object could not be read: cleanup took it after the reader's state, or it is damage. */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** The damage is in a shard of a large run, and has been recorded. */
    static final class Rebuilding extends DamagedObjectException {
        Rebuilding(DamagedObjectException damage, Index index) {
            super(
                    damage.location(),
                    damage.problem() + ". That key range of index '" + index.name()
                            + "' is being rebuilt. Repeat the request later.",
                    damage);
        }
    }

    private final TableSource source;

    public Recovery(TableSource source) {
        this.source = source;
    }

    /** Returns a state to go on with. Throws {@code expired} if the instant is gone, or the damage if it is real. */
    TableState after(DamagedObjectException damage, TableState used, long instant) {
        return after(damage, used, instant, false);
    }

    /** For a reader that wants only rows, and so can do without a run. A verification must tell of its loss. */
    TableState forRowsAfter(DamagedObjectException damage, TableState used, long instant) {
        return after(damage, used, instant, true);
    }

    private TableState after(DamagedObjectException damage, TableState used, long instant, boolean debtWillDo) {
        source.explainLostFile(damage.location());
        TableState fresh = source.freshThrough(instant);
        if (fresh.instant() < instant) {
            throw ErrorCode.EXPIRED.error("Instant " + instant + " has expired: the source of table '" + fresh.name()
                    + "' has taken its snapshot back");
        }
        fresh.checkReadable(instant);
        String location = damage.location();
        if (UnrecordedObjects.isOne(location)) {
            return fresh;
        }
        // Beneath an unrecorded snapshot the table moves on, and the instant stays.
        if ((fresh.instant() == used.instant()
                        && fresh.recordedThrough() == fresh.instant()
                        && used.recordedThrough() == used.instant())
                || holdsRowsIn(fresh, location)
                || !runsIn(fresh, location).isEmpty()) {
            reportRuns(fresh, location);
            if (debtWillDo && !runsIn(fresh, location).isEmpty() && !holdsRowsIn(fresh, location)) {
                // A small run has been discarded by now, and its files are debt, which the reader scans.
                TableState later = source.freshThrough(instant);
                if (runsIn(later, location).isEmpty()) {
                    later.checkReadable(instant);
                    return later;
                }
                fresh = later;
            }
            throw runsIn(fresh, location).stream()
                    .filter(Harmed::reported)
                    .findFirst()
                    .<DamagedObjectException>map(run -> new Rebuilding(damage, run.index()))
                    .orElse(damage);
        }
        return fresh;
    }

    void noteFailure(TidemarkException failure) {
        source.noteFailedRead(failure);
    }

    /** Asks for the index entries and the keys that the object held to be made again, and tells the next repair of a data file. */
    public void reportRuns(TableState state, String location) {
        try {
            for (Harmed run : runsIn(state, location)) {
                if (!run.reported()) {
                    source.reportDamagedRun(run.index().id(), location);
                }
            }
            if ((holdsKeysIn(state, location) || isDataFile(state, location) || wakesAFollower(state, location))
                    && !state.header().dropped()) {
                source.reportDamagedRun(TableSource.NO_INDEX, location);
            }
        } catch (TidemarkException e) {
            LOG.warn("Cannot report the damage of {}; the next read of it will try again", location, e);
        }
    }

    private record Harmed(Index index, boolean reported) {}

    private static boolean holdsRowsIn(TableState state, String location) {
        return isDataFile(state, location)
                || state.retainedFiles(FileTrait.WITH_VECTOR)
                        .anyMatch(file -> file.vector() instanceof VectorRef vector
                                && vector.slice().location().equals(location))
                || state.tail().log().shards().stream()
                        .anyMatch(shard -> shard.slice().location().equals(location))
                || holdsKeysIn(state, location);
    }

    /** A table that rests has no sequencer, which alone can read lost deletes from the source again. */
    private static boolean wakesAFollower(TableState state, String location) {
        return state.following() != null && holdsRowsIn(state, location);
    }

    private static boolean isDataFile(TableState state, String location) {
        return state.retainedLives(location).findAny().isPresent();
    }

    private static boolean holdsKeysIn(TableState state, String location) {
        return state.tail().commits().values().stream()
                .flatMap(commit -> commit.parts().stream())
                .anyMatch(keys -> keys.slice().location().equals(location));
    }

    private static List<Harmed> runsIn(TableState state, String location) {
        return state.indexes().values().stream()
                .flatMap(index -> index.coverage().runs().values().stream()
                        .filter(stored -> stored.run().shards().stream()
                                .anyMatch(shard -> shard.slice().location().equals(location)))
                        .map(stored -> new Harmed(index, stored.damaged().contains(location))))
                .toList();
    }
}
