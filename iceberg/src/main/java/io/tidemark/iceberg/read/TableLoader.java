package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.MetadataJson;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DistinctKeys;
import io.tidemark.timeline.state.LostTime;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;

/** Makes the metadata of a table, with manifests for the snapshots that it lists. */
public final class TableLoader {
    private static final int PARALLEL_SNAPSHOTS = 4;
    private static final int PARALLEL_ADDED_LISTS = 32;
    private static final int LOAD_ATTEMPTS = 5;

    public record Loaded(TableHeader table, String location, JsonNode metadata) {}

    private final Storage context;
    private final SharedLoads shared;

    public TableLoader(Storage context) {
        this.context = context;
        this.shared = new SharedLoads(context.scheduler());
    }

    /**
     * Starts again if cleanup takes a listed snapshot meanwhile.
     *
     * @param memory is told what the metadata will take, before that is made
     */
    public Loaded load(Server server, String name, Audience audience, LongConsumer memory) {
        for (int attempt = 1; ; attempt++) {
            try {
                CatalogTable table = CatalogTable.open(server, name);
                MetadataJson.claim(
                        memory,
                        SourceHead.fieldsIn(table.state().schema().columns()).count());
                if (!audience.slowToLoad(table.state())) {
                    return load(table, audience, audience.withManifests(table.state()));
                }
                return shared.load(name + " " + audience, queued -> {
                    CatalogTable latest = CatalogTable.open(server, name);
                    return load(latest, audience, queued ? 1 : audience.withManifests(latest.state()));
                });
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.EXPIRED || attempt == LOAD_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** A load reads no delete file, since a table can have one for each data file. This reads those of each snapshot that has manifests. */
    public void mendDeleteFiles(Server server, String name) {
        CatalogTable table;
        try {
            table = CatalogTable.open(server, name);
        } catch (TidemarkException e) {
            // Iceberg cannot describe the table, so it has no readers.
            if (e.code() == ErrorCode.INVALID) {
                return;
            }
            throw e;
        }
        ManifestLists.listedWhole(context, table).forEach(snapshot -> {
            Set<String> mended = new HashSet<>();
            for (Dialect dialect : Dialect.values()) {
                for (Audience.Manifests manifests : Audience.Manifests.values()) {
                    for (Audience.History history : List.of(Audience.History.NOT_READ, Audience.History.LATEST)) {
                        var load = ManifestLists.Load.of(
                                context,
                                table.state(),
                                new Audience(manifests, history, dialect),
                                history == Audience.History.NOT_READ ? List.of() : List.of(snapshot));
                        new ManifestLists(context, table, snapshot, load).mendWhole(mended);
                    }
                }
            }
        });
    }

    /** Whether a Java client that asked for manifests must still let the server plan, since only a plan guards it. */
    public boolean needsPlans(Server server, String name) {
        return new Substitutes(context, CatalogTable.open(server, name).state()).leaveJavaMisled();
    }

    /**
     * The metadata with manifests, {@link HandedFiles#ETAGS} and the {@link ExportInventory}.
     *
     * @param copies whether the caller writes each file anew, and reads it as the inventory says
     */
    public JsonNode forExport(Server server, String name, boolean copies) {
        CatalogTable table = CatalogTable.open(server, name);
        ObjectNode etags = new HandedFiles(context).etags(table);
        ObjectNode metadata =
                load(server, name, Audience.EXPORT, _ -> {}).metadata().deepCopy();
        table.current().ifPresent(snapshot -> {
            SnapshotFiles files = new SnapshotFiles(context, table, snapshot, Dialect.PLAIN, Set.of());
            boolean misread = files.needsCopiesForExport(copies);
            metadata.set(ExportInventory.FIELD, files.inventory(misread));
            if (misread) {
                String list = new ManifestLists(
                                context,
                                table,
                                snapshot,
                                ManifestLists.Load.of(context, table.state(), Audience.EXPORT, List.of()))
                        .forCopies();
                metadata.path("snapshots")
                        .valueStream()
                        .filter(listed -> listed.path("snapshot-id").asLong()
                                == metadata.path("current-snapshot-id").asLong())
                        .forEach(current -> ((ObjectNode) current).put("manifest-list", list));
            }
        });
        return metadata.set(HandedFiles.ETAGS, etags);
    }

    private Loaded load(CatalogTable table, Audience audience, int withManifests) {
        List<Snapshot> snapshots = table.listedTo(audience);
        int firstWhole = Math.max(0, snapshots.size() - withManifests);
        List<Snapshot> whole = snapshots.subList(firstWhole, snapshots.size());
        List<Snapshot> addedOnly = snapshots.subList(0, firstWhole).stream()
                .filter(snapshot -> worthAnAddedList(table.state(), snapshot, audience))
                .toList();
        ManifestLists.Load common = ManifestLists.Load.of(
                context,
                table.state(),
                audience,
                Stream.concat(addedOnly.stream(), whole.stream()).toList());
        Function<Snapshot, ManifestLists> listsOf = snapshot -> new ManifestLists(context, table, snapshot, common);
        Map<Long, String> lists = writeLists(table.state(), listsOf, whole, addedOnly);

        MetadataFolder folder = SnapshotFiles.folderOf(
                context, table, table.current().map(Snapshot::timeMillis).orElse(0L));
        Lineage lineage = new Lineage(table.state(), folder, audience, listsOf);
        for (Snapshot snapshot : snapshots) {
            lineage.add(
                    snapshot,
                    lists.computeIfAbsent(
                            snapshot.instant(),
                            _ -> listsOf.apply(snapshot).placeholder(snapshot.equals(snapshots.getLast()))));
        }
        long updated = snapshots.isEmpty() ? 0 : lineage.snapshots().getLast().timeMillis();
        ObjectNode metadata = metadata(DistinctKeys.headerForEngines(table.state()), updated, lineage.snapshots());
        String lostList = audience.mayIgnoreTheLog()
                ? folder.path("that-time-was-lost-when-the-table-was-restored-from-a-backup.avro")
                : null;
        LostTime.in(table.state(), table.restarts())
                .forEach(lost -> MetadataJson.hide(metadata, lost.fromMillis(), lost.toMillis(), lostList));
        // Clients notice a change by this location, and only those that read manifests ever open it.
        byte[] json = Json.bytes(metadata);
        String location = withManifests == 0 ? folder.path(MetadataFolder.metadataName(json)) : folder.metadata(json);
        return new Loaded(
                table.state().header(), location, PythonMetadata.addedTo((ObjectNode) metadata, audience.dialect()));
    }

    /** A large import would hold up the loads of every client, for the few that read it incrementally. */
    private static boolean worthAnAddedList(TableState state, Snapshot snapshot, Audience audience) {
        return audience.readsAddedFiles(state)
                && !snapshot.compaction()
                && (audience.history() == Audience.History.LONG
                        || state.files().addedAt(snapshot.instant()).size() <= Audience.AFFORDABLE_FILES);
    }

    /** Returns the lists' paths by instant. */
    private Map<Long, String> writeLists(
            TableState state,
            Function<Snapshot, ManifestLists> listsOf,
            List<Snapshot> whole,
            List<Snapshot> addedOnly) {
        if (!whole.isEmpty()) {
            state.requireListable(state.files().stored().files());
        }
        List<DataFile> unsound = new HandedFiles(context)
                .unsoundAmong(
                        whole.isEmpty()
                                ? addedOnly.stream().flatMap(added -> state.files().addedAt(added.instant()).stream())
                                : state.files().all());
        Map<Long, String> lists = new HashMap<>();
        write(whole, PARALLEL_SNAPSHOTS, listsOf.andThen(writer -> writer.whole(unsound)), lists);
        write(addedOnly, PARALLEL_ADDED_LISTS, listsOf.andThen(writer -> writer.added(unsound)), lists);
        return lists;
    }

    private void write(
            List<Snapshot> snapshots, int parallel, Function<Snapshot, String> list, Map<Long, String> into) {
        context.scheduler()
                .map(snapshots, parallel, snapshot -> Map.entry(snapshot.instant(), list.apply(snapshot)))
                .forEach(written -> into.put(written.getKey(), written.getValue()));
    }

    /** Confirms a client's snapshot with no use of the store. The client can read nothing by it until it loads the table. */
    public Loaded receipt(TableHeader header, org.apache.iceberg.Snapshot snapshot) {
        String missing = IcebergPaths.of(
                context.store(),
                new TablePaths(header.id()).iceberg() + snapshot.snapshotId() + "-is-committed--load-the-table-again");
        Map<String, String> summary = new HashMap<>(snapshot.summary());
        summary.put("operation", DataOperations.APPEND);
        MetadataJson.Listed only = new MetadataJson.Listed(
                snapshot.snapshotId(),
                snapshot.parentId(),
                snapshot.sequenceNumber(),
                snapshot.timestampMillis(),
                summary,
                missing + ".avro");
        String location = missing + ".metadata.json";
        return new Loaded(header, location, metadata(header, snapshot.timestampMillis(), List.of(only)));
    }

    /** Also serves a table that does not exist yet. */
    public ObjectNode metadata(TableHeader header, long updatedMillis, List<MetadataJson.Listed> snapshots) {
        return MetadataJson.of(
                ServedProperties.uuidOf(header.id()),
                IcebergPaths.of(context.store(), new TablePaths(header.id()).ofClients()),
                new IcebergView(header.schema(), header.properties()),
                ServedProperties.of(header),
                updatedMillis,
                snapshots);
    }
}
