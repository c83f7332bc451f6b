package io.tidemark.simulation.cluster;

import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.identity.Acquaintances;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.engine.cluster.rpc.ServerDirectory;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Network;
import io.tidemark.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One process's calls to other nodes, with the product's own introductions. */
final class SimulatedTransport implements Transport, Acquaintances.Wire {
    private final SimulatedProcess process;
    private final Oddity oddity;
    private final Network network;
    private final Function<String, Machine> machines;
    private final Acquaintances acquaintances;

    SimulatedTransport(
            SimulatedProcess process,
            Oddity oddity,
            Network network,
            Function<String, Machine> machines,
            Proofs proofs,
            ServerDirectory directory) {
        this.process = process;
        this.oddity = oddity;
        this.network = network;
        this.machines = machines;
        this.acquaintances = new Acquaintances(proofs, directory, this, process);
    }

    @Override
    public byte[] call(String url, byte[] message, Duration timeout) {
        return oddity.hear(
                message,
                acquaintances.callServer(
                        url,
                        timeout,
                        (pass, left) -> send(
                                url,
                                "message",
                                left,
                                machine -> machine.receiveAsServer(pass.orElseThrow(), message))));
    }

    @Override
    public byte[] askWorker(String url, byte[] message, Duration timeout) {
        return acquaintances.callWorker(
                url,
                timeout,
                (pass, left) ->
                        send(url, "piece", left, machine -> machine.receiveAsWorker(pass.orElseThrow(), message)));
    }

    @Override
    public Optional<byte[]> introduce(String url, byte[] message, Duration timeout) {
        return Optional.of(send(url, "introduction", timeout, machine -> machine.receiveIntroduction(message)));
    }

    @Override
    public List<String> directoryOf(String url, Duration timeout) {
        throw new UnsupportedOperationException("No simulated node is of an older release");
    }

    private <T> T send(String url, String what, Duration timeout, Function<Machine, CompletableFuture<T>> receiver) {
        Call call = new Call(process.name(), url, Call.Verb.ASK, what);
        return network.send(process, call, timeout, () -> receiver.apply(machines.apply(url)));
    }
}
