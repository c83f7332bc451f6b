package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.identity.Acquaintances;
import io.tidemark.engine.cluster.identity.Doorkeeper;
import io.tidemark.engine.cluster.identity.OlderWorkers;
import io.tidemark.engine.cluster.identity.Proofs;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Keeps every internal route from callers that have not shown that they use this node's store. */
public final class PeerGate {
    private final Doorkeeper doorkeeper;
    private final Acquaintances acquaintances;
    private final OlderWorkers olderWorkers;
    private final UnaryOperator<String> serverUrlOf;
    /** By their descriptions, which differ after each restart. */
    private final Set<String> olderServers = ConcurrentHashMap.newKeySet();

    /** @param serverUrlOf takes a node's description, and gives nothing for one that is only a worker */
    public PeerGate(
            Proofs proofs, Acquaintances acquaintances, Scheduler scheduler, UnaryOperator<String> serverUrlOf) {
        this.doorkeeper = new Doorkeeper(proofs, scheduler);
        this.acquaintances = acquaintances;
        this.olderWorkers = new OlderWorkers(proofs, scheduler);
        this.serverUrlOf = serverUrlOf;
    }

    /** The same routes, and one for introductions. */
    public List<Route> guarding(List<Route> routes) {
        return Stream.concat(
                        routes.stream().map(route -> route.lane() == Lane.INTERNAL ? guarded(route) : route),
                        Stream.of(HttpTransport.route(HttpTransport.INTRODUCTION_PATH, doorkeeper::answer)))
                .toList();
    }

    private Route guarded(Route route) {
        return route.withQuery(HttpTransport.PASS).running(exchange -> {
            Optional<String> pass = exchange.query(HttpTransport.PASS);
            if (pass.filter(doorkeeper::admits).isPresent()) {
                route.action().handle(exchange);
            } else if (pass.isPresent()
                    || exchange.header(HttpTransport.INTRODUCES_HEADER).isPresent()) {
                throw ErrorCode.REFUSED.error("The caller must introduce itself to this process");
            } else {
                answerOlderNode(route, exchange);
            }
        });
    }

    private void answerOlderNode(Route route, Exchange exchange) throws IOException {
        Protocol.check(exchange.header(Protocol.HEADER), exchange.clientAddress());
        String caller = exchange.header(HttpTransport.CARD_HEADER).orElse("");
        Optional<Boolean> verdict = olderWorkers.verdictOn(caller);
        if (!caller.isEmpty() && verdict.orElseGet(() -> isOlderServer(caller))) {
            route.action().handle(exchange);
        } else if (!caller.isEmpty() && verdict.isEmpty() && route.path().equals(HttpTransport.PATH)) {
            HttpTransport.route(message -> olderWorkers.handle(caller, message))
                    .action()
                    .handle(exchange);
        } else {
            throw ErrorCode.UNAVAILABLE.error("The caller has not shown that it uses this node's store");
        }
    }

    private boolean isOlderServer(String caller) {
        if (olderServers.contains(caller)) {
            return true;
        }
        String url = serverUrlOf.apply(caller);
        if (!url.isEmpty() && acquaintances.isOlderServer(url)) {
            olderServers.add(caller);
        }
        return olderServers.contains(caller);
    }
}
