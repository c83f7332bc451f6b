package io.tidemark.timeline.catalog.marked;

import io.tidemark.core.Envelope;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.log.Witness;
import java.util.List;
import java.util.stream.Stream;

/**
 * The names of the tables that exist, as {@code catalog/@tables/NAME@TABLE}, so that a listing opens no table and meets no
 * dropped one. The {@link NameEntries} and a table's log decide what a name means, but this shows if the catalog has lost an entry.
 * So does {@code witness/@names/NAME/TABLE}, even if the whole catalog is lost. {@code witness/@dropped/NAME/INSTANT} keeps
 * the last instant of a dropped table through such a loss.
 */
public final class LiveNames {
    private static final String FOLDER = "catalog/@tables/";
    private static final String WITNESSES = Witness.folderOf("@names");
    private static final String DROPS = Witness.folderOf("@dropped");
    private static final int MOST_LINGERING = 16;
    private static final String COMPLETE = "catalog/@complete/tables";
    private static final byte[] EMPTY = new Envelope("TMLN", 1).seal(new byte[0]);

    public record Entry(String name, String tableId) {
        public String location() {
            return LiveNames.location(name, tableId);
        }

        public String witness() {
            return WITNESSES + name + "/" + tableId;
        }
    }

    private final ObjectStore store;

    public LiveNames(ObjectStore store) {
        this.store = store;
    }

    public List<String> list() {
        return entries().stream().map(Entry::name).distinct().sorted().toList();
    }

    /** That of a dropped table may linger. */
    public List<Entry> entries() {
        return store.list(FOLDER, Integer.MAX_VALUE).stream()
                .map(object -> object.location().substring(FOLDER.length()).split("@", 2))
                .map(words -> new Entry(words[0], words[1]))
                .toList();
    }

    /** Both listed and witnessed ones. */
    List<Entry> of(String name) {
        return Stream.concat(
                        store.listAfter(FOLDER, FOLDER + name + "@", MOST_LINGERING).stream()
                                .filter(object -> object.location().startsWith(FOLDER + name + "@"))
                                .map(object -> new Entry(
                                        name, object.location().substring(FOLDER.length() + name.length() + 1))),
                        witnessed(name).stream())
                .distinct()
                .toList();
    }

    public boolean has(String name, String tableId) {
        return store.stat(location(name, tableId)).isPresent();
    }

    public void add(String name, String tableId) {
        store.putIfAbsent(location(name, tableId), EMPTY);
        witness(new Entry(name, tableId));
    }

    public void witness(Entry entry) {
        store.putIfAbsent(entry.witness(), EMPTY);
    }

    public List<Entry> witnessed() {
        return witnessedIn(WITNESSES);
    }

    public List<Entry> witnessed(String name) {
        return witnessedIn(WITNESSES + name + "/");
    }

    private List<Entry> witnessedIn(String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(object -> object.location().substring(WITNESSES.length()).split("/", 2))
                .filter(words -> words.length == 2)
                .map(words -> new Entry(words[0], words[1]))
                .toList();
    }

    public void remove(String name, String tableId) {
        store.delete(List.of(location(name, tableId), new Entry(name, tableId).witness()));
    }

    public void witnessDrop(String name, long instant) {
        store.putIfAbsent(DROPS + name + "/" + instant, EMPTY);
    }

    /** The first instant that follows every witnessed drop of the name, or zero if there is none. */
    public long instantAfterDrops(String name) {
        String folder = DROPS + name + "/";
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(object -> object.location().substring(folder.length()))
                .filter(instant -> instant.matches("[0-9]{1,18}"))
                .mapToLong(instant -> Long.parseLong(instant) + 1)
                .max()
                .orElse(0);
    }

    /** False for a store of release 0.1.0, until its tables have been entered here and in the {@link WakeSchedule}. */
    public boolean complete() {
        return store.stat(COMPLETE).isPresent();
    }

    public void markComplete() {
        store.putIfAbsent(COMPLETE, EMPTY);
    }

    private static String location(String name, String tableId) {
        return FOLDER + name + "@" + tableId;
    }
}
