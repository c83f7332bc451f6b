package io.tidemark.iceberg.read;

import io.tidemark.engine.NodeContext;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    private static final String MISREAD = "some-files-would-be-misread--run-tidemark-compact--purge.avro";
    private static final long NO_SNAPSHOT = 0;

    private final CatalogTable table;
    private final Snapshot snapshot;
    private final SnapshotFiles files;
    private final MetadataFolder folder;
    private final boolean deletes;

    /** @param deletes as {@link #mayHaveDeletes} says */
    ManifestLists(NodeContext context, CatalogTable table, Snapshot snapshot, boolean deletes) {
        this.table = table;
        this.snapshot = snapshot;
        this.files = new SnapshotFiles(context, table, snapshot);
        this.folder = SnapshotFiles.folderOf(context, table, snapshot.timeMillis());
        this.deletes = deletes;
    }

    static boolean mayHaveDeletes(TableState state) {
        return state.schema().keyed()
                || state.files().byId().values().stream()
                        .anyMatch(file -> state.tail().mayHaveDeletes(file, state.instant()));
    }

    /** All the snapshot's files, unless one of them cannot be handed out. */
    String whole(List<DataFile> unsound) {
        return unsound.stream()
                .filter(file -> file.visibleAt(snapshot.instant()))
                .findFirst()
                .map(file -> partial("unsound-" + file.id(), HandedFiles.manifestNameFor(file), unsound))
                .orElseGet(() -> folder.manifestList(nameOf("files"), () -> {
                    List<DataFile> all =
                            table.state().filesAt(snapshot.instant()).toList();
                    return files.anyMisread(all) ? addedAnd(MISREAD) : files.manifestsOf(all, true);
                }));
    }

    /** Only the files that the snapshot added, which is all that an incremental reader opens. */
    String added(List<DataFile> unsound) {
        return partial("added", NO_MANIFESTS, unsound);
    }

    /** No files. One list serves all snapshots, but for those from which an incremental reader would take rows. */
    String placeholder(boolean readIncrementally, boolean current) {
        if (!readIncrementally || !Lineage.isAppend(table.state(), snapshot)) {
            return folder.manifestList(
                    prefix() + "planned-on-the-server.avro", () -> missing(NO_MANIFESTS, NO_SNAPSHOT));
        }
        // Only the current one must exist, for writers.
        return current
                ? folder.manifestList(nameOf("planned"), () -> missing(NO_MANIFESTS, snapshot.id()))
                : folder.path(NO_ADDED);
    }

    private String partial(String kind, String reason, List<DataFile> unsound) {
        return unsound.stream()
                .filter(file -> file.addedAt() == snapshot.instant())
                .findFirst()
                .map(file -> folder.manifestList(
                        nameOf("added-unsound-" + file.id()),
                        () -> missing(HandedFiles.manifestNameFor(file), snapshot.id())))
                .orElseGet(() -> folder.manifestList(nameOf(kind), () -> addedAnd(reason)));
    }

    private List<Manifest.Stored> addedAnd(String reason) {
        List<DataFile> added = List.copyOf(table.state().files().addedAt(snapshot.instant()));
        if (files.anyMisread(added)) {
            return missing(MISREAD, snapshot.id());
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
        if (deletes) {
            entries.add(new Manifest.Entry(table.iceberg().deleteFile(data, path, 1, 1), 1));
        }
        return Manifest.of(entries, table.iceberg(), snapshotId, true).stream()
                .map(manifest -> manifest.storedAt(path, 1))
                .toList();
    }

    private String nameOf(String kind) {
        return prefix() + kind + "-" + snapshot.id() + ".avro";
    }

    /** Lists that releases up to 0.3.0 wrote let some readers pass, so these have other names. */
    private String prefix() {
        return deletes ? "list-with-deletes-" : "list-";
    }
}
