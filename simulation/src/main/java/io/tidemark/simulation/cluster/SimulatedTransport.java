package io.tidemark.simulation.cluster;

import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.identity.PeerIntroductions;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Network;
import io.tidemark.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One process's calls to other nodes, with the product's own introductions. */
final class SimulatedTransport implements Transport, PeerIntroductions.Wire {
    private final SimulatedProcess process;
    private final Oddity oddity;
    private final Network network;
    private final Function<String, Machine> machines;
    private final PeerIntroductions introductions;

    SimulatedTransport(
            SimulatedProcess process,
            Oddity oddity,
            Network network,
            Function<String, Machine> machines,
            Proofs proofs) {
        this.process = process;
        this.oddity = oddity;
        this.network = network;
        this.machines = machines;
        this.introductions = new PeerIntroductions(proofs, this, process);
    }

    @Override
    public byte[] call(String url, byte[] message, Duration timeout) {
        return oddity.hear(
                message,
                introductions.call(
                        url,
                        timeout,
                        (pass, left) -> send(url, "message", left, machine -> machine.receiveAsServer(pass, message))));
    }

    @Override
    public byte[] askWorker(String url, byte[] message, Duration timeout) {
        return introductions.askForPieces(
                url,
                timeout,
                (pass, left) -> send(url, "piece", left, machine -> machine.receiveAsWorker(pass, message)));
    }

    @Override
    public byte[] introduce(String url, byte[] message, Duration timeout) {
        return send(url, "introduction", timeout, machine -> machine.receiveIntroduction(message));
    }

    private <T> T send(String url, String what, Duration timeout, Function<Machine, CompletableFuture<T>> receiver) {
        Call call = new Call(process.name(), url, Call.Verb.ASK, what);
        return network.send(process, call, timeout, () -> receiver.apply(machines.apply(url)));
    }
}
