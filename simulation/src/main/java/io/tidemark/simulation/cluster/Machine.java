package io.tidemark.simulation.cluster;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.identity.PeerAuthenticator;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.engine.cluster.panel.Panelist;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.migrate.AllMigrations;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.ClusterStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.RememberedStore;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A server or a worker, through all its restarts. */
public final class Machine {
    private static final Duration START_RETRY = Duration.ofMillis(200);

    private final Cluster cluster;
    private final String name;
    private final int workerSlots;
    private final Oddity oddity;
    private SimulatedProcess process;
    private Duration clockError = Duration.ZERO;
    private @Nullable Server server;
    private @Nullable Worker worker;
    private @Nullable UnaryOperator<byte[]> calls;
    private @Nullable PeerAuthenticator authenticator;
    private Runnable shutdown = () -> {};
    private final Map<String, Long> checkedInstants = new HashMap<>();

    /** With no slots it is a server. */
    Machine(Cluster cluster, String name, int workerSlots, Oddity oddity) {
        this.oddity = oddity;
        this.cluster = cluster;
        this.name = name;
        this.workerSlots = workerSlots;
        this.process = cluster.newProcess(name);
        boot();
    }

    public String name() {
        return name;
    }

    public SimulatedProcess process() {
        return process;
    }

    public void crash() {
        cluster.world().note(() -> name + " crashes");
        process.kill();
    }

    public void shutDown() {
        cluster.world().note(() -> name + " shuts down");
        SimulatedProcess ending = process;
        ending.launch(shutdown).thenRun(ending::kill);
    }

    /** Starts a new process, which remembers nothing, unless one is running. */
    public void restart() {
        if (!process.alive()) {
            cluster.world().note(() -> name + " restarts");
            process = cluster.newProcess(name);
            process.setClockError(clockError);
            boot();
        }
    }

    public void setClockError(Duration error) {
        cluster.world().note(() -> name + "'s clock is off by " + error);
        clockError = error;
        process.setClockError(error);
    }

    <T> CompletableFuture<T> receive(BiFunction<Server, Scheduler, T> request) {
        return receive(server, request);
    }

    CompletableFuture<byte[]> receiveIntroduction(byte[] message) {
        return receive(authenticator, (listening, host) -> listening.answer(message));
    }

    CompletableFuture<Optional<byte[]>> receiveAsServer(String pass, byte[] message) {
        return receive(
                calls, (listening, host) -> ifAdmitted(peers -> peers.admits(pass), () -> listening.apply(message)));
    }

    CompletableFuture<Optional<byte[]>> receiveAsWorker(String pass, byte[] message) {
        return receive(
                worker,
                (listening, host) ->
                        ifAdmitted(peers -> peers.admitsToPieces(pass), () -> listening.handle(message, _ -> {})));
    }

    private Optional<byte[]> ifAdmitted(Predicate<PeerAuthenticator> admits, Supplier<byte[]> reply) {
        return authenticator != null && admits.test(authenticator) ? Optional.of(reply.get()) : Optional.empty();
    }

    private <N, T> CompletableFuture<T> receive(@Nullable N listening, BiFunction<N, Scheduler, T> request) {
        SimulatedProcess host = process;
        return listening != null && host.alive()
                ? host.fork(() -> request.apply(listening, host))
                : CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error(name + " refuses the connection"));
    }

    private void boot() {
        ObjectStore plain = cluster.storeOf(process);
        ObjectStore store = cluster.asANodeSees(plain, oddity);
        Proofs proofs = new Proofs(store, process);
        authenticator = new PeerAuthenticator(proofs, name, process);
        NodeContext node = cluster.contextOf(process, oddity, store, proofs);
        Runnable start;
        if (workerSlots == 0) {
            Server started = new Server(
                    node,
                    name,
                    Cluster.IMPORTS,
                    new Membership() {
                        @Override
                        public int agreedLevel() {
                            return cluster.levelAgreedBy(name);
                        }
                    },
                    LogMemory.NONE,
                    new AllMigrations());
            server = started;
            calls = started::handle;
            start = started::start;
            shutdown = () -> {
                started.handOver();
                started.close();
            };
            checkedInstants.clear();
            process.afterEachStep(() -> started.knownTables().forEach(this::checkHistory));
        } else {
            Worker started = new Worker(node.reachableAt(name), name, workerSlots);
            worker = started;
            calls = new Panelist(node)::handle;
            start = started::start;
            shutdown = () -> {
                started.handOver();
                started.close();
            };
        }
        process.launch(() -> {
            if (plain instanceof ClusterStore several) {
                while (!Client.succeeds(
                        workerSlots == 0 ? () -> several.acquire(() -> RememberedStore.NONE) : several::acquireOnUse)) {
                    node.scheduler().sleep(START_RETRY);
                }
                if (workerSlots == 0) {
                    several.keepRenewing();
                } else {
                    several.keepWatching(proofs::hasAServer);
                }
            }
            while (!Client.succeeds(start)) {
                node.scheduler().sleep(START_RETRY);
            }
        });
    }

    private void checkHistory(TableState seen) {
        long checkedInstant = checkedInstants.getOrDefault(seen.id(), 0L);
        if (seen.instant() != checkedInstant) {
            Violation.unless(seen.instant() > checkedInstant, () -> name + " went back to instant " + seen.instant());
            checkedInstants.put(seen.id(), seen.instant());
            cluster.oracleOf(seen.id()).checkServerState(name, seen);
        }
    }
}
