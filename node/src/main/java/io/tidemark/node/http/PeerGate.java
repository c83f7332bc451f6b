package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.identity.PeerAuthenticator;
import io.tidemark.engine.cluster.identity.Proofs;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Keeps every internal route from callers that have not shown that they use this node's store. */
public final class PeerGate {
    private static final int LONGEST_INTRODUCTION = 4096;

    private final PeerAuthenticator authenticator;

    public PeerGate(Proofs proofs, String url, Scheduler scheduler) {
        this.authenticator = new PeerAuthenticator(proofs, url, scheduler);
    }

    /** The same routes, and one for introductions. */
    public List<Route> guarding(List<Route> routes) {
        return Stream.concat(
                        routes.stream().map(route -> route.lane() == Lane.INTERNAL ? guarded(route) : route),
                        Stream.of(introductions()))
                .toList();
    }

    /** Its caller has proved nothing yet, so it does not get the limit of a node's messages. */
    private Route introductions() {
        Route route = HttpTransport.route(HttpTransport.INTRODUCTION_PATH, authenticator::answer);
        return route.running(exchange -> {
            if (exchange.header("Content-Length").map(Long::parseLong).orElse(Long.MAX_VALUE) > LONGEST_INTRODUCTION) {
                Protocol.check(exchange.header(Protocol.HEADER), exchange.clientAddress());
                throw ErrorCode.TOO_LARGE.error(
                        "An introduction must state a length of up to " + LONGEST_INTRODUCTION + " bytes");
            }
            route.action().handle(exchange);
        });
    }

    private Route guarded(Route route) {
        Predicate<String> admits =
                route.path().equals(HttpTransport.WORKER_PATH) ? authenticator::admitsToPieces : authenticator::admits;
        return route.withQuery(HttpTransport.PASS).running(exchange -> {
            if (exchange.query(HttpTransport.PASS).filter(admits).isEmpty()) {
                Protocol.check(exchange.header(Protocol.HEADER), exchange.clientAddress());
                throw ErrorCode.REFUSED.error("The caller must introduce itself to this process");
            }
            route.action().handle(exchange);
        });
    }
}
