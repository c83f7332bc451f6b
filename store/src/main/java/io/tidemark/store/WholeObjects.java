package io.tidemark.store;

import io.tidemark.core.Scheduler;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * This node's own look at objects that are said to be written. Their writer may have another store, or have been told of
 * a success that was none. A blank store would show them too, so its claim is looked for first.
 */
public final class WholeObjects {
    private static final int PARALLEL_LOOKS = 32;

    private WholeObjects() {}

    /** Says what is wrong with the first object that is missing, or ends before one of its slices does. */
    public static Optional<String> firstFlaw(ObjectStore store, Scheduler scheduler, Stream<Slice> slices) {
        Map<String, Long> ends = slices.collect(
                Collectors.toMap(Slice::location, slice -> slice.offset() + slice.length(), Math::max, TreeMap::new));
        oneOfEachStore(store, ends.keySet().stream()).forEach(store.health()::requireClaimBeside);
        return scheduler
                .map(
                        List.copyOf(ends.entrySet()),
                        PARALLEL_LOOKS,
                        end -> shortfall(store, end.getKey(), end.getValue()))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    public static Collection<String> oneOfEachStore(ObjectStore store, Stream<String> locations) {
        Map<OptionalInt, String> byStore = new LinkedHashMap<>();
        locations
                .filter(location -> !Locations.isUri(location))
                .forEach(location -> byStore.put(store.health().furtherStoreOf(location), location));
        return byStore.values();
    }

    /** Says what is wrong with an object that is missing, or has fewer bytes than this. */
    public static Optional<String> flaw(ObjectStore store, String location, long bytes) {
        store.health().requireClaimBeside(location);
        return shortfall(store, location, bytes);
    }

    private static Optional<String> shortfall(ObjectStore store, String location, long bytes) {
        Optional<ObjectInfo> found = store.stat(location);
        return found.isEmpty()
                ? Optional.of(location + " is missing")
                : found.filter(object -> object.size() < bytes)
                        .map(object -> location + " has only " + object.size() + " of " + bytes + " bytes");
    }
}
