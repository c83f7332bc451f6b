package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.BackupTrail;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Restarts;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.LogMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One run of a backup. Whenever it is cut short, the place has each table as this run or an earlier one found it. */
public final class Backup {
    private static final int PARALLEL_NAMES = 8;
    private static final int MOST_FAILURES = 16;

    private final Copier copier;
    private final BackupPlace place;
    private final SharedRun run;
    private final Restarts restarts;
    private final Function<String, LiveTable> tablesById;
    private final Catalog catalog;
    private final Catalog heldCatalog;
    private final LiveNames heldNames;
    private final Map<String, List<String>> notesOfEarlierRuns;
    private final Map<String, TidemarkException> failures = new ConcurrentSkipListMap<>();

    public Backup(
            Scheduler scheduler,
            ObjectStore cluster,
            LogMemory server,
            Function<String, LiveTable> tablesById,
            BackupPlace place,
            BackupProgress progress) {
        this.copier = new Copier(scheduler, cluster, place.store(), progress);
        this.place = place;
        this.run = new SharedRun(
                scheduler.uniqueName(),
                copier,
                place,
                new BackupTrail(cluster, place.store(), server.firstInstant()),
                new Notes(copier));
        this.restarts = server.restarts();
        this.tablesById = tablesById;
        this.catalog = new Catalog(cluster);
        this.heldCatalog = new Catalog(place.store());
        this.heldNames = new LiveNames(place.store());
        this.notesOfEarlierRuns = RunNotes.listedIn(place.store());
    }

    /** A table that is damaged does not keep the others from being copied, and is named in the error. */
    public BackupReport run() {
        List<String> namesHeld = tableNamesIn(heldCatalog);
        new Ancestry(copier, place, run.trail(), restarts, tablesById).require(namesHeld);
        run.trail().begin(restarts);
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

        run.notes().copyAll();
        List<BackupReport.Table> tables = copier
                .scheduler
                .map(names, PARALLEL_NAMES, name -> tryToCopy(name, liveByName.getOrDefault(name, List.of())))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        List<String> goneNotes = run.notes().copyAll();
        run.trail().tidy();
        if (failures.values().stream().allMatch(failure -> failure.code() == ErrorCode.DAMAGED)) {
            place.complete();
            run.notes().requireSound();
            copier.remove(goneNotes);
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

    /** The newest table comes first. Its entry is the one step that gives it the name, and only then do the earlier ones go. */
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
        Map<Catalog.Entry, RunNotes> notes = new HashMap<>();
        entries.forEach(entry -> notes.put(
                entry,
                new RunNotes(
                        place.store(), entry.tableId(), notesOfEarlierRuns.getOrDefault(entry.tableId(), List.of()))));
        if (!entries.isEmpty() && !held.contains(entries.getLast())) {
            Stream.concat(held.reversed().stream().limit(1), Stream.of(entries.getLast()))
                    .forEach(entry -> Objects.requireNonNull(notes.get(entry)).open(name, run.id()));
        }
        List<TableCopy.Held> copies = entries.reversed().stream()
                .map(entry -> copy(entry, held.contains(entry), Objects.requireNonNull(notes.get(entry))))
                .toList();
        return copies.stream()
                .filter(copy -> !copy.state().header().dropped())
                .findFirst()
                .map(copy -> new BackupReport.Table(name, copy.state().instant(), copy.bytes(), copy.outside()));
    }

    private TableCopy.Held copy(Catalog.Entry entry, boolean isHeld, RunNotes notes) {
        String id = entry.tableId();
        TableCopy.Held copy = new TableCopy(run, id, tablesById.apply(id), notes).run();
        if (!isHeld && !heldCatalog.claim(entry)) {
            throw place.ofAnotherHistory("it has another table '" + entry.name() + "'");
        }
        if (copy.state().header().dropped()) {
            run.notes().noteDropOf(id);
            heldNames.remove(entry.name(), id);
        } else {
            heldNames.add(entry.name(), id);
        }
        notes.close();
        return copy;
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
