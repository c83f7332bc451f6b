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
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * One lookup's way round the runs that a data or upload store fails to give: it takes their files for debt. That needs no
 * record, and so no wait.
 */
final class Detour {
    private static final long MOST_ROWS_OF_A_RUN = Settings.DEFAULT.taskRows();

    private final StoreHealth stores;

    private final List<String> unread = new ArrayList<>();
    private Collection<StoredRun> searched = List.of();

    Detour(StoreHealth stores) {
        this.stores = stores;
    }

    boolean avoidsFromNowOn(TidemarkException failure) {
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
        if (unread.isEmpty()) {
            return index;
        }
        Coverage coverage = index.coverage();
        for (StoredRun stored : searched) {
            if (isSmall(stored) && isOutOfReach(stored)) {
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
