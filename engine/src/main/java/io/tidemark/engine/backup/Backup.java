package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One run of a backup. Whenever it is cut short, the place has each table as this run or an earlier one found it. */
public final class Backup {
    private static final int PARALLEL_NAMES = 8;
    private static final int MOST_FAILURES = 16;
    private static final List<String> FOLDERS_OF_NOTES = List.of("catalog/", "places/", "witness/@dropped/");

    /** These are about running nodes and their stores, or about rows that a backup does not hold. */
    private static final List<String> LEFT_OUT = Stream.of(
                    "panel", "reserve", "retired", "called", "staged", "kept", "kept-for", "tables")
            .map(folder -> "catalog/@" + folder + "/")
            .toList();

    /** A restored cluster puts its live tables on the agenda by itself. A dropped one's visits delete its notes. */
    private static final String AGENDA = "catalog/@agenda/";

    private final Copier copier;
    private final BackupPlace place;
    private final Function<String, LiveTable> tablesById;
    private final Catalog catalog;
    private final Catalog heldCatalog;
    private final LiveNames heldNames;
    private final Set<String> droppedIds = ConcurrentHashMap.newKeySet();
    private final Map<String, TidemarkException> failures = new ConcurrentSkipListMap<>();

    public Backup(
            Scheduler scheduler,
            ObjectStore cluster,
            Function<String, LiveTable> tablesById,
            BackupPlace place,
            BackupProgress progress) {
        this.copier = new Copier(scheduler, cluster, place.store(), progress);
        this.place = place;
        this.tablesById = tablesById;
        this.catalog = new Catalog(cluster);
        this.heldCatalog = new Catalog(place.store());
        this.heldNames = new LiveNames(place.store());
    }

    /** A table that is damaged does not keep the others from being copied, and is named in the error. */
    public BackupReport run() {
        List<String> namesHeld = tableNamesIn(heldCatalog);
        List<LiveNames.Entry> live = new LiveNames(copier.cluster).entries();
        List<String> names = Stream.of(
                        namesHeld.stream(), live.stream().map(LiveNames.Entry::name), tableNamesIn(catalog).stream())
                .flatMap(some -> some)
                .distinct()
                .sorted()
                .toList();
        Map<String, List<LiveNames.Entry>> liveByName =
                live.stream().collect(Collectors.groupingBy(LiveNames.Entry::name));
        copier.progress.tables.set(liveByName.size());

        // A note is written before what it guards, so a table must not come without it.
        notes().copyAdded();
        List<BackupReport.Table> tables = copier
                .scheduler
                .map(names, PARALLEL_NAMES, name -> tryToCopy(name, liveByName.getOrDefault(name, List.of())))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        Mirror notes = notes();
        notes.copyAdded();
        if (failures.values().stream().allMatch(failure -> failure.code() == ErrorCode.DAMAGED)) {
            place.complete();
            notes.removeGone();
        }
        if (!failures.isEmpty()) {
            throw failure();
        }
        BackupProgress done = copier.progress;
        return new BackupReport(
                place.store().uriOf(""),
                tables,
                done.copiedObjects.get(),
                done.copiedBytes.get(),
                done.removedObjects.get());
    }

    private static List<String> tableNamesIn(Catalog catalog) {
        return catalog.names().stream().filter(name -> !name.startsWith("@")).toList();
    }

    private Mirror notes() {
        return Mirror.of(copier, FOLDERS_OF_NOTES, this::isNote);
    }

    private boolean isNote(String location) {
        if (location.startsWith(AGENDA)) {
            return droppedIds.contains(location.substring(location.lastIndexOf('-') + 1));
        }
        return !location.startsWith("catalog/")
                || (location.startsWith("catalog/@") && LEFT_OUT.stream().noneMatch(location::startsWith));
    }

    private Optional<BackupReport.Table> tryToCopy(String name, List<LiveNames.Entry> live) {
        copier.progress.tablesBegun.addAndGet(live.isEmpty() ? 0 : 1);
        try {
            Optional<BackupReport.Table> table = copy(name, live);
            copier.progress.tablesDone.addAndGet(live.isEmpty() ? 0 : 1);
            return table;
        } catch (TidemarkException e) {
            copier.progress.requireWanted();
            if (e.code() == ErrorCode.INVALID) {
                throw e;
            }
            failures.put(name, e);
            if (e.code() != ErrorCode.DAMAGED && failures.size() >= MOST_FAILURES) {
                throw failure();
            }
            return Optional.empty();
        }
    }

    /** The newest table of the name comes first, so that the backup has the one before for as long as it can. */
    private Optional<BackupReport.Table> copy(String name, List<LiveNames.Entry> live) {
        List<Catalog.Entry> held = heldCatalog.readableEntries(name);
        Optional<Catalog.Entry> latest = catalog.latest(name);
        List<Catalog.Entry> entries = catalog.readableEntries(name).stream()
                .filter(entry ->
                        latest.isPresent() && entry.generation() <= latest.get().generation())
                .toList();
        Set<String> ids = entries.stream().map(Catalog.Entry::tableId).collect(Collectors.toSet());
        if (!entries.containsAll(held) || !live.stream().allMatch(entry -> ids.contains(entry.tableId()))) {
            throw new DamagedObjectException(
                    copier.cluster.uriOf("catalog/" + name + "/"), "it has lost an entry. Restore that");
        }
        List<TableCopy.Held> copies = new ArrayList<>();
        for (Catalog.Entry entry : entries.reversed()) {
            copies.add(new TableCopy(copier, place, entry.tableId(), tablesById.apply(entry.tableId())).run());
        }
        for (Catalog.Entry entry : entries) {
            if (!held.contains(entry) && !heldCatalog.claim(entry)) {
                throw place.ofAnotherHistory("it has another table '" + name + "'");
            }
        }
        copies.reversed().forEach(copy -> list(copy.state()));
        return copies.stream()
                .filter(copy -> !copy.state().header().dropped())
                .findFirst()
                .map(copy -> new BackupReport.Table(name, copy.state().instant(), copy.bytes(), copy.outside()));
    }

    private void list(TableState table) {
        if (table.header().dropped()) {
            droppedIds.add(table.id());
            heldNames.remove(table.name(), table.id());
        } else {
            heldNames.add(table.name(), table.id());
        }
    }

    /** Its code says whether a repeat may get further. */
    private TidemarkException failure() {
        Map.Entry<String, TidemarkException> first = failures.entrySet().stream()
                .filter(failure -> failure.getValue().code() != ErrorCode.DAMAGED)
                .findFirst()
                .orElseGet(() -> failures.entrySet().iterator().next());
        List<String> named = failures.keySet().stream().limit(MOST_FAILURES).toList();
        return first.getValue()
                .code()
                .error(
                        "Cannot back up these tables, so the backup has at most an earlier copy of them: "
                                + String.join(", ", named) + (failures.size() > named.size() ? " and more" : "")
                                + ". Table '" + first.getKey() + "': "
                                + first.getValue().getMessage(),
                        first.getValue());
    }
}
