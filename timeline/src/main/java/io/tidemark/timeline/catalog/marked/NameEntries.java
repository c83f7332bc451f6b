package io.tidemark.timeline.catalog.marked;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.catalog.NameState;
import io.tidemark.timeline.log.StoredForm;
import io.tidemark.timeline.state.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Maps table names to ids. {@code catalog/NAME/G} holds the id of the G-th table of that name; the next can be created
 * only once that one's own log says that it was dropped. {@code catalog/@older/NAME/ENDING} repeats an entry that is no longer
 * among the newest, under the ending of its id.
 */
public final class NameEntries {
    /** Each costs a read, and a table that is made every night has thousands. */
    private static final int GENERATIONS_SEARCHED = 16;

    private static final String FOLDER = "catalog/";
    private static final String OLDER = FOLDER + "@older/";
    private static final StoredForm<Entry> ENTRY = new StoredForm<>(new Envelope("TMCT", 1), Entry.class);

    public record Entry(String name, int generation, String tableId) {}

    private final ObjectStore store;

    public NameEntries(ObjectStore store) {
        this.store = store;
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
        return newest(name, 1).stream().findFirst();
    }

    /** Those from that generation on, oldest first. */
    List<Entry> since(String name, int generation) {
        return store.list(FOLDER + name + "/", Integer.MAX_VALUE).stream()
                .filter(found -> found.location().compareTo(locationOf(name, generation)) >= 0)
                .map(found -> read(found.location()))
                .toList();
    }

    /** Of the ids of the name's tables before the latest. */
    Stream<String> earlierEndings(Entry latest) {
        String older = OLDER + latest.name() + "/";
        return latest.generation() == 0
                ? Stream.empty()
                : Stream.concat(
                        store.list(older, Integer.MAX_VALUE).stream()
                                .map(found -> found.location().substring(older.length())),
                        IntStream.range(Math.max(0, latest.generation() - GENERATIONS_SEARCHED), latest.generation())
                                .boxed()
                                .flatMap(generation -> readable(locationOf(latest.name(), generation)).stream())
                                .map(entry -> entry.tableId().substring(NameState.RANDOM_DIGITS)));
    }

    private Optional<Entry> readable(String location) {
        try {
            return Optional.of(read(location));
        } catch (DamagedObjectException lost) {
            // The entry of a table that is long gone must not block its name.
            return Optional.empty();
        }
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

    /** The last few tables of the name, newest first. */
    private List<Entry> newest(String name, int most) {
        if (!Names.valid(name)) {
            return List.of();
        }
        return store.list(FOLDER + name + "/", Integer.MAX_VALUE).reversed().stream()
                .limit(most)
                .map(generation -> read(generation.location()))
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
            store.putIfAbsent(
                    OLDER + old.name() + "/" + old.tableId().substring(NameState.RANDOM_DIGITS), ENTRY.encode(old));
        } catch (DamagedObjectException lost) {
            // The entry of a table that is long gone must not block its name.
        }
    }

    private Entry read(String location) {
        return ENTRY.decode(store.get(location), location);
    }
}
