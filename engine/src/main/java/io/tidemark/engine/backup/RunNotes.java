package io.tidemark.engine.backup;

import io.tidemark.core.MissingObjectException;
import io.tidemark.store.BackupTrail;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What runs note in a backup about one table, so that a later run or a {@linkplain CutRuns restore} can go on from any request. It
 * knows the notes that were there before this run read the cluster, and its own, and removes no others.
 *
 * <pre>
 * witness/@backups/runs/TABLE/open/NAME@RUN          empty; the table is gaining or losing its name
 * witness/@backups/runs/TABLE/waiting/LOCATION@SLOT  an object that belongs there once a checkpoint has reached that slot
 * witness/@backups/runs/TABLE/checked/SHARES@SLOT    empty; so many shares of the copies beside that checkpoint have been checked
 * witness/@backups/runs/TABLE/coming/RUN@SLOT        empty; that run may be writing a checkpoint of that slot
 * witness/@backups/runs/TABLE/barred/@SLOT           empty; no further checkpoint below that slot may come
 * </pre>
 */
final class RunNotes {
    static final int ALL_SHARES = 256;

    private static final String FOLDER = BackupTrail.FOLDER + "runs/";
    private static final String OPEN = "open/";
    private static final String WAITING = "waiting/";
    private static final String CHECKED = "checked/";
    private static final String COMING = "coming/";
    private static final String BARRED = "barred/";

    private final ObjectStore store;
    private final String folder;
    private final NavigableSet<String> known;

    RunNotes(ObjectStore store, String tableId, Collection<String> known) {
        this.store = store;
        this.folder = FOLDER + tableId + "/";
        this.known = new ConcurrentSkipListSet<>(known);
    }

    /** The locations of all, by their table's id. */
    static Map<String, List<String>> listedIn(ObjectStore store) {
        return store.list(FOLDER, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .collect(Collectors.groupingBy(
                        note -> note.substring(FOLDER.length()).split("/", 2)[0], TreeMap::new, Collectors.toList()));
    }

    /** @param run unique, so that no other run takes this note for its own */
    void open(String name, String run) {
        add(folder + OPEN + name + "@" + run);
    }

    Optional<String> openName() {
        return of(OPEN).findFirst().map(note -> subjectOf(note, OPEN));
    }

    void close() {
        remove(of(OPEN));
    }

    /** Where to put an object that must not be seen before that checkpoint. */
    String waitingFor(long slot, String location) {
        String note = folder + WAITING + location + "@" + slot;
        known.add(note);
        return note;
    }

    /** Puts in their places the objects that have waited for a checkpoint of these slots. */
    void release(LongPredicate slots) {
        of(WAITING).filter(note -> slots.test(slotOf(note))).forEach(note -> {
            try {
                store.putIfAbsent(subjectOf(note, WAITING), store.get(note));
            } catch (MissingObjectException releasedOrNeverWritten) {
                // Another has been here, or its copy had failed.
            }
        });
    }

    void noteChecked(long slot, int shares) {
        add(checked(slot, shares));
    }

    int checkedShares(long slot) {
        // Another run may have published that checkpoint since this one began.
        return known.contains(checked(slot, ALL_SHARES))
                        || store.stat(checked(slot, ALL_SHARES)).isPresent()
                ? ALL_SHARES
                : of(CHECKED)
                        .filter(note -> slotOf(note) == slot)
                        .mapToInt(note -> Integer.parseInt(subjectOf(note, CHECKED)))
                        .max()
                        .orElse(0);
    }

    /**
     * Returns the slot of a bar to that checkpoint, if it has one. This and {@link #barBelow} both write and then list, so one sees
     * the other.
     */
    OptionalLong announce(long slot, String run) {
        String note = folder + COMING + run + "@" + slot;
        add(note);
        OptionalLong bar = slotsNowIn(BARRED).filter(barred -> barred > slot).max();
        bar.ifPresent(_ -> remove(Stream.of(note)));
        return bar;
    }

    /** Returns the highest slot below this one whose checkpoint may still come, or 0. */
    long barBelow(long slot) {
        add(folder + BARRED + "@" + slot);
        return slotsNowIn(COMING).filter(coming -> coming < slot).max().orElse(0);
    }

    private LongStream slotsNowIn(String kind) {
        return store.list(folder + kind, Integer.MAX_VALUE).stream().mapToLong(note -> slotOf(note.location()));
    }

    /** Removes those that a complete checkpoint of this slot has made needless. */
    void forgetThrough(long slot) {
        remove(Stream.of(WAITING, CHECKED, COMING, BARRED)
                .flatMap(this::of)
                .filter(note -> slotOf(note) <= slot && !note.equals(checked(slot, ALL_SHARES))));
    }

    private String checked(long slot, int shares) {
        return folder + CHECKED + shares + "@" + slot;
    }

    private void add(String note) {
        if (!known.contains(note)) {
            store.putIfAbsent(note, new byte[0]);
            known.add(note);
        }
    }

    private void remove(Stream<String> notes) {
        List<String> all = notes.toList();
        if (!all.isEmpty()) {
            store.delete(all);
            all.forEach(known::remove);
        }
    }

    private Stream<String> of(String kind) {
        return known.stream().filter(note -> note.startsWith(folder + kind));
    }

    private String subjectOf(String note, String kind) {
        return note.substring(folder.length() + kind.length(), note.lastIndexOf('@'));
    }

    private static long slotOf(String note) {
        return Long.parseLong(note.substring(note.lastIndexOf('@') + 1));
    }
}
