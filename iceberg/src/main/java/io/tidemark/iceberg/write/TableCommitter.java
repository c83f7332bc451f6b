package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cleanup.StagedTables;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.FreeName;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.DeletedKeys;
import io.tidemark.engine.commit.LiveKeys;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.settling.KeyIndexing;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.part.TableSpec;
import io.tidemark.iceberg.metadata.Description;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataJson;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.iceberg.read.TableLoader;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.wrapper.DoubledStore;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.UpdateRequirement.AssertTableDoesNotExist;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns each of a client's commits into one record of the timeline, or refuses the whole of it. */
public final class TableCommitter {
    private static final Logger LOG = LoggerFactory.getLogger(TableCommitter.class);
    private static final int MOST_TRIES = 8;
    private static final Pattern TABLE_ID = Pattern.compile("[0-9a-f]{32}");

    private final NodeContext context;
    private final Server server;
    private final ImportPolicy policy;

    public TableCommitter(NodeContext context, Server server, ImportPolicy policy) {
        this.context = context;
        this.server = server;
        this.policy = policy;
    }

    /**
     * Trino stages a creation only if it can derive a location from its namespace's. Otherwise a statement that fails
     * leaves an empty table. Nothing is stored here, since the reply names the table's real place.
     */
    public static String namespaceLocation(NodeContext context) {
        return IcebergPaths.of(context.store(), "chosen-by-the-server");
    }

    /** The table that a create request describes. If it is only staged, cleanup is told of the folder that it gets. */
    public TableHeader define(String name, JsonNode request) {
        Updates.checkUnpartitioned(request.path("partition-spec").path("fields").isEmpty());
        Updates.checkUnsorted(request.path("write-order").path("fields").isEmpty());
        if (request.hasNonNull("location")
                && !request.get("location").asText().startsWith(namespaceLocation(context) + "/")) {
            throw locationRefused();
        }
        TableHeader header = Json.read(
                "table",
                () -> TableHeaders.of(
                        context.scheduler().uniqueName(),
                        name,
                        Description.of(
                                TableHeaders.withFreshIds(SchemaParser.fromJson(JsonUtil.get("schema", request)))),
                        0,
                        request.hasNonNull("properties") ? JsonUtil.getStringMap("properties", request) : Map.of()));
        if (request.path("stage-create").asBoolean()) {
            new StagedTables(context.store(), context.scheduler()).add(header.id(), name);
        }
        return header;
    }

    /** @param snapshot as the client sent it */
    public record Appended(TableHeader table, org.apache.iceberg.Snapshot snapshot) {}

    /** Returns the append that is now in the table, if the commit had one. */
    public Optional<Appended> commit(String table, JsonNode body, Sender sender) {
        UpdateTableRequest request = Json.read("commit", () -> UpdateTableRequestParser.fromJson(body));
        Updates updates = new Updates(request.updates());
        try {
            TableHeader header;
            if (request.requirements().stream().anyMatch(AssertTableDoesNotExist.class::isInstance)) {
                header = createStaged(table, updates, sender);
            } else {
                Function<TableHeader, ClientFiles> manifests = readingManifests(table, updates);
                TableState state = server.table(table);
                update(state, updates, request.requirements(), sender, manifests);
                header = state.header();
            }
            return updates.snapshots.reversed().stream().findFirst().map(last -> new Appended(header, last));
        } catch (TidemarkException e) {
            // These leave the outcome unknown, which every client understands from a 500.
            throw e.code() == ErrorCode.EXPIRED || e.code() == ErrorCode.UNAVAILABLE
                    ? ErrorCode.INTERNAL.error(e.getMessage(), e)
                    : e;
        }
    }

    /** The table appears with its first rows, or not at all. */
    private TableHeader createStaged(String name, Updates updates, Sender sender) {
        String id = Objects.requireNonNullElse(updates.uuid, "").replace("-", "");
        if (updates.schema == null || !TABLE_ID.matcher(id).matches()) {
            throw Updates.refuse("create table '" + name + "'", "the commit needs a schema and a UUID");
        }
        TableHeader header = TableHeaders.of(id, name, Description.of(updates.schema), 0, updates.set);
        checkIdentity(header, updates);
        unlessDone(
                () -> server.findTable(name)
                        .filter(state -> state.id().equals(id))
                        .isPresent(),
                () -> {
                    if (server.findTable(name).isPresent()) {
                        throw ErrorCode.REFUSED.error("Requirement failed: table already exists");
                    }
                    FreeName vacancy = server.vacancy(name, sender.caller());
                    if (updates.snapshots.isEmpty()) {
                        server.createTable(vacancy, header, List.of());
                        return;
                    }
                    Append append = new Append(updates.snapshots);
                    ClientFiles files = append.files(context.store(), policy, header);
                    if (!files.deletes().isEmpty()) {
                        throw Append.refuseOperation(append.last());
                    }
                    server.fileRoom().require(files.data());
                    TableSpec empty = new TableSpec(id, 0, header.schema(), List.of());
                    Append.Prepared prepared = append.prepare(context, header, empty, files, sender);
                    server.createTable(vacancy, header, List.of(prepared.upsert(header, append.termsInNewTable())));
                    discard(files);
                });
        return header;
    }

    /** Begins to read them beside the fresh read, by the header that this server knows. */
    private Function<TableHeader, ClientFiles> readingManifests(String table, Updates updates) {
        Function<TableHeader, ClientFiles> read = header -> new Append(updates.snapshots)
                .files(DoubledStore.ifDistant(context.store(), context.scheduler()), policy, header);
        TableHeader known = server.knownTable(table).map(TableState::header).orElse(null);
        if (known == null || updates.snapshots.isEmpty()) {
            return read;
        }
        CompletableFuture<ClientFiles> early = context.scheduler().fork(() -> read.apply(known));
        return header -> header.equals(known) ? context.scheduler().await(early) : read.apply(header);
    }

    private void update(
            TableState state,
            Updates updates,
            List<UpdateRequirement> requirements,
            Sender sender,
            Function<TableHeader, ClientFiles> manifests) {
        // An append's branch is judged at the commit's own instant, and a repeated one is not judged again.
        Append append = updates.snapshots.isEmpty() ? null : new Append(updates.snapshots);
        if (append != null && append.committedIn(context, state)) {
            return;
        }
        checkRequirements(
                state,
                requirements.stream()
                        .filter(requirement -> append == null || !(requirement instanceof AssertRefSnapshotID))
                        .toList());
        checkIdentity(state.header(), updates);
        TableAltered change = Alterations.of(state, updates);
        boolean alters = change.columns() != null
                || !change.set().isEmpty()
                || !change.removed().isEmpty();
        if (append == null) {
            if (alters) {
                AlterTable command = new AlterTable(change);
                new Challenges(sender.cookies(), sender.caller()).confirmSettings(server, state, command);
                server.execute(state, command, sender.caller());
            }
            return;
        }
        if (alters) {
            throw Updates.refuse("append and change the table in one commit", "commit the columns or properties first");
        }
        append.requireOneLine(requirements);
        try {
            ClientFiles files = manifests.apply(state.header());
            append.requireCurrentRead(state, files, sender);
            SnapshotTerms terms = append.terms(state, files, sender);
            server.fileRoom().require(files.data());
            Append.Prepared prepared = append.prepare(context, state.header(), state.spec(), files, sender);
            boolean hasKeys = state.schema().keyed() && !files.data().isEmpty();
            boolean newKeys = hasKeys && !sender.upserts() && !files.deletesByKey();
            Optional<Long> keptSince = hasKeys ? append.keptSince(state, files, sender) : Optional.empty();
            if (newKeys || keptSince.isPresent()) {
                commitCheckedKeys(state, prepared, terms, newKeys, keptSince, sender.caller());
            } else {
                server.execute(state, prepared.upsert(state.header(), terms), sender.caller());
            }
            discard(files);
        } catch (TidemarkException e) {
            // The first copy of a repeated request takes the manifests with it, and later the files.
            TableState now = server.table(state.name());
            if (now.id().equals(state.id()) && append.committedIn(context, now)) {
                return;
            }
            // Its client deletes the files after a refusal, so no other copy may commit them.
            if (e.code() == ErrorCode.INVALID && !server.rejectCommit(state, append.requestId())) {
                return;
            }
            throw causedByMissingObject(e) && append.mayBeForgottenIn(now)
                    ? ErrorCode.EXPIRED.error(
                            "Cannot tell whether the append committed, since it is older than the time for which requests are remembered. "
                                    + e.getMessage(),
                            e)
                    : e;
        }
    }

    /**
     * Each try checks the keys, and the sequencer refuses it if a later commit may have changed the answer. That commit may
     * also be harmless, or only have a hash in common, so the next try looks again.
     *
     * @param newKeys none may have a live row
     * @param keptSince none may have lost its row after this instant
     */
    private void commitCheckedKeys(
            TableState atArrival,
            Append.Prepared append,
            SnapshotTerms terms,
            boolean newKeys,
            Optional<Long> keptSince,
            Caller caller) {
        // First, since a scan of a huge table may outlast its client. If this fails, the next append asks again.
        if (newKeys) {
            KeyIndexing.planForAppends(atArrival, context).ifPresent(plan -> {
                var unused = context.scheduler().start(() -> server.execute(atArrival, new CreateIndex(plan)));
            });
        }
        TableReader reader = server.reader(atArrival);
        LiveKeys live = new LiveKeys(reader, append.keys());
        DeletedKeys deleted = new DeletedKeys(reader, append.keys(), keptSince.orElse(Long.MAX_VALUE));
        TableState now = atArrival;
        for (int tries = 1; ; tries++) {
            terms.check(now);
            if (newKeys) {
                live.requireNoneIn(now);
            }
            deleted.requireNoneIn(now);
            try {
                server.execute(
                        atArrival, newKeys ? append.ofKeysNewIn(now, terms) : append.ofKeysKeptIn(now, terms), caller);
                return;
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.REFUSED) {
                    throw e;
                }
                if (tries == MOST_TRIES) {
                    throw ErrorCode.REFUSED.error(
                            "Cannot check the append's keys against other commits that keep coming. Append fewer rows at"
                                    + " a time" + (newKeys ? ", or set the catalog option warehouse=upserts. " : ". ")
                                    + e.getMessage(),
                            e);
                }
            }
            now = reader.source().fresh();
        }
    }

    private static boolean causedByMissingObject(@Nullable Throwable error) {
        return error != null && (error instanceof MissingObjectException || causedByMissingObject(error.getCause()));
    }

    /** A repeated request can fail just because its first copy succeeded, and took the manifests with it. */
    private static void unlessDone(BooleanSupplier done, Runnable work) {
        try {
            work.run();
        } catch (TidemarkException e) {
            if (!done.getAsBoolean()) {
                throw e;
            }
        }
    }

    private void discard(ClientFiles files) {
        context.scheduler()
                .start(() -> context.store().delete(files.metadataAndChecksums()))
                .exceptionally(error -> {
                    LOG.warn("Cannot delete {}", files.metadata(), error);
                    return null;
                });
    }

    private void checkIdentity(TableHeader header, Updates updates) {
        if (updates.uuid != null && !updates.uuid.equals(ServedProperties.uuidOf(header.id()))) {
            throw Updates.refuse("change the table's UUID", "it is the table's id");
        }
        if (updates.location != null
                && Stream.of(new TablePaths(header.id()).incoming(), new TablePaths(header.id()).ofClients())
                        .map(folder -> IcebergPaths.of(context.store(), folder))
                        .noneMatch(updates.location::equals)) {
            throw locationRefused();
        }
    }

    private void checkRequirements(TableState state, List<UpdateRequirement> requirements) {
        List<MetadataJson.Listed> current = Stream.ofNullable(
                        state.snapshots().isEmpty()
                                ? null
                                : state.snapshots().lastEntry().getValue())
                .map(stored -> SnapshotIds.served(state, stored))
                .map(snapshot -> new MetadataJson.Listed(snapshot.id(), null, snapshot.instant(), 0, Map.of(), ""))
                .toList();
        TableMetadata metadata =
                TableMetadataParser.fromJson(new TableLoader(context).metadata(state.header(), 0, current));
        try {
            requirements.forEach(requirement -> requirement.validate(metadata));
        } catch (CommitFailedException e) {
            throw ErrorCode.REFUSED.error(String.valueOf(e.getMessage()), e);
        } catch (org.apache.iceberg.exceptions.ValidationException e) {
            throw ErrorCode.INVALID.error("Invalid requirement: " + e.getMessage(), e);
        }
    }

    private static TidemarkException locationRefused() {
        return Updates.refuse("choose a table's location", "every table is in the cluster's store");
    }
}
