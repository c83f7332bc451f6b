package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.roster.NodeHeader;
import io.tidemark.node.roster.Roster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Tells a client whether any server still works on its calls. Behind one address it cannot probe the server that took
 * them, so whichever one it reaches asks the others.
 */
final class RunningCalls {
    /** A call's own id, or in a question the ids that are asked about. So a proxy that drops it gets no answer either. */
    private static final String HEADER = "Tidemark-Call";

    private static final String PEER_PATH = "/internal/v1/calls";
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration LATELY = Duration.ofMinutes(1);

    private final HttpTransport transport;
    private final Scheduler scheduler;
    private final Roster roster;
    private final Set<String> running = ConcurrentHashMap.newKeySet();

    RunningCalls(HttpTransport transport, Scheduler scheduler, Roster roster) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.roster = roster;
    }

    /** The same routes, which now note their calls, and those that ask about them. */
    List<Route> among(List<Route> routes) {
        return Stream.concat(
                        routes.stream().map(this::noting),
                        Stream.of(
                                Route.json("GET", "/v1/calls", Lane.CONTROL, this::answer)
                                        .hidingOtherTables(),
                                HttpTransport.route(PEER_PATH, ids -> encode(runningHere(decode(ids))))))
                .toList();
    }

    private Route noting(Route route) {
        return route.running(exchange -> {
            Optional<String> id = exchange.header(HEADER).filter(running::add);
            try {
                route.action().handle(exchange);
            } finally {
                id.ifPresent(running::remove);
            }
        });
    }

    private Object answer(Exchange exchange) {
        List<String> asked = List.of(exchange.header(HEADER)
                .orElseThrow(() -> ErrorCode.INVALID.error("Missing header " + HEADER))
                .split(","));
        List<String> here = runningHere(asked);
        List<NodeHeader> peers = here.size() == asked.size()
                ? List.of()
                : roster.present().stream()
                        .map(Roster.Member::nodeHeader)
                        .filter(NodeHeader::serves)
                        .toList();
        List<Optional<List<String>>> replies =
                scheduler.map(peers, Math.max(1, peers.size()), peer -> ask(peer, asked));
        List<String> found = Stream.concat(
                        here.stream(), replies.stream().flatMap(reply -> reply.orElse(List.of()).stream()))
                .distinct()
                .toList();
        return Map.of("running", found, "silent_server", replies.contains(Optional.empty()) || serverLeftLately());
    }

    private Optional<List<String>> ask(NodeHeader peer, List<String> ids) {
        try {
            return Optional.of(decode(transport.call(peer.serverUrl(), PEER_PATH, encode(ids), PEER_TIMEOUT)));
        } catch (TidemarkException noAnswer) {
            return Optional.empty();
        }
    }

    private boolean serverLeftLately() {
        return roster.gone().stream()
                .anyMatch(member -> member.nodeHeader().serves()
                        && scheduler.since(member.lastHeardNanos()).compareTo(LATELY) < 0);
    }

    private List<String> runningHere(List<String> ids) {
        return ids.stream().filter(running::contains).toList();
    }

    private static byte[] encode(List<String> ids) {
        return String.join(",", ids).getBytes(StandardCharsets.UTF_8);
    }

    private static List<String> decode(byte[] ids) {
        return ids.length == 0 ? List.of() : List.of(new String(ids, StandardCharsets.UTF_8).split(","));
    }
}
