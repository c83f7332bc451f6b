package io.tidemark.iceberg.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.FreeName;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.plan.RowFiles;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.iceberg.read.Audience;
import io.tidemark.iceberg.read.CatalogTable;
import io.tidemark.iceberg.read.Dialect;
import io.tidemark.iceberg.read.EarlySettling;
import io.tidemark.iceberg.read.FollowedTable;
import io.tidemark.iceberg.read.OldHandles;
import io.tidemark.iceberg.read.Planning;
import io.tidemark.iceberg.read.ScanPlanner;
import io.tidemark.iceberg.read.TableLoader;
import io.tidemark.iceberg.rest.ClientKind.Occasion;
import io.tidemark.iceberg.transfer.ImportRequest;
import io.tidemark.iceberg.transfer.Importer;
import io.tidemark.iceberg.write.Challenges;
import io.tidemark.iceberg.write.Cookies;
import io.tidemark.iceberg.write.Handle;
import io.tidemark.iceberg.write.LoadedSnapshot;
import io.tidemark.iceberg.write.Sender;
import io.tidemark.iceberg.write.SessionReads;
import io.tidemark.iceberg.write.TableCommitter;
import io.tidemark.timeline.log.Namespaces;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.ThreadPools;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Iceberg REST catalog protocol, for any HTTP server to mount. */
public final class IcebergCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(IcebergCatalog.class);

    /** Where the server mounts the catalog. */
    public static final String MOUNT = "/iceberg";

    /** Spark looks for a table of this name before it loads the one whose changelog it wants. */
    private static final Pattern CHANGELOG = Pattern.compile("(?i)(.+)%1F([^/]+)/tables/changes");

    private static final long BYTES_PER_BARRIER = 2 << 10;

    private static final Set<String> OTHER_ROUTES = Set.of("GET /v1/config", "POST /imports", "POST /exports");

    private static final Set<Endpoint> READS =
            Set.of(Endpoint.V1_LOAD_TABLE, Endpoint.V1_SUBMIT_TABLE_SCAN_PLAN, Endpoint.V1_FETCH_TABLE_SCAN_PLAN_TASKS);

    private record Call(
            String path,
            Identifier id,
            Map<String, String> query,
            ClientKind client,
            Dialect dialect,
            Map<String, String> headers,
            byte[] body,
            Caller caller,
            LongConsumer memory,
            Visitor visitor) {
        String table() {
            return id.table();
        }

        /** The table that the body of a request to create or register one names. */
        Identifier named() {
            return new Identifier(id.namespace(), Json.read("table", () -> JsonUtil.getString("name", json())));
        }

        /** The name of a table that it asks to create. */
        String newTable() {
            String table = named().table();
            visitor.requireMayCreate(table);
            return table;
        }

        Optional<Handle> handle() {
            return Handle.in(Cookies.of(headers));
        }

        /** Tells the client what it has now seen of the table. */
        Reply leaving(Handle handle, Reply reply) {
            return reply.withCookie(handle.asCookie(tablePath()));
        }

        String tablePath() {
            String tables = path.replaceFirst("(/namespaces/[^/]+/(?:tables/[^/]+)?).*", "$1");
            return MOUNT + (id.name().isEmpty() ? tables + "tables/" + named().name() : tables);
        }

        LoadedSnapshot loadedSnapshot() {
            return new LoadedSnapshot(Cookies.of(headers));
        }

        JsonNode json() {
            return Json.parse(new String(body, StandardCharsets.UTF_8));
        }
    }

    private final Server server;
    private final TableLoader loader;
    private final NodeContext context;

    private final RowFiles rowFiles;
    private final EarlySettling earlySettling;
    private final NamespaceRoutes namespaces;
    private final Map<Endpoint, Function<Call, Reply>> routes = new LinkedHashMap<>();

    public IcebergCatalog(NodeContext context, Server server) {
        // Its first use adds a shutdown hook, which would fail a request that a stopping server still answers.
        ThreadPools.getWorkerPool();
        this.server = server;
        loader = new TableLoader(context);
        this.context = context;
        rowFiles = new RowFiles(context);
        earlySettling = new EarlySettling(context.scheduler(), server);

        namespaces = new NamespaceRoutes(
                server,
                new Namespaces(context.store(), context.scheduler()),
                TableCommitter.namespaceLocation(context));
        routes.put(Endpoint.V1_LIST_NAMESPACES, call -> namespaces.list(call.query.getOrDefault("parent", "")));
        routes.put(Endpoint.V1_CREATE_NAMESPACE, call -> namespaces.create(call.json(), call.caller, call.visitor));
        routes.put(Endpoint.V1_LOAD_NAMESPACE, call -> namespaces.load(call.id.namespace()));
        routes.put(
                Endpoint.V1_UPDATE_NAMESPACE,
                call -> namespaces.update(call.id.namespace(), call.json(), call.caller, call.visitor));
        routes.put(
                Endpoint.V1_DELETE_NAMESPACE, call -> namespaces.drop(call.id.namespace(), call.caller, call.visitor));
        routes.put(Endpoint.V1_NAMESPACE_EXISTS, _ -> Reply.NO_CONTENT);
        routes.put(Endpoint.V1_LIST_TABLES, call -> namespaces.listTables(call.id.namespace(), call.visitor));
        routes.put(Endpoint.V1_CREATE_TABLE, this::createTable);
        routes.put(Endpoint.V1_REGISTER_TABLE, this::registerTable);
        routes.put(Endpoint.V1_LOAD_TABLE, call -> load(call.table(), call, Occasion.ofLoad(call.query)));
        routes.put(Endpoint.V1_TABLE_EXISTS, this::tableExists);
        routes.put(Endpoint.V1_UPDATE_TABLE, this::commit);
        routes.put(Endpoint.V1_DELETE_TABLE, this::dropTable);
        routes.put(Endpoint.V1_SUBMIT_TABLE_SCAN_PLAN, this::plan);
        routes.put(Endpoint.V1_REPORT_METRICS, this::takeReport);
        routes.put(
                Endpoint.V1_FETCH_TABLE_SCAN_PLAN_TASKS,
                call -> Reply.of(followed(call.table())
                        .map(table -> table.fetch(call.json(), planning(call)))
                        .orElseGet(() -> new ScanPlanner(planning(call))
                                .fetch(CatalogTable.open(server, call.table()), call.json()))));
    }

    /**
     * @param path what follows {@code /iceberg}, not decoded
     * @param headers by name in lower case
     * @param memory claims that many bytes of the heap until the reply has been sent, or throws
     */
    public Reply handle(
            String method,
            String path,
            Map<String, String> query,
            Map<String, String> headers,
            byte[] body,
            Caller caller,
            LongConsumer memory,
            Visitor visitor) {
        Reply reply = answer(method, path, query, headers, body, caller, memory, visitor);
        return Cookies.of(headers).areReturned() || reply.setsCookie() ? reply : reply.withCookie(Cookies.FIRST);
    }

    private Reply answer(
            String method,
            String path,
            Map<String, String> query,
            Map<String, String> headers,
            byte[] body,
            Caller caller,
            LongConsumer memory,
            Visitor visitor) {
        try {
            Call call = new Call(
                    path,
                    new Identifier(Identifier.DEFAULT_NAMESPACE, ""),
                    query,
                    ClientKind.of(headers),
                    ClientKind.dialectOf(headers),
                    headers,
                    body,
                    caller,
                    memory,
                    visitor);
            return switch (method + " " + path) {
                case "GET /v1/config" ->
                    config(Warehouse.parse(query.getOrDefault("warehouse", "")), call.client, call.dialect);
                case "POST /imports" -> Reply.ofOwnRoute(() -> importTable(call));
                case "POST /exports" -> Reply.ofOwnRoute(() -> exportable(call));
                default -> route(method, path, call);
            };
        } catch (Challenges.Unconfirmed e) {
            return Reply.repeatWith(e.cookie(), String.valueOf(e.getMessage()), headers);
        } catch (TidemarkException e) {
            return Reply.error(e);
        }
    }

    /** The path with its names taken out, if the catalog answers it. */
    public Optional<String> templateOf(String method, String path) {
        if (OTHER_ROUTES.contains(method + " " + path)) {
            return Optional.of(path);
        }
        return CatalogPath.parse(path)
                .flatMap(parsed -> endpointOf(method, parsed))
                .map(Endpoint::path);
    }

    /** The table, if a request that succeeded was a commit. */
    public Optional<String> committedTo(String method, String path) {
        return CatalogPath.parse(path)
                .filter(parsed -> endpointOf(method, parsed).equals(Optional.of(Endpoint.V1_UPDATE_TABLE)))
                .map(parsed -> parsed.id().table());
    }

    private Optional<Endpoint> endpointOf(String method, CatalogPath path) {
        String template = path.template();
        return routes.keySet().stream()
                .filter(endpoint ->
                        endpoint.httpMethod().equals(method) && endpoint.path().equals(template))
                .findFirst();
    }

    private Reply route(String method, String path, Call call) {
        CatalogPath parsed = CatalogPath.parse(path).orElse(null);
        if (parsed == null) {
            return unsupported(method, path);
        }
        Identifier id = parsed.id();
        Matcher changelog = CHANGELOG.matcher(path);
        if (method.equals("GET") && changelog.matches()) {
            CatalogPath.parse(changelog.group(1) + "/tables/" + changelog.group(2))
                    .ifPresent(table -> refuseEmptyChangelog(table, call));
            return Reply.error(noSuchTable(id));
        }
        if (!namespaces.exists(id.namespace())) {
            return parsed.table() != null && method.equals("GET")
                    ? Reply.error(noSuchTable(id))
                    : NamespaceRoutes.missing(id.namespace());
        }
        if (parsed.table() != null) {
            String table = CatalogTable.nameIn(id.table());
            if (!call.visitor.sees(table)) {
                return Reply.error(noSuchTable(id));
            }
            if (endpointOf(method, parsed).filter(READS::contains).isPresent()) {
                call.visitor.noteRead(table);
            }
        }
        ClientKind client = parsed.warehouse().kind().orElse(call.client);
        Challenges challenges = new Challenges(Cookies.of(call.headers), call.caller);
        Reply reply = endpointOf(method, parsed)
                .map(routes::get)
                .map(route -> inIcebergTerms(
                        route,
                        new Call(
                                path,
                                id,
                                call.query,
                                client,
                                call.dialect,
                                call.headers,
                                call.body,
                                challenges,
                                call.memory,
                                call.visitor)))
                .orElseGet(() -> unsupported(method, path));
        return reply.withCookies(challenges.spentCookies());
    }

    /** Spark may take the table from its cache, so this is its only request that is sure to come. */
    private void refuseEmptyChangelog(CatalogPath path, Call call) {
        String name = CatalogTable.nameIn(path.id().table());
        Audience audience =
                path.warehouse().kind().orElse(call.client).audience(call.dialect, Occasion.OPEN, call.client);
        if (call.visitor.sees(name)
                && server.findTable(name)
                        .filter(table -> table.following() == null && audience.mayMissAChangelogOf(table))
                        .isPresent()) {
            throw ErrorCode.INVALID.error("Cannot serve the changelog of " + path.id()
                    + ": its earlier commits are not listed, so Spark could take it for empty. Set the catalog option"
                    + " warehouse to streams.");
        }
    }

    /** Clients know these two errors by their text. */
    private static Reply inIcebergTerms(Function<Call, Reply> route, Call call) {
        try {
            return route.apply(call);
        } catch (TidemarkException e) {
            throw switch (e.code()) {
                case NOT_FOUND -> noSuchTable(call.id);
                case EXISTS -> call.json().has("name") ? e.code().error("Table already exists: " + call.named(), e) : e;
                default -> e;
            };
        }
    }

    private Reply config(Warehouse warehouse, ClientKind byRelease, Dialect dialect) {
        ClientKind client = warehouse.kind().orElse(byRelease);
        ObjectNode config = Json.object();
        config.putObject("defaults");
        ObjectNode overrides = config.putObject("overrides");
        client.planningOptions(dialect).forEach(overrides::put);
        // Without its reports, a client that plans for itself would seem never to read.
        overrides.put("rest-metrics-reporting-enabled", "true");
        // An older server does not know the word.
        boolean unnamed = dialect == Dialect.UNKNOWN && server.levelOfNewTables() >= OldHandles.LEVEL_FOR_JAVA;
        (unnamed ? warehouse.ofUnnamedLibrary() : warehouse)
                .prefix()
                .ifPresent(prefix -> overrides.put("prefix", prefix));
        ArrayNode endpoints = config.putArray("endpoints");
        routes.keySet().forEach(endpoint -> endpoints.add(endpoint.toString()));
        return Reply.of(config);
    }

    private Reply createTable(Call call) {
        JsonNode request = call.json();
        TableHeader header = committer(call).define(call.newTable(), request);
        // A staged creation is challenged at its commit.
        boolean staged = request.path("stage-create").asBoolean();
        FreeName vacancy = server.vacancy(header.name(), staged ? call.caller::waiting : call.caller);
        if (staged) {
            return loaded(loader.metadata(header, 0, List.of()), null, call.client);
        }
        server.createTable(vacancy, header, List.of());
        return loadAfterChange(header.name(), call, Occasion.CHANGE);
    }

    private Reply registerTable(Call call) {
        ImportRequest request = ImportRequest.ofRegistration(call.newTable(), call.json());
        importer(call).run(request, call.caller);
        return loadAfterChange(request.table(), call, Occasion.CHANGE);
    }

    private JsonNode importTable(Call call) {
        ImportRequest request = ImportRequest.of(call.json());
        call.visitor.requireMayCreate(request.table());
        return importer(call).run(request, call.caller).json();
    }

    private TableCommitter committer(Call call) {
        return new TableCommitter(context, server, call.visitor.files());
    }

    private Importer importer(Call call) {
        return new Importer(context, server, call.visitor.files());
    }

    private JsonNode exportable(Call call) {
        JsonNode request = call.json();
        String table =
                Json.read("export", () -> JsonUtil.getString("table", request) + "@" + JsonUtil.getLong("at", request));
        String name = CatalogTable.nameIn(table);
        if (!call.visitor.sees(name)) {
            throw ErrorCode.NOT_FOUND.error("There is no table '" + name + "'");
        }
        call.visitor.noteRead(name);
        return loader.forExport(server, table, request.path("copies").asBoolean());
    }

    /** A plan that names no snapshot does not say which table of this name its client has loaded. */
    private CatalogTable tableToPlan(Call call) {
        CatalogTable table = CatalogTable.open(server, call.table());
        String uuid = ServedProperties.uuidOf(table.state().id());
        if (call.handle().filter(handle -> !handle.uuid().equals(uuid)).isPresent()
                && !call.json().hasNonNull("snapshot-id")) {
            throw ErrorCode.INVALID.error(
                    "Cannot plan a scan of " + call.id + ": the table was made again. Load it again.");
        }
        return table;
    }

    private Planning planning(Call call) {
        // Copies lie in our store, and whoever reads a followed table may have a grant only on its source.
        boolean copies = call.client == ClientKind.COPIES
                || (call.client != ClientKind.FILES && (call.visitor.readsOurStore() || !server.follows(call.table())));
        return new Planning(
                context, call.dialect, copies ? rowFiles : null, earlySettling, call.memory, call.visitor::notePlan);
    }

    private Optional<FollowedTable> followed(String table) {
        return FollowedTable.open(context, server, table);
    }

    private Reply tableExists(Call call) {
        if (!server.follows(call.table())) {
            CatalogTable.open(server, call.table());
        }
        return Reply.NO_CONTENT;
    }

    private Reply commit(Call call) {
        FollowedTable.refuseWrite(server, call.table());
        Sender sender = new Sender(
                call.caller,
                Cookies.of(call.headers),
                call.client == ClientKind.WRITER,
                CatalogPath.parse(call.path).orElseThrow().warehouse().upserts(),
                ClientKind.deletesFilesAfter503(call.headers));
        Optional<TableCommitter.Appended> appended;
        try {
            appended = committer(call).commit(call.table(), call.json(), sender);
        } catch (TidemarkException e) {
            // The client sends no repeat after this, and its next statement must not inherit the read.
            if (e.code() == ErrorCode.INVALID && call.handle().orElse(null) instanceof Handle handle) {
                return noting(
                        call,
                        server.knownTable(call.table()),
                        (reads, _) -> reads.noteRefusal(e, handle.loadedAt()),
                        call.leaving(handle.withNoRead(), Reply.error(e)));
            }
            throw e;
        }
        try {
            return loadAfterChange(call.table(), call, appended.isPresent() ? Occasion.APPEND : Occasion.CHANGE);
        } catch (RuntimeException e) {
            // An error would leave the client in doubt, and a job that then starts over would append its rows again.
            TableCommitter.Appended done = appended.orElseThrow(() -> e);
            LOG.warn("Confirming an append to table '{}', which cannot be loaded", call.table(), e);
            TableLoader.Loaded receipt = loader.receipt(done.table(), done.snapshot());
            return marked(receipt, call, Occasion.APPEND, call.client);
        }
    }

    private Reply dropTable(Call call) {
        TableState table = server.tableToDrop(call.table());
        server.dropTable(table, !Boolean.parseBoolean(call.query.get("purgeRequested")), call.caller);
        return Reply.NO_CONTENT.withCookie(Cookies.FIRST);
    }

    /** The change stands even if this fails, so the client must not be told that it was refused. */
    private Reply loadAfterChange(String table, Call call, Occasion occasion) {
        try {
            return load(table, call, occasion);
        } catch (TidemarkException e) {
            throw ErrorCode.INTERNAL.error("The change was made, but the table cannot be loaded: " + e.getMessage(), e);
        }
    }

    private Reply load(String table, Call call, Occasion occasion) {
        Optional<FollowedTable> followed = followed(table);
        ClientKind byRelease = ClientKind.of(call.headers);
        if (followed.isPresent()) {
            if (call.dialect.isPython() && call.client.plansItself(call.dialect, byRelease)) {
                throw ErrorCode.INVALID.error("Cannot hand the manifests of " + call.id + " to PyIceberg: it follows"
                        + " another table, of whose files PyIceberg and Polars would miss rows. Let the server plan: use"
                        + " release 0.11 or later, and unset the catalog option warehouse.");
            }
            ClientKind client = followed.get().isBetterPlannedBy(call.dialect) ? ClientKind.MANIFESTS : call.client;
            return toHandle(
                    call,
                    occasion,
                    followed.get().metadataFor(call.dialect, call.memory),
                    followed.get().metadataLocation(),
                    client);
        }
        if (!occasion.followsACommit() && call.client != ClientKind.WRITER) {
            earlySettling.beforeLoad(table);
        }
        Audience audience = call.client.audience(call.dialect, occasion, byRelease);
        if (call.client == ClientKind.STREAMS) {
            call.memory.accept(BYTES_PER_BARRIER
                    * CatalogTable.open(server, table).state().snapshots().size());
        }
        TableLoader.Loaded loaded = loader.load(server, table, audience, call.memory);
        boolean needsPlans = (call.client == ClientKind.MANIFESTS || call.client == ClientKind.UNKNOWN)
                && call.dialect.mayBeJava()
                && !audience.plansItself()
                && occasion == Occasion.OPEN
                && loader.needsPlans(server, table);
        return marked(loaded, call, occasion, needsPlans ? ClientKind.PLANNING : call.client);
    }

    private Reply marked(TableLoader.Loaded loaded, Call call, Occasion occasion, ClientKind client) {
        Handle anew = Handle.of(loaded.metadata());
        Optional<Handle> open = call.handle().filter(_ -> occasion == Occasion.REFRESH);
        SessionReads reads = new SessionReads(Cookies.of(call.headers), loaded.table());
        if (occasion == Occasion.APPEND) {
            reads.noteEmptyCache(anew.loadedAt());
        }
        boolean java = call.dialect == Dialect.JAVA;
        JsonNode metadata = java ? reads.marked(loaded.metadata()) : loaded.metadata();
        return call.leaving(
                        open.map(handle -> handle.refreshedTo(anew)).orElse(anew),
                        toHandle(call, occasion, metadata, loaded.location(), client))
                .withCookies(java ? reads.asCookies(call.tablePath()) : List.of());
    }

    private Reply toHandle(
            Call call, Occasion occasion, JsonNode metadata, @Nullable String location, ClientKind client) {
        boolean java = call.dialect == Dialect.JAVA;
        if (java && server.levelOfNewTables() < LoadedSnapshot.LEVEL_FOR_JAVA) {
            return loaded(metadata, location, client);
        }
        LoadedSnapshot earlier = call.loadedSnapshot();
        // A creation is not sent the cookies of an earlier table of its name.
        JsonNode served = java && !client.plansItself(call.dialect, ClientKind.of(call.headers))
                ? OldHandles.marked(metadata, call.id.name().isEmpty() || earlier.isOfSeveralTablesWith(metadata))
                : metadata;
        // Only Java's refresh differs from the load of another handle.
        boolean mayBeNewHandle = java ? occasion == Occasion.OPEN : !occasion.followsACommit();
        return loaded(served, location, client)
                .withCookies(earlier.cookiesAfter(
                        metadata, mayBeNewHandle, context.scheduler().uniqueName(), call.tablePath()));
    }

    private Reply plan(Call call) {
        JsonNode request = PreferredPredicates.inOlderForm(call.json());
        if (request instanceof ObjectNode fields) {
            call.loadedSnapshot().noteIn(fields, call.dialect);
            if (CatalogPath.parse(call.path).orElseThrow().warehouse().isOfUnnamedLibrary()) {
                OldHandles.expectAHandle(fields);
            }
            if (server.levelOfNewTables() < OldHandles.LEVEL_FOR_JAVA) {
                OldHandles.expectUnmarked(fields);
            }
        }
        if (followed(call.table()).orElse(null) instanceof FollowedTable followed) {
            return Reply.of(followed.plan(request, planning(call)));
        }
        CatalogTable table = tableToPlan(call);
        // A name with an instant says which snapshot is meant, also with no cookie.
        if (!call.table().equals(table.state().name())
                && request instanceof ObjectNode fields
                && !fields.has(ScanPlanner.LOADED_SNAPSHOT)) {
            fields.put(
                    ScanPlanner.LOADED_SNAPSHOT,
                    table.current().map(Snapshot::id).orElse(-1L));
        }
        Reply reply = Reply.of(new ScanPlanner(planning(call)).plan(table, request));
        return afterRead(call, Optional.of(table.state()), request, reply);
    }

    /** A report is all that shows the scan of a client that plans for itself. */
    private Reply takeReport(Call call) {
        JsonNode report = call.json();
        return report.path("report-type").asText().equals("scan-report")
                ? afterRead(call, tableOfReport(call), report, Reply.NO_CONTENT)
                : Reply.NO_CONTENT;
    }

    /** No report is sent twice, so one that cannot be judged still leaves the handle's cookie. */
    private Optional<TableState> tableOfReport(Call call) {
        try {
            return server.knownTable(call.table()).or(() -> server.findTable(call.table()));
        } catch (TidemarkException e) {
            return Optional.empty();
        }
    }

    /** @param scan a request for a plan, or a report */
    private static Reply afterRead(Call call, Optional<TableState> table, JsonNode scan, Reply reply) {
        if (!(call.handle().orElse(null) instanceof Handle handle)) {
            return reply;
        }
        long id = scan.path("snapshot-id")
                .asLong(scan.path(ScanPlanner.LOADED_SNAPSHOT).asLong());
        return noting(
                call,
                table,
                (reads, state) -> reads.noteScan(
                        CatalogTable.withId(state, id).map(Snapshot::instant).orElse(handle.loadedAt()),
                        handle.loadedAt()),
                call.leaving(handle.afterRead(), reply));
    }

    private static Reply noting(
            Call call, Optional<TableState> table, BiConsumer<SessionReads, TableState> note, Reply reply) {
        return table.filter(state -> call.dialect == Dialect.JAVA && state.following() == null)
                .map(state -> {
                    SessionReads reads = new SessionReads(Cookies.of(call.headers), state.header());
                    note.accept(reads, state);
                    return reply.withCookies(reads.asCookies(call.tablePath()));
                })
                .orElse(reply);
    }

    private static Reply loaded(JsonNode metadata, @Nullable String location, ClientKind client) {
        ObjectNode reply = Json.object();
        if (location != null) {
            reply.put("metadata-location", location);
        }
        ObjectNode config = reply.putObject("config");
        config.put("scan-planning-mode", client.plansOnServer() ? "server" : "client");
        return Reply.of(reply.set("metadata", metadata));
    }

    private static TidemarkException noSuchTable(Identifier id) {
        return ErrorCode.NOT_FOUND.error("Table does not exist: " + id);
    }

    private static Reply unsupported(String method, String path) {
        return Reply.error(
                406,
                "UnsupportedOperationException",
                "Cannot answer " + method + " " + path + ": the catalog does not support it");
    }
}
