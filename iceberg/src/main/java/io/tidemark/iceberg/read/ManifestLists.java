package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes a snapshot's manifest list unless it exists, and gives its path.
 *
 * <p>In place of whatever a list leaves out, it has a manifest that does not exist. A writer can append to such a list,
 * and a reader fails on a name that says what to do. But readers pick the manifests that they open. An incremental scan
 * opens those of the snapshots in its range, a changelog only if they also count added files, and the metadata tables of
 * deletes only those of deletes.
 */
final class ManifestLists {
    private static final String NO_MANIFESTS = "no-manifests-here--set-the-catalog-option-warehouse-to-manifests.avro";
    private static final String NO_ADDED = "no-manifests-here--set-the-catalog-option-warehouse-to-streams.avro";
    static final String MISREAD = "some-files-would-be-misread--run-tidemark-compact--purge.avro";
    private static final String MISREAD_FOR_GOOD =
            "this-snapshot-has-files-that-would-be-misread--read-the-current-one-and-start-streams-after-that.avro";
    private static final String WHOLE = "files";
    private static final String UNREADABLE = "a-file-that-needs-a-copy-is-damaged--run-tidemark-repair.avro";
    private static final long NO_SNAPSHOT = 0;
    /** A client that may have no use for manifests does not wait for larger copies. */
    private static final long AFFORDABLE_COPY_BYTES = 256 << 20;

    private record OwnDeletes(TablePaths origin, long instant) implements CacheKey {}

    /**
     * What the lists of one load have in common.
     *
     * @param rewritten the files that readers would misread, and that only earlier snapshots still have
     */
    record Load(
            Audience audience,
            boolean deletes,
            Substitutes.ForManifests substitutes,
            List<DataFile> rewritten,
            ListCheck.Listing listing) {
        static Load of(Storage context, TableState state, Audience audience, List<Snapshot> withLists) {
            return new Load(
                    audience,
                    mayHaveDeletes(state),
                    new Substitutes(context, state).forManifestsOf(audience, withLists),
                    state.files()
                            .with(FileTrait.WITH_QUIRK)
                            .filter(file -> !file.visibleAt(state.instant()))
                            .toList(),
                    new ListCheck.Listing(context.store(), state.paths()));
        }
    }

    private final Storage context;
    private final CatalogTable table;
    private final Snapshot snapshot;
    private final MetadataFolder folder;
    private final Load load;
    private final boolean pastMending;

    ManifestLists(Storage context, CatalogTable table, Snapshot snapshot, Load load) {
        this.context = context;
        this.table = table;
        this.snapshot = snapshot;
        this.folder = SnapshotFiles.folderOf(context, table, snapshot.timeMillis());
        this.load = load;
        this.pastMending = load.rewritten.stream().anyMatch(file -> file.visibleAt(snapshot.instant()));
    }

    private static boolean mayHaveDeletes(TableState state) {
        boolean allInVectors =
                state.tail().commits().isEmpty() && state.tail().log().runs().isEmpty();
        return state.schema().keyed()
                || state.files()
                        .matching(allInVectors ? FileQuery.with(FileTrait.WITH_VECTOR) : FileQuery.ANY)
                        .anyMatch(file -> state.tail().mayHaveDeletes(file, state.instant()));
    }

    /** All the snapshot's files, unless one of them cannot be handed out. */
    String whole(List<DataFile> unsound) {
        try {
            List<DataFile> own = ownCopies();
            return load.audience.manifests() == Audience.Manifests.ALWAYS
                            || Substitutes.bytesOf(own) <= AFFORDABLE_COPY_BYTES
                    ? whole(unsound, own)
                    : placeholder(true);
        } catch (DamagedObjectException e) {
            return unreadable();
        }
    }

    /** The added files that only this snapshot's list has copies of. */
    private List<DataFile> ownCopies() {
        return Stream.concat(withOwnDeletes().stream(), misreadIncrementally().stream())
                .distinct()
                .toList();
    }

    private List<DataFile> misreadIncrementally() {
        return load.substitutes.copiedWhereAdded().stream()
                .filter(file -> file.addedAt() == snapshot.instant())
                .toList();
    }

    /**
     * No incremental scan applies deletes. So an upsert lists copies in place of the files in which it deleted or replaced
     * rows of its own.
     */
    private List<DataFile> withOwnDeletes() {
        if (!load.audience.readsIncrementally() || !Lineage.isUpsert(table.state(), snapshot)) {
            return List.of();
        }
        return context.cache()
                .get(
                        new OwnDeletes(table.state().paths(), snapshot.instant()),
                        () -> filesIn(folder, List.of()).addedWithDeadRows(),
                        files -> Long.BYTES * (long) files.size());
    }

    /** Whoever reads the snapshot hears of the damage, and a writer need not. */
    private String unreadable() {
        return list(nameOf("unreadable"), _ -> missing(UNREADABLE, snapshot.id()));
    }

    private String whole(List<DataFile> unsound, List<DataFile> own) {
        return unsound.stream()
                .filter(file -> file.visibleAt(snapshot.instant()))
                .findFirst()
                .map(file -> partial("unsound-" + file.id(), HandedFiles.manifestNameFor(file), unsound, own))
                .or(() -> whyMisleading()
                        .map(why -> partial("misleading-" + Integer.toHexString(why.hashCode()), why, unsound, own)))
                .orElseGet(() -> list(nameOf(WHOLE, own), own, this::allFiles));
    }

    /** Streams go on, since they apply no filter, and open only the manifests of added files. */
    private Optional<String> whyMisleading() {
        return load.substitutes.misleading().stream()
                .filter(group -> group.files().stream().anyMatch(file -> file.visibleAt(snapshot.instant())))
                .findFirst()
                .map(group -> group.files().stream()
                                .anyMatch(file -> file.visibleAt(table.state().instant()))
                        ? group.reason()
                        : MISREAD_FOR_GOOD);
    }

    /** Also the files that Iceberg readers would misread. Only an export that copies them may get this list. */
    String forCopies() {
        return list(
                nameOf("to-copy"),
                files -> files.manifestsOf(
                        table.state().filesAt(snapshot.instant()).toList(), true));
    }

    /** Makes again what is damaged or missing behind the list of all files, if a client has been given one. It skips the lists in the set, and adds its own. */
    void mendWhole(Set<String> mended) {
        List<DataFile> own = ownCopies();
        if (mended.add(nameOf(WHOLE, own)) && folder.hasList(nameOf(WHOLE, own))) {
            allFiles(filesIn(folder.mending(), own));
        }
    }

    private List<Manifest.Stored> allFiles(SnapshotFiles files) {
        List<DataFile> all = table.state().filesAt(snapshot.instant()).toList();
        return files.anyMisread(all) ? addedAnd(files, misread()) : files.manifestsOf(all, true);
    }

    /** Only the files that the snapshot added, which is all that an incremental reader opens. */
    String added(List<DataFile> unsound) {
        try {
            return partial("added", NO_MANIFESTS, unsound, misreadIncrementally());
        } catch (DamagedObjectException e) {
            return unreadable();
        }
    }

    /** No files. One list serves all snapshots, but for those from which an incremental reader would take rows. */
    String placeholder(boolean current) {
        if (!load.audience.readsIncrementally() || !Lineage.givesRows(table.state(), snapshot)) {
            return list(prefix() + "planned-on-the-server.avro", _ -> missing(NO_MANIFESTS, NO_SNAPSHOT));
        }
        // Only the current one must exist, for writers.
        return current ? list(nameOf("planned"), _ -> missing(NO_MANIFESTS, snapshot.id())) : folder.path(NO_ADDED);
    }

    /**
     * For the empty append that stands before a compaction: the compaction's files, and one of no rows. Spark's asynchronous
     * planner waits for ever at an append that has no file.
     */
    String restingPlace(long id, String compactionsList) {
        String name = "resting-" + id + "-" + compactionsList.substring(compactionsList.lastIndexOf('/') + 1);
        return list(name, _ -> {
            var empty = folder.emptyFile("no-rows-" + id, table.state().schema().columns());
            return Stream.concat(
                            folder.manifestsOf(compactionsList).stream(),
                            Manifest.of(
                                            List.of(new Manifest.Entry(empty, snapshot.instant() - 1)),
                                            table.iceberg(),
                                            id,
                                            true)
                                    .stream()
                                    .map(folder::manifest))
                    .toList();
        });
    }

    private String partial(String kind, String reason, List<DataFile> unsound, List<DataFile> own) {
        return unsound.stream()
                .filter(file -> file.addedAt() == snapshot.instant())
                .findFirst()
                .map(file -> list(
                        nameOf("added-unsound-" + file.id()),
                        _ -> missing(HandedFiles.manifestNameFor(file), snapshot.id())))
                .orElseGet(() -> list(nameOf(kind, own), own, files -> addedAnd(files, reason)));
    }

    private String list(String name, Function<SnapshotFiles, List<Manifest.Stored>> manifests) {
        return list(name, List.of(), manifests);
    }

    private String list(String name, List<DataFile> own, Function<SnapshotFiles, List<Manifest.Stored>> manifests) {
        String path = folder.manifestList(name, () -> manifests.apply(filesIn(folder, own)));
        boolean current = snapshot.instant() == table.snapshots().lastKey();
        return new ListCheck(context, table.state().paths(), folder, current, load.listing).passes(path)
                ? path
                : folder.mending().manifestList(name, () -> manifests.apply(filesIn(folder.mending(), own)));
    }

    private SnapshotFiles filesIn(MetadataFolder into, List<DataFile> own) {
        return new SnapshotFiles(context, table, snapshot, into, load.audience.dialect(), idsOfCopies(own));
    }

    private Set<Long> idsOfCopies(List<DataFile> own) {
        return Stream.concat(
                        load.substitutes.copied().stream().filter(file -> file.visibleAt(snapshot.instant())),
                        own.stream())
                .map(DataFile::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** A purge makes a new snapshot, and changes none that a stream has yet to pass. */
    private String misread() {
        return pastMending ? MISREAD_FOR_GOOD : MISREAD;
    }

    private List<Manifest.Stored> addedAnd(SnapshotFiles files, String reason) {
        List<DataFile> added = List.copyOf(table.state().files().addedAt(snapshot.instant()));
        if (files.anyMisread(added)) {
            return missing(misread(), snapshot.id());
        }
        // The changelog of an overwrite would take the added files for all that changed.
        long owner = Lineage.isAppend(table.state(), snapshot) ? NO_SNAPSHOT : snapshot.id();
        return Stream.concat(files.manifestsOf(added, false).stream(), missing(reason, owner).stream())
                .toList();
    }

    private List<Manifest.Stored> missing(String reason, long snapshotId) {
        String path = folder.path(reason);
        org.apache.iceberg.DataFile data = table.iceberg().dataFile(path, 1, 1, Map.of());
        List<Manifest.Entry> entries = new ArrayList<>(List.of(new Manifest.Entry(data, 1)));
        if (load.deletes) {
            entries.add(new Manifest.Entry(table.iceberg().deleteFile(data, path, 1, 1), 1));
        }
        return Manifest.of(entries, table.iceberg(), snapshotId, true).stream()
                .map(manifest -> manifest.storedAt(path, 1))
                .toList();
    }

    private String nameOf(String kind, List<DataFile> own) {
        return nameOf(filesIn(folder, own).guardsName(_ -> true) + kind);
    }

    private String nameOf(String kind) {
        return prefix() + (pastMending ? "past-" : "") + kind + endingOf(table.state(), snapshot);
    }

    private static String endingOf(TableState state, Snapshot snapshot) {
        // An id that is an instant comes again after a restore.
        long id = snapshot.id() == snapshot.instant()
                ? SnapshotIds.fingerprintAt(state, snapshot.instant())
                : snapshot.id();
        return "-" + id + ".avro";
    }

    /** The snapshots of which some client has been given a list of all files, the latest first. Few of a busy table's have. */
    static List<Snapshot> listedWhole(Storage context, CatalogTable table) {
        Set<String> endings = context.store().list(table.state().paths().iceberg(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> location.contains(WHOLE + "-"))
                .map(location -> location.substring(location.lastIndexOf('-')))
                .collect(Collectors.toSet());
        return table.snapshots().descendingMap().values().stream()
                .filter(snapshot -> endings.contains(endingOf(table.state(), snapshot)))
                .toList();
    }

    /** Lists that releases up to 0.3.0 wrote let some readers pass, so these have other names. */
    private String prefix() {
        return load.deletes ? "list-with-deletes-" : "list-";
    }
}
