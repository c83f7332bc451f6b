package io.tidemark.store.wrapper;

import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Every server asks for the next object of a log before it exists. Where a stalled put {@linkplain io.tidemark.store.Capabilities#locksNames locks
 * that name}, a listing still shows that it is absent.
 */
final class LockedNames {
    static final Duration OVERDUE = Duration.ofMillis(200);

    private static final Pattern AWAITED = Pattern.compile("(log|witness|catalog/@panel)/(.*/)?[0-9]+");

    /** More than the names that differ only in their last digit. */
    private static final int LISTED = 11;

    private final ObjectStore store;
    private final Map<String, CompletableFuture<?>> overdue = new ConcurrentHashMap<>();

    LockedNames(ObjectStore store) {
        this.store = store;
    }

    boolean mayInclude(String location) {
        return AWAITED.matcher(location).matches()
                && store.capabilitiesOf(location).locksNames();
    }

    void suspect(String location, CompletableFuture<?> overdueRead) {
        overdue.put(location, overdueRead);
        overdueRead.whenComplete((answer, failure) -> overdue.remove(location, overdueRead));
    }

    /** False, with no request, unless a read of that name is overdue. */
    boolean isSeenAbsent(String location) {
        if (!overdue.containsKey(location)) {
            return false;
        }
        String folder = location.substring(0, location.lastIndexOf('/') + 1);
        List<String> near = store.listAfter(folder, location.substring(0, location.length() - 1), LISTED).stream()
                .map(ObjectInfo::location)
                .toList();
        return !near.contains(location)
                && (near.size() < LISTED || near.get(LISTED - 1).compareTo(location) > 0);
    }
}
