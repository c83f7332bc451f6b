package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Namespaces;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** The objects outside the tables' folders. A note is written before what it guards, so a table must not come without it. */
final class Notes {
    private static final String DROPS = "witness/@dropped/";
    private static final String PLACES = "places/";
    private static final String NAMESPACES = "catalog/@namespaces/";
    private static final String REQUESTS = "catalog/@requests/";
    private static final String BARE = "catalog/@bare/";
    private static final List<String> FOLDERS = List.of("catalog/", PLACES, DROPS);

    /** A cluster never deletes these, so it has lost any that it lacks. */
    private static final List<String> LASTING = List.of(PLACES, DROPS, BARE);

    /** These are about running nodes and their stores, or about rows that a backup does not hold. */
    private static final List<String> LEFT_OUT = Stream.of(
                    "panel", "reserve", "retired", "called", "staged", "kept", "kept-for", "tables")
            .map(folder -> "catalog/@" + folder + "/")
            .toList();

    /** A restored cluster puts its live tables on the agenda by itself. A dropped one's visits delete its notes. */
    private static final String AGENDA = "catalog/@agenda/";

    private final Copier copier;
    private final Set<String> held = ConcurrentHashMap.newKeySet();
    private final Set<String> droppedIds = ConcurrentHashMap.newKeySet();
    private final Map<String, DamagedObjectException> damaged = new ConcurrentSkipListMap<>();

    Notes(Copier copier) {
        this.copier = copier;
    }

    /** Returns those that the cluster has deleted, if {@link #requireSound} then passes. */
    List<String> copyAll() {
        Mirror all = Mirror.of(copier, FOLDERS, this::isNote);
        held.addAll(all.kept());
        copy(all.added());
        copy(rewrittenNamespaces());
        return all.gone().stream()
                .filter(note -> LASTING.stream().noneMatch(note::startsWith))
                .toList();
    }

    /** Those that may guard a state which was read after {@link #copyAll}. Listing all for each table would take too long. */
    void copyFor(String name, String tableId) {
        List<String> folders = List.of(
                BARE + name + "/",
                "catalog/@indexes/" + tableId + "/",
                "catalog/@level/",
                REQUESTS + name + "/",
                DROPS + name + "/",
                NAMESPACES,
                PLACES);
        copy(
                copier
                        .scheduler
                        .map(folders, folders.size(), folder -> copier.cluster.list(folder, Integer.MAX_VALUE))
                        .stream()
                        .flatMap(List::stream)
                        .filter(note -> !held.contains(note.location()))
                        .toList());
    }

    void noteDropOf(String tableId) {
        droppedIds.add(tableId);
    }

    /** A note that is damaged or lost has not been copied, so it must not replace an earlier one. */
    void requireSound() {
        new Namespaces(copier.cluster, copier.scheduler).all();
        damaged.values().stream().findFirst().ifPresent(damage -> {
            throw damage;
        });
    }

    /** Once an operator has given up a change, the next one takes its name. Only the newest record counts, which is listed first. */
    private List<ObjectInfo> rewrittenNamespaces() {
        return copier.cluster.list(NAMESPACES, 1).stream()
                .filter(newest -> held.contains(newest.location()))
                .filter(newest ->
                        !Arrays.equals(copier.cluster.get(newest.location()), copier.backup.get(newest.location())))
                .toList();
    }

    private void copy(List<ObjectInfo> notes) {
        Copier.Outcome outcome = copier.copy(notes, Notes::check);
        outcome.sound().forEach(note -> held.add(note.location()));
        damaged.putAll(outcome.damaged());
    }

    /** The others are empty or plain text, or are only hints. */
    private static void check(ObjectInfo note, ObjectStore bytes) {
        if (Stream.of(NAMESPACES, REQUESTS).anyMatch(note.location()::startsWith)) {
            Soundness.requireSealed(note, bytes);
        }
    }

    private boolean isNote(String location) {
        if (location.startsWith(AGENDA)) {
            return droppedIds.contains(location.substring(location.lastIndexOf('-') + 1));
        }
        return !location.startsWith("catalog/")
                || (location.startsWith("catalog/@") && LEFT_OUT.stream().noneMatch(location::startsWith));
    }
}
