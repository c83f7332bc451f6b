package io.tidemark.simulation;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.rpc.Message;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.World;
import io.tidemark.store.Capabilities;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ListPage;
import io.tidemark.store.Locations;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.NearStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.log.Smile;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;

/**
 * Real servers and workers, for counting round trips in turn. Simulated time passes in equal turns. A request to the store is
 * answered at the end of the turn in which it was sent, and computing and calls between nodes take no time. A wait counts too.
 */
public final class Turns {
    public static final String LAKE = "s3://lake/";
    public static final ImportPolicy IMPORTS = new ImportPolicy(List.of(URI.create(LAKE)), List.of());

    public enum StoreKind {
        FOLDER(Capabilities.FOLDER),
        SELF_HOSTED(Capabilities.selfHosted("store")),
        MINIO(Capabilities.selfHosted("store").lockingNames()),
        AWS(Capabilities.AWS);

        private final Capabilities capabilities;

        StoreKind(Capabilities capabilities) {
            this.capabilities = capabilities;
        }
    }

    /** @param turn the first is 1 */
    public record Request(long turn, String sender, String verb, String subject, long bytes) {
        @Override
        public String toString() {
            return sender + " " + verb + " " + subject;
        }
    }

    /** @param requests all that were sent meanwhile, those of background work too */
    public record Count(long turns, List<Request> requests) {
        public Count assertAtMost(long budget) {
            Assertions.assertThat(turns).as("%s", this).isLessThanOrEqualTo(budget);
            return this;
        }

        @Override
        public String toString() {
            return requests.stream()
                    .collect(Collectors.groupingBy(Request::turn, TreeMap::new, Collectors.toList()))
                    .entrySet()
                    .stream()
                    .map(turn -> turn.getKey() + ": " + turn.getValue())
                    .collect(Collectors.joining("\n", turns + " turns\n", "\n"));
        }
    }

    public record Node(NodeContext context, Server server) {}

    private final World world = new World(1, null);
    private final Faults faults = new Faults(world);
    private final ObjectStore objects = new MemoryStore();
    private final SimulatedProcess user = new SimulatedProcess(world, faults, "user");
    private final Map<String, SimulatedProcess> processes = new HashMap<>();
    private final Map<String, Server> servers = new HashMap<>();
    private final Map<String, Worker> workers = new HashMap<>();
    private final List<Request> sent = new ArrayList<>();
    private final StoreKind kind;
    private final long turnNanos;
    private UnaryOperator<NodeContext> adjustment = UnaryOperator.identity();
    private Settings settings = Settings.DEFAULT;
    private Predicate<byte[]> lost = _ -> false;
    private boolean oneMachine;

    public Turns(StoreKind kind) {
        this(kind, Duration.ofMillis(30));
    }

    /** @param turn how long a request takes, which matters only to the product's timers */
    public Turns(StoreKind kind, Duration turn) {
        this.kind = kind;
        this.turnNanos = turn.toNanos();
    }

    /** For the nodes that start after this, as the next two are. Otherwise each has its own. */
    public Turns onOneMachine(boolean shared) {
        oneMachine = shared;
        return this;
    }

    public Turns with(Settings chosen) {
        settings = chosen;
        return this;
    }

    /** Such as to give them sources to follow. */
    public Turns adjusting(UnaryOperator<NodeContext> contexts) {
        adjustment = contexts;
        return this;
    }

    /** No server gets such a message. */
    public Turns losing(Class<? extends Message> kind) {
        lost = message -> kind.isInstance(Smile.read(message, Message.class));
        return this;
    }

    /** Nodes are started, and turns counted, only inside the script. */
    public void run(Consumer<Turns> script) {
        world.runUntil(user.launch(() -> script.accept(this)));
    }

    public World world() {
        return world;
    }

    /** The scheduler of the script. */
    public SimulatedProcess user() {
        return user;
    }

    /** The store's objects and the lake's, with no delay and not counted. */
    public ObjectStore objects() {
        return objects;
    }

    public Node startServer() {
        return startServer(FeatureLevel.NEWEST);
    }

    public Node startServer(int level) {
        String name = "server-" + servers.size();
        NodeContext context = contextOf(name);
        Server server = new Server(context, name, IMPORTS, new Membership() {
            @Override
            public int agreedLevel() {
                return level;
            }
        });
        servers.put(name, server);
        on(context, () -> {
            server.start();
            return true;
        });
        return new Node(context, server);
    }

    public Worker startWorker(int slots) {
        String name = "worker-" + workers.size();
        NodeContext context = contextOf(name).reachableAt(name);
        Worker worker = new Worker(context, name, slots);
        workers.put(name, worker);
        on(context, () -> {
            worker.start();
            return true;
        });
        return worker;
    }

    /** A node's code must run on that node's own threads, as a request to it does. */
    public <T> T on(NodeContext node, Supplier<T> work) {
        return running().await(node.scheduler().fork(work));
    }

    public Count count(Runnable operation) {
        awaitNextTurn();
        long before = turn();
        sent.clear();
        operation.run();
        return new Count(
                turn() - before,
                sent.stream()
                        .map(one -> new Request(one.turn - before + 1, one.sender, one.verb, one.subject, one.bytes))
                        .toList());
    }

    /** One round trip of the calling thread to something other than the store, such as a catalog. */
    public void take(String verb, String subject) {
        sent.add(new Request(turn(), running().name(), verb, subject, 0));
        awaitNextTurn();
    }

    /** The cluster's store as a process sees it, behind the product's own guards. */
    public ObjectStore storeOf(SimulatedProcess process) {
        ObjectStore distant = new Distant();
        if (kind == StoreKind.FOLDER) {
            return new NearStore(distant);
        }
        StoreConfig wanted = StoreConfig.of(StoreConfig.address("s3://store/?endpoint=http://store.invalid"));
        return Stores.joined(Stores.establish(wanted, _ -> distant, running()), _ -> distant, process);
    }

    private NodeContext contextOf(String name) {
        SimulatedProcess process = new SimulatedProcess(world, faults, name);
        processes.put(name, process);
        process.setMachine(oneMachine ? "shared" : name);
        return adjustment.apply(new NodeContext(
                process,
                storeOf(process),
                new ReadCache(process, Long.MAX_VALUE),
                new Wire(),
                new SimpleMeterRegistry(),
                settings));
    }

    private SimulatedProcess running() {
        return processes.values().stream()
                .filter(SimulatedProcess::isRunning)
                .findFirst()
                .orElse(user);
    }

    private long turn() {
        return world.nanos() / turnNanos;
    }

    private void awaitNextTurn() {
        running().sleep(Duration.ofNanos(turnNanos - world.nanos() % turnNanos));
    }

    private final class Wire implements Transport {
        @Override
        public byte[] call(String url, byte[] message, Duration timeout) {
            return send(url, lost.test(message) ? null : servers.get(url), timeout, server -> server.handle(message));
        }

        @Override
        public byte[] askWorker(String url, byte[] message, Duration timeout) {
            return send(url, workers.get(url), timeout, worker -> worker.handle(message, Allowance.CLAIMED));
        }

        private <N> byte[] send(String url, @Nullable N node, Duration timeout, Function<N, byte[]> handler) {
            if (node != null) {
                CompletableFuture<byte[]> reply =
                        Objects.requireNonNull(processes.get(url)).fork(() -> handler.apply(node));
                if (running().awaitDone(reply, timeout)) {
                    return running().await(reply);
                }
            }
            throw ErrorCode.UNAVAILABLE.error("No reply from " + url);
        }
    }

    private final class Distant extends ForwardingStore {
        Distant() {
            super(objects);
        }

        @Override
        protected ObjectStore holder(String location) {
            return new ForwardingStore(objects) {
                @Override
                protected <T> T around(RequestKind verb, Supplier<T> request, ToLongFunction<T> bytes) {
                    take(verb.label(), location);
                    return request.get();
                }

                @Override
                protected <T> T around(RequestKind verb, long bytes, Supplier<T> request) {
                    sent.add(new Request(turn(), running().name(), verb.label(), location, bytes));
                    awaitNextTurn();
                    return request.get();
                }
            };
        }

        @Override
        public List<ObjectInfo> list(String folder, int limit) {
            return holder(folder).list(folder, limit);
        }

        @Override
        public ListPage page(String folder, String from, int limit) {
            return holder(folder).page(folder, from, limit);
        }

        @Override
        public List<ObjectInfo> listAfter(String folder, String after, int limit) {
            return holder(folder).listAfter(folder, after, limit);
        }

        @Override
        public void delete(List<String> locations) {
            locations.stream().findFirst().ifPresent(first -> holder(first).delete(locations));
        }

        @Override
        public Optional<ObjectEnd> readEnd(String location, int bytes) {
            return objects.stat(location).map(info -> {
                long length = Math.min(bytes, info.size());
                return new ObjectEnd(info, read(new Slice(location, info.size() - length, length)));
            });
        }

        @Override
        public boolean copyWithin(ObjectInfo original, String location) {
            take("copy", location);
            objects.put(location, objects.get(original.location()));
            return true;
        }

        @Override
        public Capabilities capabilitiesOf(String location) {
            return kind.capabilities;
        }

        @Override
        public String uriOf(String location) {
            return Locations.isUri(location) ? location : "s3://store/" + location;
        }
    }
}
