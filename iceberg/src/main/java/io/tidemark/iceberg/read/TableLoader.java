package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.MetadataJson;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataOperations;

/** Makes the metadata of a table, with manifests for the snapshots that it lists. */
public final class TableLoader {
    private static final int LISTED_SNAPSHOTS = 100;

    // The work of one snapshot's manifests is counted in files. Checking this many keys costs about as much as one.
    private static final int KEYS_PER_FILE = 4_096;
    private static final int FILES_PER_LOAD = 4_096;

    // Up to here even a busy table can afford manifests for every commit, so tools that peek at them just work.
    private static final int SMALL_TABLE_FILES = 256;
    private static final int SMALL_TABLE_KEYS = 65_536;

    private static final int PARALLEL_SNAPSHOTS = 4;
    private static final int LOAD_ATTEMPTS = 5;

    /** Who reads the metadata. */
    public enum Audience {
        /** Lets the server plan its scans, so a large table needs no manifests. */
        PLANNED,
        /** May read manifests. */
        ANY
    }

    public record Loaded(String location, JsonNode metadata) {}

    private final NodeContext context;
    private final SharedLoads shared;

    public TableLoader(NodeContext context) {
        this.context = context;
        this.shared = new SharedLoads(context.scheduler());
    }

    /** Starts again if cleanup takes a listed snapshot meanwhile. */
    public Loaded load(Server server, String name, Audience audience) {
        for (int attempt = 1; ; attempt++) {
            try {
                CatalogTable table = CatalogTable.open(server, name);
                if (audience == Audience.PLANNED || keysOf(table.state()) <= SMALL_TABLE_KEYS) {
                    return load(table, audience, snapshotsWithManifests(table.state(), audience));
                }
                return shared.load(name, queued -> {
                    CatalogTable latest = CatalogTable.open(server, name);
                    return load(latest, audience, queued ? 1 : snapshotsWithManifests(latest.state(), audience));
                });
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.EXPIRED || attempt == LOAD_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** The metadata with manifests, and {@link HandedFiles#ETAGS}. */
    public JsonNode forExport(Server server, String name) {
        ObjectNode etags = new HandedFiles(context).etags(CatalogTable.open(server, name));
        ObjectNode metadata = load(server, name, Audience.ANY).metadata().deepCopy();
        return metadata.set(HandedFiles.ETAGS, etags);
    }

    private Loaded load(CatalogTable table, Audience audience, int withManifests) {
        List<Snapshot> newestFirst = table.snapshots().descendingMap().values().stream()
                .limit(audience == Audience.PLANNED ? LISTED_SNAPSHOTS : withManifests)
                .toList();
        long oldestWithManifests = newestFirst.stream()
                .limit(withManifests)
                .mapToLong(Snapshot::instant)
                .min()
                .orElse(Long.MAX_VALUE);
        List<DataFile> unsound = withManifests == 0 ? List.of() : new HandedFiles(context).unsoundIn(table.state());
        List<MetadataJson.Listed> listed = context.scheduler()
                .map(newestFirst.reversed(), withManifests > 1 ? PARALLEL_SNAPSHOTS : 1, snapshot -> {
                    SnapshotFiles files = new SnapshotFiles(context, table, snapshot);
                    return listed(
                            table.state(),
                            snapshot,
                            snapshot.instant() >= oldestWithManifests
                                    ? files.manifestList(unsound)
                                    : files.placeholderList());
                });
        long updated = table.current().map(Snapshot::timeMillis).orElse(0L);
        JsonNode metadata = metadata(table.state().header(), updated, listed);
        byte[] json = Json.bytes(metadata);
        MetadataFolder folder = SnapshotFiles.folderOf(context, table, updated);
        // Clients notice a change by this location, and only those that read manifests ever open it.
        return new Loaded(
                withManifests == 0 ? folder.path(MetadataFolder.metadataName(json)) : folder.metadata(json), metadata);
    }

    /** Also serves a table that does not exist yet. */
    public JsonNode metadata(TableHeader header, long updatedMillis, List<MetadataJson.Listed> snapshots) {
        return MetadataJson.of(
                ServedProperties.uuidOf(header.id()),
                IcebergPaths.of(context.store(), new TablePaths(header.id()).incoming()),
                new IcebergView(header.schema(), header.properties()),
                ServedProperties.of(header),
                updatedMillis,
                snapshots);
    }

    private static long keysOf(TableState state) {
        return state.schema().keyed() ? state.files().stored().rows() : 0;
    }

    private static int snapshotsWithManifests(TableState state, Audience audience) {
        FileSet.Totals stored = state.files().stored();
        long keys = keysOf(state);
        if (audience == Audience.PLANNED && (stored.files() > SMALL_TABLE_FILES || keys > SMALL_TABLE_KEYS)) {
            return 0;
        }
        return Math.clamp(FILES_PER_LOAD / (1 + stored.files() + keys / KEYS_PER_FILE), 1, LISTED_SNAPSHOTS);
    }

    private static MetadataJson.Listed listed(TableState state, Snapshot snapshot, String manifestList) {
        Map<String, String> summary = new HashMap<>();
        // Incremental readers take an append to add rows and nothing else, which an upsert does not promise.
        String write = state.schema().keyed() ? DataOperations.OVERWRITE : DataOperations.APPEND;
        summary.put("operation", snapshot.compaction() ? DataOperations.REPLACE : write);
        Event event = state.history().get(snapshot.instant());
        if (event != null && !snapshot.compaction()) {
            summary.put("added-data-files", String.valueOf(event.files()));
            summary.put("added-records", String.valueOf(event.rows()));
        }
        summary.putAll(snapshot.summary());
        Long parentId = snapshot.parentId() == 0 ? null : snapshot.parentId();
        return new MetadataJson.Listed(
                snapshot.id(), parentId, snapshot.instant(), snapshot.timeMillis(), summary, manifestList);
    }
}
