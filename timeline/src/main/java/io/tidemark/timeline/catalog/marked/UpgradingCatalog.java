package io.tidemark.timeline.catalog.marked;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.catalog.Catalog;
import io.tidemark.timeline.catalog.CatalogLog;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.catalog.NameState;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.Names;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Uses the markers until the level allows the log. Then the log's first slot ends the markers' time, and its second adopts them. Whoever
 * has used the markers looks for that first slot afterwards, and does it again in the log if it is there.
 *
 * <p>A server of 0.5.0 that was cut off while the level rose knows nothing of this. So a claim still takes its entry first, which both
 * releases contend for, and an entry that the log lacks is added to it.
 */
public final class UpgradingCatalog implements Catalog {
    private static final int LEVEL_OF_THE_LOG = 6;
    private static final int PARALLEL_NAMES = 64;

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final IntSupplier agreedLevel;
    private final CatalogLog log;
    private final MarkedCatalog markers;
    private final SharedRuns<Boolean> adoptions;

    public UpgradingCatalog(ObjectStore store, Scheduler scheduler, IntSupplier agreedLevel) {
        this.store = store;
        this.scheduler = scheduler;
        this.agreedLevel = agreedLevel;
        this.log = new CatalogLog(store, scheduler);
        this.markers = new MarkedCatalog(store, scheduler);
        this.adoptions = new SharedRuns<>(scheduler, this::adopt);
    }

    @Override
    public NameState stateOf(String name) {
        return Names.valid(name) ? inEither(() -> markers.stateOf(name), () -> withEveryEntry(name)) : NameState.UNUSED;
    }

    @Override
    public NameState record(NameChange change) {
        return inEither(
                () -> markers.record(change),
                () -> change instanceof NameChange.Claimed claim && !markers.claim(claim)
                        ? withEveryEntry(claim.name())
                        : log.record(change));
    }

    @Override
    public List<Named> live() {
        return inEither(markers::live, log::live);
    }

    @Override
    public List<Named> kept() {
        return inEither(markers::kept, log::kept);
    }

    private NameState withEveryEntry(String name) {
        NameState state = log.stateOf(name);
        for (NameEntries.Entry entry : new NameEntries(store).since(name, state.generation())) {
            state = log.record(new NameChange.Claimed(name, entry.generation(), entry.tableId()));
        }
        return state;
    }

    private <T> T inEither(Supplier<T> inMarkers, Supplier<T> inLog) {
        if (log.knownSlots() == 0 && agreedLevel.getAsInt() < LEVEL_OF_THE_LOG) {
            try {
                T outcome = inMarkers.get();
                if (log.slots() == 0) {
                    return outcome;
                }
            } catch (DamagedObjectException damage) {
                if (log.slots() == 0) {
                    throw damage;
                }
            }
        }
        if (log.knownSlots() < 2) {
            scheduler.await(adoptions.next());
        }
        return inLog.get();
    }

    private boolean adopt() {
        log.appendAfter(0, List.of());
        if (log.slots() == 1) {
            MarkedCatalog listed = new MarkedCatalog(listedOnce(), scheduler);
            log.appendAfter(
                    1,
                    scheduler.map(
                            listed.names(),
                            PARALLEL_NAMES,
                            name -> new NameChange.Adopted(name, listed.stateOf(name, true))));
        }
        return true;
    }

    /** Each name would otherwise take ten listings. What reading mends stays in memory. */
    private ObjectStore listedOnce() {
        NavigableMap<String, ObjectInfo> shared = new ConcurrentSkipListMap<>();
        // In the order in which a name's markers are read.
        Stream.of(Witness.folderOf("@names"), "catalog/@tables/", "catalog/", Witness.folderOf("@dropped"))
                .flatMap(folder -> store.list(folder, Integer.MAX_VALUE).stream())
                .forEach(found -> shared.put(found.location(), found));
        return new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                return listAfter(folder, folder, limit);
            }

            @Override
            public List<ObjectInfo> listAfter(String folder, String after, int limit) {
                return isMarker(folder)
                        ? shared.subMap(after, false, folder + Character.MAX_VALUE, false).values().stream()
                                .limit(limit)
                                .toList()
                        : super.listAfter(folder, after, limit);
            }

            @Override
            public Optional<ObjectInfo> stat(String location) {
                return isMarker(location) ? Optional.ofNullable(shared.get(location)) : super.stat(location);
            }

            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                return isMarker(location)
                        ? shared.putIfAbsent(location, new ObjectInfo(location, bytes.length, "")) == null
                        : super.putIfAbsent(location, bytes);
            }

            @Override
            public void delete(List<String> locations) {
                locations.forEach(shared::remove);
            }
        };
    }

    private static boolean isMarker(String location) {
        return location.startsWith("catalog/") || location.startsWith("witness/@");
    }
}
