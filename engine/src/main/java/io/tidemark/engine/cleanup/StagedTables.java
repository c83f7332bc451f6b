package io.tidemark.engine.cleanup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of Iceberg clients' staged creations that were never committed. They belong to no table, so every server
 * looks after them. Servers count a creation's age in the name of its entry, each by its monotonic clock.
 *
 * <pre>catalog/@staged/ID@SECONDS@NAME   a creation that has been staged for so long; the name may be empty</pre>
 */
public final class StagedTables {
    public static final Duration BETWEEN_ROUNDS = Duration.ofMinutes(5);

    private static final Logger LOG = LoggerFactory.getLogger(StagedTables.class);
    private static final String FOLDER = "catalog/@staged/";
    /** No table can have this name. */
    private static final String NEVER_CREATED = "(never created)";

    private static final Pattern CLIENT_FILE = Pattern.compile("incoming/([0-9a-f]{32})/.*", Pattern.DOTALL);
    /** Every Iceberg writer puts a UUID into its files' names. The store's root may have other programs' files too. */
    private static final Pattern AS_ICEBERG_NAMES = Pattern.compile(
            "incoming/[0-9a-f]{32}/(client/)?(data|metadata|copies)/.*[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}[^/]*"
                    + "\\.(parquet|avro|orc|puffin|json)(\\.crc)?",
            Pattern.DOTALL);

    private static final Duration LONGEST_STAGE = Duration.ofSeconds(Retention.DEFAULT.requestSeconds());
    /** Only creations that an earlier release staged, or that were given up, have no entry, and the search lists every table's client files. */
    private static final Duration BETWEEN_SEARCHES = Duration.ofDays(1);

    private record Entry(String id, long seconds, String name) {
        String location() {
            return FOLDER + id + "@" + seconds + "@" + name;
        }
    }

    private final ObjectStore store;
    private final Scheduler scheduler;
    private Set<Entry> seenBefore = Set.of();
    private long seenNanos;
    private OptionalLong searchedNanos = OptionalLong.empty();

    public StagedTables(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    public void add(String id, String name) {
        enter(new Entry(id, 0, name));
    }

    /** For one that has its name. Each new follower lists the others, so they are not left to the next round. */
    public void remove(String id, String name) {
        store.delete(List.of(new Entry(id, 0, name).location()));
    }

    /** The folders of the other creations of this table's name that have files and never became a table. */
    Stream<String> foldersBeside(TableState table) {
        Set<String> live = liveIds();
        return entries().stream()
                .filter(entry -> entry.name.equals(table.name()))
                .map(Entry::id)
                .distinct()
                .filter(id -> !id.equals(table.id()) && !live.contains(id) && hasFiles(id))
                .map(id -> new TablePaths(id).incoming());
    }

    /** The other tables that were made for this one's name, and have not been dropped. */
    public Stream<TableState> rivalsOf(TableState table) {
        return entries().stream()
                .filter(entry -> entry.name.equals(table.name()) && !entry.id.equals(table.id()))
                .map(Entry::id)
                .distinct()
                .flatMap(id -> undropped(id).stream());
    }

    /** For one thread at a time. Returns the creations that are too old, and were committed but have no name. */
    public List<TableState> round() {
        if (searchedNanos.isEmpty()
                || scheduler.since(searchedNanos.getAsLong()).compareTo(BETWEEN_SEARCHES) >= 0) {
            search();
        }
        List<Entry> entries = entries();
        Set<String> live = entries.isEmpty() ? Set.of() : liveIds();
        long passedSeconds = scheduler.since(seenNanos).toSeconds();
        Set<Entry> seen = new HashSet<>();
        List<TableState> unnamed = new ArrayList<>();
        entries.stream().collect(Collectors.groupingBy(Entry::id)).forEach((id, ofOne) -> {
            Entry oldest = Collections.max(ofOne, Comparator.comparingLong(Entry::seconds));
            Entry aged =
                    seenBefore.contains(oldest) ? new Entry(id, oldest.seconds + passedSeconds, oldest.name) : oldest;
            if (!live.contains(id)) {
                if (aged.seconds >= LONGEST_STAGE.toSeconds()) {
                    giveUp(id);
                    undropped(id).ifPresent(table -> {
                        // The entry stays, so that purges go on naming the files.
                        seen.add(oldest.seconds >= LONGEST_STAGE.toSeconds() ? oldest : enter(aged));
                        unnamed.add(table);
                    });
                } else {
                    seen.add(aged.equals(oldest) ? oldest : enter(aged));
                }
            }
            store.delete(ofOne.stream()
                    .filter(entry -> !seen.contains(entry))
                    .map(Entry::location)
                    .toList());
        });
        seenBefore = seen;
        seenNanos = scheduler.nanoTime();
        return unnamed;
    }

    private void search() {
        Set<String> known = new HashSet<>(liveIds());
        entries().forEach(entry -> known.add(entry.id));
        Map<String, Boolean> allOfIceberg = new TreeMap<>();
        for (ObjectInfo file : store.list("incoming/", Integer.MAX_VALUE)) {
            Matcher inFolder = CLIENT_FILE.matcher(file.location());
            if (inFolder.matches() && !known.contains(inFolder.group(1))) {
                allOfIceberg.merge(
                        inFolder.group(1),
                        AS_ICEBERG_NAMES.matcher(file.location()).matches(),
                        Boolean::logicalAnd);
            }
        }
        allOfIceberg.forEach((id, ofIceberg) -> {
            TableLog log = new TableLog(store, id);
            if (log.started() ? wasGivenUp(new Timeline(log, scheduler)) : ofIceberg) {
                add(id, "");
            }
        });
        searchedNanos = OptionalLong.of(scheduler.nanoTime());
    }

    /**
     * Takes the first slot of its log for a table that is born dropped. That slot decides against a commit that comes just
     * now, and a table that has it, or has left any other trace, keeps its files.
     */
    private void giveUp(String id) {
        TableLog log = new TableLog(store, id);
        if (!log.started()) {
            if (hasTraces(id)) {
                return;
            }
            if (!hasFiles(id)) {
                // A client that aborts deletes its files itself.
                eraseOldVersions(id);
                return;
            }
            log.create(
                    new TableHeader(id, NEVER_CREATED, new Schema(List.of(), List.of()), Retention.DEFAULT, true),
                    scheduler.nowMillis());
        }
        Timeline timeline = new Timeline(log, scheduler);
        if (wasGivenUp(timeline)) {
            LOG.info("Deleting {}, the files of a creation that was never committed", new TablePaths(id).incoming());
            new DroppedTableObjects(store, scheduler.heap(), timeline).delete();
            eraseOldVersions(id);
        }
    }

    /** At once, since no row of theirs was ever acknowledged, and no table's cleanup will come by. */
    private void eraseOldVersions(String id) {
        store.eraseOldVersions(new TablePaths(id).incoming(), Long.MAX_VALUE, _ -> false).stream()
                .findFirst()
                .ifPresent(old -> LOG.warn(
                        "Rows of a creation that was never committed stay in {}: {}", old.location(), old.why()));
    }

    private static boolean wasGivenUp(Timeline timeline) {
        try {
            return timeline.fresh().state().name().equals(NEVER_CREATED);
        } catch (DamagedObjectException unknown) {
            return false;
        }
    }

    private Optional<TableState> undropped(String id) {
        try {
            return Optional.of(new TableLog(store, id))
                    .filter(TableLog::started)
                    .map(log -> new Timeline(log, scheduler).fresh().state())
                    .filter(state -> !state.header().dropped());
        } catch (DamagedObjectException unknown) {
            return Optional.empty();
        }
    }

    /** Of a table whose log has been lost. */
    private boolean hasTraces(String id) {
        return Stream.of(new TablePaths(id).root(), TableLog.folderOf(id), Witness.folderOf(id))
                .anyMatch(folder -> !store.list(folder, 1).isEmpty());
    }

    private boolean hasFiles(String id) {
        return !store.list(new TablePaths(id).incoming(), 1).isEmpty();
    }

    private Set<String> liveIds() {
        return new LiveNames(store)
                .entries().stream().map(LiveNames.Entry::tableId).collect(Collectors.toSet());
    }

    private Entry enter(Entry entry) {
        store.putIfAbsent(entry.location(), new byte[0]);
        return entry;
    }

    private List<Entry> entries() {
        return store.list(FOLDER, Integer.MAX_VALUE).stream()
                .map(object -> object.location().substring(FOLDER.length()).split("@", 3))
                .map(words -> new Entry(words[0], Long.parseLong(words[1]), words[2]))
                .toList();
    }
}
