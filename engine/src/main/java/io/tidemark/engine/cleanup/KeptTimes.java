package io.tidemark.engine.cleanup;

import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long a dropped table has been kept at least. Each process adds what its monotonic clock has measured between its
 * visits, so no wall clock has a say, and notes the sum as {@code catalog/@kept-for/ID/SECONDS}.
 */
public final class KeptTimes {
    private static final String FOLDER = "catalog/@kept-for/";

    private record Visit(Duration kept, long nanos) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final Map<String, Visit> lastVisits = new ConcurrentHashMap<>();

    public KeptTimes(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    public Duration visit(String tableId) {
        List<String> notes = notesOf(tableId);
        Duration noted = Duration.ofSeconds(notes.stream()
                .mapToLong(note -> Long.parseLong(note.substring(note.lastIndexOf('/') + 1)))
                .max()
                .orElse(0));
        Duration own = lastVisits.get(tableId) instanceof Visit last
                ? last.kept.plus(scheduler.since(last.nanos))
                : Duration.ZERO;
        Duration kept = own.compareTo(noted) > 0 ? own : noted;
        lastVisits.put(tableId, new Visit(kept, scheduler.nanoTime()));
        if (kept.toSeconds() > noted.toSeconds()) {
            store.putIfAbsent(FOLDER + tableId + "/" + kept.toSeconds(), new byte[0]);
            store.delete(notes);
        }
        return kept;
    }

    /** Returns whether any time had been counted. */
    public boolean forget(String tableId) {
        lastVisits.remove(tableId);
        List<String> notes = notesOf(tableId);
        store.delete(notes);
        return !notes.isEmpty();
    }

    private List<String> notesOf(String tableId) {
        return store.list(FOLDER + tableId + "/", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }
}
