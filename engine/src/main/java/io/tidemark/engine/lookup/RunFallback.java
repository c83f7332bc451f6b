package io.tidemark.engine.lookup;

import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Settings;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.timeline.change.RunDiscarded;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One lookup's way round the runs that a data or upload store fails to give, or whose shard is being rebuilt: it takes
 * their files for debt. That needs no record, and so no wait.
 */
final class RunFallback {
    private static final long MOST_ROWS_OF_A_RUN = Settings.DEFAULT.taskRows();

    /** Scanning more would take each lookup in the shard's range minutes, and the cores from the rebuild. */
    private static final long MOST_ROWS_OF_A_DAMAGED_RUN = 250_000_000;

    private static final int MOST_FILES_OF_A_DAMAGED_RUN = 10_000;

    private final Set<Long> damagedRuns = new HashSet<>();
    private final StoreHealth stores;

    private final List<String> unread = new ArrayList<>();
    private Collection<StoredRun> searched = List.of();

    RunFallback(StoreHealth stores) {
        this.stores = stores;
    }

    boolean avoidsFromNowOn(TidemarkException failure) {
        if (failure instanceof Recovery.Rebuilding shard) {
            return searched.stream()
                    .filter(stored -> stored.run().rows() <= MOST_ROWS_OF_A_DAMAGED_RUN
                            && stored.run().fileIds().length <= MOST_FILES_OF_A_DAMAGED_RUN
                            && objectsOf(stored).anyMatch(shard.location()::equals))
                    .anyMatch(stored -> damagedRuns.add(stored.id()));
        }
        return !StoreFault.is(StoreFault.Kind.THROTTLED, failure)
                && StoreFault.unreadIn(failure).orElse(null) instanceof String location
                && stores.furtherStoreOf(location).isPresent()
                && !unread.contains(location)
                && searched.stream()
                        .anyMatch(stored -> isSmall(stored) && objectsOf(stored).anyMatch(location::equals))
                && unread.add(location);
    }

    /** The index to search. */
    Index around(TableState state, Index index) {
        searched = index.coverage().runs().values();
        if (unread.isEmpty() && damagedRuns.isEmpty()) {
            return index;
        }
        Coverage coverage = index.coverage();
        for (StoredRun stored : searched) {
            if (damagedRuns.contains(stored.id()) || (!unread.isEmpty() && isSmall(stored) && isOutOfReach(stored))) {
                coverage = RunDiscarded.without(coverage, stored.id(), state);
            }
        }
        return index.with(coverage);
    }

    /** A run that has shards in other stores too may yet answer. */
    private boolean isOutOfReach(StoredRun stored) {
        List<OptionalInt> failing = unread.stream().map(stores::furtherStoreOf).toList();
        return objectsOf(stored).anyMatch(unread::contains)
                || objectsOf(stored).map(stores::furtherStoreOf).allMatch(failing::contains);
    }

    private static boolean isSmall(StoredRun stored) {
        return stored.run().rows() <= MOST_ROWS_OF_A_RUN;
    }

    private static Stream<String> objectsOf(StoredRun stored) {
        return stored.run().shards().stream().map(shard -> shard.slice().location());
    }
}
