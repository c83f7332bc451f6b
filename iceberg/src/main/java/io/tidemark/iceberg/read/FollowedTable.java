package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataJson;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/** A followed table for Iceberg clients, who get the source's own metadata. */
public final class FollowedTable {
    private static final int PARALLEL_CHECKS = 8;
    private static final List<String> PLACES_TO_WRITE = List.of(
            TableProperties.WRITE_DATA_LOCATION,
            TableProperties.WRITE_METADATA_LOCATION,
            "write.object-storage.path",
            "write.folder-storage.path");

    private final Server server;
    private final IcebergSources sources;
    private final TableState state;
    private final TableMetadata metadata;
    private final NodeContext context;

    private FollowedTable(
            Server server, IcebergSources sources, TableState state, Following following, NodeContext context) {
        if (following.source().delta()) {
            throw ErrorCode.INVALID.error(
                    "Cannot serve table '" + state.name() + "' through /iceberg: it follows the Delta table "
                            + following.source() + ". Use a lookup or a scan, or read that table with a Delta client.");
        }
        this.context = context;
        this.server = server;
        this.sources = sources;
        this.state = state;
        this.metadata = sources.metadata(following.source());
        following.checkSameSource(Objects.requireNonNullElse(metadata.uuid(), ""));
    }

    /** Empty for a table of our own. It takes no request to the store to find that out. */
    public static Optional<FollowedTable> open(NodeContext context, Server server, String name) {
        if (!(context.sources().catalogs() instanceof IcebergSources sources) || !server.follows(name)) {
            return Optional.empty();
        }
        TableState state = server.table(name);
        return Optional.ofNullable(state.following())
                .map(following -> new FollowedTable(server, sources, state, following, context));
    }

    /** As {@code invalid}, because a client repeats a commit that was {@code refused}. */
    public static void refuseWrite(Server server, String name) {
        try {
            if (server.follows(name)) {
                Following.refuseWrite(server.table(name));
            }
        } catch (TidemarkException e) {
            throw switch (e.code()) {
                case REFUSED -> ErrorCode.INVALID.error(e.getMessage(), e);
                // An earlier copy of the commit may have landed, and after a 503 older clients delete its files.
                case UNAVAILABLE -> ErrorCode.INTERNAL.error(e.getMessage(), e);
                default -> e;
            };
        }
    }

    /** A client that drops, cleans or writes to this table by itself must not touch the source's files. */
    public JsonNode metadata() {
        ObjectNode json = (ObjectNode) Json.parse(TableMetadataParser.toJson(metadata));
        // Not by properties, which users copy to other tables.
        json.put("location", IcebergPaths.of(context.store(), state.paths().incoming()))
                .withObjectProperty("properties")
                .put(TableProperties.GC_ENABLED, "false")
                .remove(PLACES_TO_WRITE);
        HiddenPartitions.addSpec(json, metadata);
        if (IcebergSources.mayBeUnsound(metadata)) {
            context.scheduler().map(json.path("snapshots").valueStream().toList(), PARALLEL_CHECKS, this::barIfUnsound);
        }
        return json;
    }

    /** A client that reads manifests asks nobody, so it gets a list that does not exist, and whose name says why. */
    private JsonNode barIfUnsound(JsonNode snapshot) {
        try {
            sources.requireSound(state, metadata, snapshot.path("snapshot-id").asLong(), context.cache());
        } catch (MissingObjectException _) {
            // The source is expiring it, and the client will miss the same file.
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.INVALID) {
                throw e;
            }
            ((ObjectNode) snapshot)
                    .put(
                            "manifest-list",
                            snapshot.path("manifest-list").asText()
                                    + ".is-refused-since-the-source-dropped-a-partition-column-of-its-deletes");
        }
        return snapshot;
    }

    /** @param memory is told what it will take, before it is made */
    public JsonNode metadataFor(Dialect dialect, LongConsumer memory) {
        MetadataJson.claim(
                memory,
                metadata.snapshots().size()
                        + metadata.schemas().stream()
                                .mapToLong(schema -> schema.idToName().size())
                                .sum());
        return PythonMetadata.addedToFollowed((ObjectNode) metadata(), dialect);
    }

    public @Nullable String metadataLocation() {
        return metadata.metadataFileLocation();
    }

    public ObjectNode plan(JsonNode request, Planning planning) {
        return new ScanPlanner(planning).plan(scans(planning), request);
    }

    public ObjectNode fetch(JsonNode request, Planning planning) {
        return new ScanPlanner(planning).fetch(scans(planning), request);
    }

    private ScanSource scans(Planning planning) {
        return new FollowedScans(planning, server, sources, state, metadata);
    }

    /** Whether a Java client's own plan would have the table's row lineage, and lack nothing that ours has. */
    public boolean isBetterPlannedBy(Dialect dialect) {
        return dialect == Dialect.JAVA
                && hasRowLineage(metadata)
                && state.indexes().values().stream().noneMatch(Index::maintained)
                && TypeUtil.indexById(metadata.schema().asStruct()).values().stream()
                        .noneMatch(field -> SourceFilter.isMisjudged(field.type()));
    }

    static boolean hasRowLineage(TableMetadata metadata) {
        return metadata.formatVersion() >= 3;
    }
}
