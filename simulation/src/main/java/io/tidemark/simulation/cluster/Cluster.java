package io.tidemark.simulation.cluster;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.check.Oracles;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.ModelSources;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.Network;
import io.tidemark.simulation.world.RemoteStore;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.StoreWatcher;
import io.tidemark.simulation.world.World;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.Retention;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real servers and workers on a simulated network and store, with a main table and any others, each watched by an oracle. */
public final class Cluster {
    public static final String TABLE = "events";
    static final String LAKE = "s3://lake/";
    static final ImportPolicy IMPORTS = new ImportPolicy(List.of(URI.create(LAKE)), List.of());

    private final World world;
    private final Faults faults;
    private final Network network;
    private final ObjectStore objects = new MemoryStore();
    private final TableDefinition table;
    private final Settings settings;
    private final Oracles oracles;
    private final ModelSource source;
    private final List<Machine> servers = new ArrayList<>();
    private final List<Machine> workers = new ArrayList<>();
    private double shareWithNoCache = 0.3;
    private boolean oneMachine;
    private Predicate<String> trustsClocks = _ -> false;
    private Predicate<String> isUpgraded = _ -> true;
    private @Nullable FurtherStores stores;

    public Cluster(World world, Schema schema, Retention retention, Settings settings) {
        this.world = world;
        this.faults = new Faults(world);
        this.network = new Network(world, faults);
        this.table = new TableDefinition(TABLE, schema, retention);
        this.settings = settings;
        this.source = new ModelSource(schema, objects, world::nanos);
        this.oracles = new Oracles(world, faults, objects, TABLE, schema);
    }

    /** Starts the nodes, creates the table, and runs the world until the script ends. */
    public void run(int serverCount, int workerCount, int slots, Consumer<Client> script) {
        IntStream.range(0, serverCount).forEach(_ -> addServer());
        IntStream.range(0, workerCount).forEach(i -> workers.add(new Machine(this, "worker-" + i, slots, Oddity.NONE)));
        Client director = client("director");
        world.runUntil(director.process().launch(() -> {
            director.ask("create", (server, host) -> server.createTable(table));
            script.accept(director);
        }));
    }

    /** Before the run, for a story that counts requests: every cache keeps everything, and no reply is slow. */
    public void makeNodesQuick() {
        shareWithNoCache = 0;
        network.setMeanLatency(Duration.ofMillis(1));
    }

    /** Before the run. Otherwise each node has its own. */
    public void putOnOneMachine() {
        oneMachine = true;
    }

    /** Gives {@code --trust-clocks} to the machines of these names, from their next start on. */
    public void trustClocksOn(Predicate<String> machines) {
        trustsClocks = machines;
    }

    /** The other servers hold the feature level at that of the last release. */
    public void releaseLevelOn(Predicate<String> servers) {
        isUpgraded = servers;
    }

    int levelAgreedBy(String server) {
        return isUpgraded.test(server) ? FeatureLevel.NEWEST : FeatureLevel.LEAST;
    }

    /** Before the run. */
    public FurtherStores addStores(int dataStores, int uploadStores) {
        return addStores(dataStores, uploadStores, false);
    }

    public FurtherStores addStores(int dataStores, int uploadStores, boolean logStore) {
        stores = new FurtherStores(world, objects, dataStores, uploadStores, logStore);
        return stores;
    }

    public Optional<FurtherStores> furtherStores() {
        return Optional.ofNullable(stores);
    }

    public Machine addServer() {
        return addServer(Oddity.NONE);
    }

    public Machine addServer(Oddity oddity) {
        servers.add(new Machine(this, "server-" + servers.size(), 0, oddity));
        return servers.getLast();
    }

    public void addWorker(Oddity oddity, int slots) {
        workers.add(new Machine(this, "worker-" + workers.size(), slots, oddity));
    }

    /** Of the main table. */
    public Client client(String name) {
        return new Client(this, newProcess(name));
    }

    /** An Iceberg table with the same columns, which stays empty unless the story follows it. */
    public ModelSource source() {
        return source;
    }

    public World world() {
        return world;
    }

    public Faults faults() {
        return faults;
    }

    /** Of the main table. */
    public Oracle oracle() {
        return oracles.main();
    }

    Oracle oracleOf(String tableId) {
        return oracles.of(tableId);
    }

    /** With no faults, so that it cannot land after a later file at the same path. */
    public void putInLake(String location, byte[] bytes) {
        objects.put(location, bytes);
    }

    public void harmFirstIn(String folder, boolean lose) {
        String first = objects.list(folder, 1).getFirst().location();
        if (lose) {
            objects.delete(List.of(first));
        } else {
            objects.put(first, new byte[1]);
        }
    }

    public boolean stores(String location) {
        return objects.stat(location).isPresent();
    }

    public List<Machine> servers() {
        return servers;
    }

    public List<Machine> machines() {
        return Stream.concat(servers.stream(), workers.stream()).toList();
    }

    /** The server that wrote the last fence, or the first if none has. */
    public Machine sequencer() {
        String url = oracle().state().leader().url();
        return url.isEmpty() ? servers.getFirst() : machine(url);
    }

    SimulatedProcess newProcess(String name) {
        SimulatedProcess process = new SimulatedProcess(world, faults, name);
        process.setMachine(oneMachine ? "shared" : name);
        return process;
    }

    ObjectStore storeOf(SimulatedProcess process) {
        ObjectStore remote = new RemoteStore(world, faults, network, objects, oracles, process);
        return stores == null ? remote : stores.seenBy(process, remote);
    }

    /** A store that is no part of the cluster, with the same faults. */
    public ObjectStore remote(ObjectStore other, StoreWatcher watcher, SimulatedProcess from) {
        return new RemoteStore(world, faults, network, other, watcher, from);
    }

    ObjectStore asANodeSees(ObjectStore store, Oddity oddity) {
        return oddity.viewOf(source.afterCleanup(store));
    }

    NodeContext contextOf(SimulatedProcess process, Oddity oddity, ObjectStore store, Proofs proofs) {
        // Eviction is not repeatable, so a cache keeps everything or nothing. The latter cannot hide a deletion.
        ReadCache cache = new ReadCache(process, world.dice().chance(shareWithNoCache) ? 0 : Long.MAX_VALUE);
        Transport transport = new SimulatedTransport(process, oddity, network, this::machine, proofs);
        return new NodeContext(process, store, cache, transport, new CompositeMeterRegistry(), settings)
                .following(new ModelSources(source, process, world.dice()))
                .trustingClocks(trustsClocks.test(process.name()));
    }

    <T> T send(
            SimulatedProcess from,
            Machine to,
            String what,
            Duration timeout,
            BiFunction<Server, Scheduler, T> request) {
        return network.send(
                from, new Call(from.name(), to.name(), Call.Verb.ASK, what), timeout, () -> to.receive(request));
    }

    public Machine machine(String url) {
        return machines().stream()
                .filter(machine -> machine.name().equals(url))
                .findFirst()
                .orElseThrow();
    }
}
