package io.tidemark.timeline.catalog;

import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.catalog.marked.UpgradingCatalog;
import java.util.List;
import java.util.function.IntSupplier;

/** Which table has each name. Every answer sees all changes that were acknowledged before the call. */
public interface Catalog {
    record Named(String name, String tableId) {}

    /** @param agreedLevel the feature level that every node can read */
    static Catalog of(ObjectStore store, Scheduler scheduler, IntSupplier agreedLevel) {
        return new UpgradingCatalog(store, scheduler, agreedLevel);
    }

    /** For those who do not know the level, and leave it to the servers to raise. */
    static Catalog asStored(ObjectStore store, Scheduler scheduler) {
        return of(store, scheduler, () -> FeatureLevel.LEAST);
    }

    NameState stateOf(String name);

    /** Returns the name's state just after the change was decided. After {@code unavailable} it may still be recorded. */
    NameState record(NameChange change);

    /** In the order of their names. A table that has just been dropped may linger. */
    List<Named> live();

    /** The tables whose rows are to outlast their drop. */
    List<Named> kept();
}
