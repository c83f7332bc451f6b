package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Maps table names to ids. {@code catalog/NAME/G} holds the id of the G-th table of that name; the next can be created
 * only once that one's own log says that it was dropped. {@code catalog/@older/NAME/ENDING} repeats an entry that is no longer
 * among the newest, under the ending of its id.
 */
public final class Catalog {
    /** The digits of an id before its ending. */
    public static final int RANDOM_DIGITS = 16;

    /** Each costs a read, and a table that is made every night has thousands. */
    private static final int GENERATIONS_SEARCHED = 16;

    private static final Pattern TABLE_ID = Pattern.compile("[\\w-]+");
    private static final String FOLDER = "catalog/";
    private static final String OLDER = FOLDER + "@older/";
    private static final StoredForm<Entry> ENTRY = new StoredForm<>(new Envelope("TMCT", 1), Entry.class);

    public record Entry(String name, int generation, String tableId) {}

    private final ObjectStore store;

    public Catalog(ObjectStore store) {
        this.store = store;
    }

    static boolean isAnId(String text) {
        return TABLE_ID.matcher(text).matches();
    }

    /** Every name that a table has or had. */
    public List<String> names() {
        return store.list(FOLDER, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .map(location -> location.substring(FOLDER.length(), location.lastIndexOf('/')))
                .distinct()
                .sorted()
                .toList();
    }

    public Optional<Entry> latest(String name) {
        return newest(name, 1).stream().findFirst().map(this::read);
    }

    /** The table of the name, dropped or not, whose id ends so. */
    public Optional<Entry> withIdEnding(String name, String ending, Scheduler scheduler) {
        // An entry that leaves the newest meanwhile may be missed, but then the caller's generation is taken too.
        CompletableFuture<Optional<Entry>> older =
                scheduler.fork(() -> store.stat(OLDER + name + "/" + ending).map(found -> read(found.location())));
        List<Entry> newest = scheduler.map(newest(name, GENERATIONS_SEARCHED), GENERATIONS_SEARCHED, this::read);
        return newest.stream()
                .filter(entry -> entry.tableId().endsWith(ending))
                .findFirst()
                .or(() -> newest.size() < GENERATIONS_SEARCHED ? Optional.empty() : scheduler.await(older));
    }

    /** Of all the tables of the name, but for entries that are damaged. */
    public List<Entry> readableEntries(String name) {
        List<Entry> entries = new ArrayList<>();
        for (ObjectInfo generation :
                Names.valid(name) ? store.list(FOLDER + name + "/", Integer.MAX_VALUE) : List.<ObjectInfo>of()) {
            try {
                entries.add(read(generation.location()));
            } catch (DamagedObjectException lost) {
                // A request for the name reports it.
            }
        }
        return entries;
    }

    /** The locations of the name's last few entries, newest first. */
    private List<String> newest(String name, int most) {
        if (!Names.valid(name)) {
            return List.of();
        }
        return store.list(FOLDER + name + "/", Integer.MAX_VALUE).reversed().stream()
                .limit(most)
                .map(ObjectInfo::location)
                .toList();
    }

    /** Returns whether the name and generation now belong to this entry's table. */
    public boolean claim(Entry entry) {
        if (entry.generation() >= GENERATIONS_SEARCHED) {
            fileUnderItsEnding(locationOf(entry.name(), entry.generation() - GENERATIONS_SEARCHED));
        }
        String location = locationOf(entry.name(), entry.generation());
        return store.putIfAbsent(location, ENTRY.encode(entry))
                || read(location).equals(entry);
    }

    public static String locationOf(String name, int generation) {
        return String.format(Locale.ROOT, "%s%s/%010d", FOLDER, name, generation);
    }

    private void fileUnderItsEnding(String location) {
        try {
            Entry old = read(location);
            store.putIfAbsent(OLDER + old.name() + "/" + old.tableId().substring(RANDOM_DIGITS), ENTRY.encode(old));
        } catch (DamagedObjectException lost) {
            // The entry of a table that is long gone must not block its name.
        }
    }

    private Entry read(String location) {
        Entry entry = ENTRY.decode(store.get(location), location);
        if (entry.tableId() == null || !TABLE_ID.matcher(entry.tableId()).matches()) {
            throw new DamagedObjectException(location, "it does not hold the id of a table");
        }
        return entry;
    }
}
