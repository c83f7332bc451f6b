package io.tidemark.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.tidemark.core.Heap;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.delta.DeltaSources;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.backup.CutRuns;
import io.tidemark.engine.cleanup.StagedTables;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.engine.cluster.identity.StaleProofs;
import io.tidemark.engine.cluster.panel.Panelist;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.dispatch.OwnDeaths;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.iceberg.follow.CatalogPlaces;
import io.tidemark.iceberg.follow.CatalogSecrets;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.migrate.AllMigrations;
import io.tidemark.node.api.BoundedReads;
import io.tidemark.node.api.HealthRoute;
import io.tidemark.node.api.IcebergRoutes;
import io.tidemark.node.api.ProcessRoutes;
import io.tidemark.node.api.ServerApi;
import io.tidemark.node.api.Spool;
import io.tidemark.node.cache.SharedCacheStore;
import io.tidemark.node.cache.WorkerCacheStore;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.HungRequests;
import io.tidemark.node.http.PeerGate;
import io.tidemark.node.http.Route;
import io.tidemark.node.http.Security;
import io.tidemark.node.metrics.IndexUse;
import io.tidemark.node.metrics.NodeMetrics;
import io.tidemark.node.roster.Heartbeats;
import io.tidemark.node.roster.NodeHeader;
import io.tidemark.node.roster.OlderServers;
import io.tidemark.node.roster.Roster;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.ClusterStore;
import io.tidemark.store.Era;
import io.tidemark.store.Eras;
import io.tidemark.store.FolderMark;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.KnownFolder;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Reserve;
import io.tidemark.store.Restarts;
import io.tidemark.store.StoreProbe;
import io.tidemark.store.Stores;
import io.tidemark.store.cache.DiskCache;
import io.tidemark.store.cache.LastReads;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.DelayedStore;
import io.tidemark.store.wrapper.HedgedStore;
import io.tidemark.store.wrapper.NearStore;
import io.tidemark.timeline.log.FolderSlotNotes;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.SlotNotes;
import io.tidemark.timeline.state.TableState;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: a store, the engine's server or worker or both, and HTTP in front of them. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    /** One table that is slow to load must not keep the server from all the others. */
    private static final Duration LONGEST_TABLE_LOAD = Duration.ofSeconds(30);

    private static final Duration CANARY_INTERVAL = Duration.ofSeconds(5);
    private static final Duration LONGEST_LEAVING = Duration.ofSeconds(2);

    /** Absent objects of the main store and of the log's. */
    private static final List<String> PINGED = List.of("catalog/@ping", "log/@ping");

    /** What to stop, the last started first. */
    private final Deque<Runnable> stops = new ArrayDeque<>();

    private final List<Route> routes = new ArrayList<>();
    private String url = "";
    private BooleanSupplier needsServerWarmUp = () -> false;
    private Runnable handOver = () -> {};
    private Runnable handOverTasks = () -> {};

    private Node() {}

    /** For a program that runs a node of its own, and so needs no mark on a new folder. Returns when the node can answer. */
    public static Node start(NodeOptions options) {
        FolderMark.allowCluster(options.storeConfig());
        return start(options, () -> {});
    }

    /** @param prepareTaskThread runs first on each thread of a worker's tasks */
    static Node start(NodeOptions options, Runnable prepareTaskThread) {
        Node node = new Node();
        try {
            node.assemble(options, prepareTaskThread);
            return node;
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
    }

    public String url() {
        return url;
    }

    /** Where a table has an index, its commits warm up that code, and a restarted server has no CPU to spare. */
    boolean needsServerWarmUp() {
        return needsServerWarmUp.getAsBoolean();
    }

    List<Route> routes() {
        return List.copyOf(routes);
    }

    @Override
    public synchronized void close() {
        while (!stops.isEmpty()) {
            stops.pop().run();
        }
    }

    private void assemble(NodeOptions options, Runnable prepareTaskThread) {
        Security security = options.security();
        SystemScheduler scheduler = new SystemScheduler();
        stops.push(scheduler::close);
        // A start is mostly the loading of classes, and each of these has a library of its own.
        CompletableFuture<Settings> parsing = scheduler.fork(options::settings);
        CompletableFuture<HttpTransport> connecting = scheduler.fork(() -> new HttpTransport(security));
        stops.push(() -> connecting.thenAccept(HttpTransport::close));
        Supplier<ClusterStore> open = () -> KnownFolder.open(
                options.storeConfig(), options.dir, options.role.serves() ? Stores::open : Stores::openOnUse);
        CompletableFuture<ClusterStore> opening = scheduler.fork(open::get);
        stops.push(() -> opening.thenAccept(ClusterStore::close));
        NodeMetrics metrics = new NodeMetrics();
        stops.push(metrics::close);

        HttpServer http = new HttpServer(
                options.address(), security, scheduler, Heap.OF_PROCESS, IcebergRoutes::errorReply, metrics.registry());
        stops.push(http::close);
        url = options.url(http.port(), security.serverTls().isPresent());
        String name = Objects.requireNonNullElse(options.name, URI.create(url).getAuthority());
        Settings settings = scheduler.await(parsing);
        HttpTransport transport = scheduler.await(connecting);
        NodeHeader nodeHeader = options.levels.nodeHeader(scheduler, name, options.role.serves() ? url : "");
        transport.introduceAs(nodeHeader.toHeader());

        StoreWait storeWait = new StoreWait(scheduler, http::explainStart);
        ClusterStore cluster = storeWait.retrying(() -> scheduler.await(opening), () -> {
            ClusterStore opened = open.get();
            stops.push(opened::close);
            return opened;
        });
        storeWait.until(() -> BackupPlace.refuseToRunOn(cluster));
        AtomicReference<BooleanSupplier> hasAServer = new AtomicReference<>(() -> false);
        if (options.role.serves()) {
            storeWait.until(
                    () -> cluster.acquire(() -> new Eras(cluster, scheduler).recollectionIn(options.notesDir())));
            cluster.keepRenewing();
        } else {
            storeWait.until(cluster::acquireOnUse);
            cluster.keepWatching(() -> Objects.requireNonNull(hasAServer.get()).getAsBoolean());
        }
        Reserve reserve = new Reserve(cluster, scheduler);
        storeWait.until(() -> {
            try {
                if (options.role.serves()) {
                    StoreProbe.check(cluster, scheduler);
                } else {
                    StoreProbe.checkAccess(cluster, scheduler);
                }
            } catch (TidemarkException e) {
                if (FolderStore.isFull(e)) {
                    reserve.drawIfFull();
                }
                throw e;
            }
        });
        ImportPolicy imports = cluster.importPolicy(options.allowed());
        Map<String, Map<String, String>> catalogs = CatalogFiles.read(options.catalogs);
        catalogs.values().forEach(catalog -> System.setErr(new CatalogSecrets(catalog).hiddenIn(System.err)));
        CatalogPlaces places = new CatalogPlaces(cluster, catalogs, imports, scheduler);
        stops.push(places::close);
        ImportPolicy followed = imports.forSources(places::has);
        CountingStore counted = new CountingStore(options.storeDelay ? DelayedStore.likeS3(places, scheduler) : places);

        Proofs proofs = new Proofs(counted, scheduler);
        stops.push(proofs::close);
        hasAServer.set(proofs::hasAServer);
        transport.keepToNodesOf(proofs, scheduler);
        storeWait.until(new OlderServers(transport, scheduler, counted, proofs)::requireNone);
        boolean remote =
                options.storeDelay || Locations.isS3Uri(cluster.config().main().toString());
        ObjectStore direct = remote ? counted : new NearStore(counted);
        ObjectStore store = direct;
        if (remote && options.role.serves()) {
            store = new HedgedStore(counted, scheduler);
        } else if (options.role.serves()) {
            store = new LastReads(direct, Runtime.getRuntime().maxMemory() / 128, scheduler);
        }
        UnaryOperator<ObjectStore> forWorkersReads = UnaryOperator.identity();
        if (remote && options.dir != null && options.diskCacheBytes() > 0) {
            DiskCache disk = new DiskCache(options.dir.resolve("cache"), options.diskCacheBytes(), counted, scheduler);
            if (options.role.serves()) {
                SharedCacheStore shared = new SharedCacheStore(store, disk, url, transport, scheduler);
                stops.push(shared::close);
                routes.add(shared.route(followed));
                routes.add(shared.erasureRoute());
                store = shared;
            } else {
                stops.push(disk::close);
                forWorkersReads = distant -> new WorkerCacheStore(distant, disk);
            }
        }
        ReadCache cache = new ReadCache(scheduler, options.cacheBytes());
        metrics.watch(counted, cache);

        IcebergSources sources = new IcebergSources(
                catalogs,
                store,
                catalog -> imports.forSources(location -> places.has(catalog, location)),
                scheduler,
                places::note);

        FunctionCounter.builder(IcebergSources.LOADS, sources, IcebergSources::loads)
                .register(metrics.registry());

        stops.push(sources::close);
        NodeContext context = new NodeContext(scheduler, store, cache, transport, metrics.registry(), settings)
                .following(new DeltaSources(sources, store, imports.forSources(_ -> false), scheduler, cache))
                .trustingClocks(options.trustClocks);

        routes.addAll(new ProcessRoutes(name, options.role.names(), metrics, counted, cache).routes());
        Supplier<Optional<String>> unfitness = Optional::empty;
        LongSupplier unreadableTables = () -> 0;
        Runnable onceServing = () -> {};
        if (options.role.serves()) {
            Spool spool = new Spool(Optional.ofNullable(options.dir));
            stops.push(spool::close);
            Roster roster = options.levels.roster(scheduler, nodeHeader);
            Heartbeats heartbeats = new Heartbeats(roster, transport, scheduler, counted);
            storeWait.until(heartbeats::join);
            Path notesDir = options.notesDir();
            Eras eras = new Eras(cluster, scheduler, heartbeats::findsAServingPeer);
            Supplier<Era> joining = () -> notesDir instanceof Path dir ? eras.join(dir) : eras.join();
            Era era = storeWait.retrying(joining, joining);

            storeWait.until(() -> CutRuns.settleIn(cluster, scheduler));
            Supplier<Restarts> listing = () -> Restarts.of(cluster, era);
            Restarts restarts = storeWait.retrying(listing, listing);
            SlotNotes notes = notesDir == null ? SlotNotes.NONE : new FolderSlotNotes(notesDir, era, scheduler);
            Server server = new Server(
                    context,
                    url,
                    imports,
                    roster,
                    new LogMemory(era.firstInstant(), restarts, notes),
                    new AllMigrations());
            stops.push(() -> scheduler.awaitDone(scheduler.start(eras::leave), LONGEST_LEAVING));
            if (options.role.works() && notesDir != null) {
                OwnDeaths deaths = new OwnDeaths(new FolderStore(notesDir.resolve("tasks")), url, scheduler).recall();
                stops.push(deaths::close);
                server.board().heed(deaths);
            }
            stops.push(server::close);
            // Until then requests get a quick 503, so that clients use another server and do not wait for this one.
            CompletableFuture<?> loading = scheduler.start(server::openTables);
            IndexUse use = new IndexUse(scheduler);
            metrics.watch(server, url, use);
            metrics.watch(roster);

            stops.push(heartbeats::close);
            routes.addAll(heartbeats.listeningOn(BoundedReads.among(
                    new ServerApi(context, server, transport, cluster.config(), imports, spool, roster, use).routes(),
                    scheduler)));
            scheduler.awaitDone(loading, LONGEST_TABLE_LOAD);
            server.warmUp();
            storeWait.until(server::start);
            reserve.fill();
            Lifetime serving = new Lifetime(scheduler);
            stops.push(serving::end);
            List<String> inFolders = PINGED.stream()
                    .filter(location -> Locations.isFileUri(cluster.uriOf(location)))
                    .toList();
            serving.repeat(
                    "Watching for a hung mount",
                    HungRequests.TICK,
                    () -> http.hungRequests().tick(() -> inFolders.forEach(cluster::ping), scheduler::start));
            StaleProofs.sweepDuring(serving, cluster, scheduler);
            scheduler.after(
                    CANARY_INTERVAL,
                    () -> serving.repeat(
                            "Renewing the store's canary",
                            CANARY_INTERVAL,
                            () -> eras.keepUpWith(server.knownTables().stream()
                                    .mapToLong(TableState::instant)
                                    .sum())));
            scheduler.after(
                    Duration.ofMinutes(10),
                    () -> serving.repeat(
                            "Removing old packs of footers",
                            Duration.ofHours(1),
                            () -> FooterPacks.deleteOld(cluster, scheduler.nowMillis())));
            StagedTables staged = new StagedTables(direct, scheduler);
            // Not at once, since its first round may have a long listing.
            scheduler.after(
                    Duration.ofMinutes(1),
                    () -> serving.repeat(
                            "Cleaning staged tables",
                            StagedTables.BETWEEN_ROUNDS,
                            () -> staged.round().forEach(server::dropUnnamed)));
            onceServing = heartbeats::start;
            handOver = server::handOver;
            unfitness = server::unfitness;
            unreadableTables = server::unreadableTables;
            needsServerWarmUp = () -> server.knownTables().stream()
                    .allMatch(table -> table.indexes().isEmpty());
        }
        if (options.role.works()) {
            Starvation starvation = new Starvation(scheduler::nanoTime, Starvation::timesOfThisProcess);
            SystemScheduler forTasks = new SystemScheduler(prepareTaskThread, starvation::needsRelief);
            stops.push(forTasks::close);
            // A thread passes its priority on to those it starts, so tasks keep off a server's hedged reads and disk
            // cache.
            Worker worker = new Worker(
                    context.with(scheduler, direct)
                            .reachableAt(url)
                            .copyingTo(options.indexCopies(scheduler))
                            .keepingPiecesOn(options.scratch(), options.keptPieceBytes()),
                    name,
                    options.slots(remote),
                    forTasks,
                    forWorkersReads);
            routes.add(HttpTransport.workerRoute(worker::handle));
            stops.push(worker::close);
            handOverTasks = worker::handOver;
            ExitNotes exits = new ExitNotes(scheduler, transport, new ServerDirectory(direct)::urls);
            stops.push(exits::close);
            exits.begin(worker.name());
            worker.start();
        }
        if (!options.role.serves()) {
            Panelist panelist = new Panelist(context.with(scheduler, direct));
            stops.push(panelist::close);
            routes.add(HttpTransport.route(panelist::handle));
        }
        routes.add(new HealthRoute(cluster.health(), unfitness, unreadableTables).route());
        http.serve(new PeerGate(proofs, url, scheduler).guarding(routes));
        onceServing.run();
        LOG.info(
                "{} is ready as {} at {}, on {}",
                name,
                String.join(" and ", options.role.names()),
                url,
                cluster.config().main());
        stops.push(() -> {
            LOG.info("{} is stopping", name);
            handOver.run();
            handOverTasks.run();
            http.drain();
        });
    }
}
