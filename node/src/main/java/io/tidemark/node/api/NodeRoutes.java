package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.node.access.Principal;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.roster.Roster;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's nodes as this server sees them, and those that it has stopped hearing from. */
record NodeRoutes(Server server, HttpTransport transport, Scheduler scheduler, Roster roster) {
    private static final int PARALLEL_PROBES = 16;
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    List<Route> routes() {
        return List.of(Route.json(
                        "GET",
                        "/v1/nodes",
                        Lane.CONTROL,
                        exchange -> view(exchange.visit().caller()))
                .hidingOtherTables());
    }

    private Object view(Principal caller) {
        return Map.of("nodes", nodes(caller), "gone", gone(), "sees_all_tables", caller.seesAllTables());
    }

    private List<ObjectNode> nodes(Principal caller) {
        Map<String, Roster.Member> byUrlOrName = roster.present().stream()
                .flatMap(member -> Stream.of(
                                member.nodeHeader().serverUrl(),
                                member.nodeHeader().name())
                        .map(key -> Map.entry(key, member)))
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        Map.Entry::getValue,
                        (one, other) -> one.lastHeardNanos() > other.lastHeardNanos() ? one : other));
        List<ObjectNode> nodes = new ArrayList<>(scheduler.map(
                server.serverUrls(),
                PARALLEL_PROBES,
                url -> described(
                                byUrlOrName.get(url) instanceof Roster.Member known
                                        ? known.nodeHeader().name()
                                        : URI.create(url).getAuthority(),
                                "server",
                                byUrlOrName.get(url))
                        .put("url", url)
                        .put("up", transport.healthy(url, PROBE_TIMEOUT))));
        nodes.removeIf(node ->
                !node.path("up").asBoolean() && !roster.expects(node.path("url").asText()));
        Map<String, String> setAside = new HashMap<>(server.board().setAside());
        if (!caller.seesAllTables()) {
            // The reason may name a table's file.
            setAside.replaceAll((_, _) -> "its tasks fail");
        }
        Stream.concat(server.board().workersAndStandbys().stream(), setAside.keySet().stream())
                .distinct()
                .sorted()
                .forEach(name -> nodes.add(described(name, "worker", byUrlOrName.get(name.replaceFirst("#\\w+$", "")))
                        .put("up", true)
                        .put("set_aside", setAside.get(name))));
        return nodes;
    }

    private List<ObjectNode> gone() {
        return roster.gone().stream()
                .map(member -> described(
                                member.nodeHeader().name(), member.nodeHeader().serves() ? "server" : "worker", member)
                        .put(
                                "last_heard",
                                Instant.ofEpochMilli(member.lastHeardMillis()).toString()))
                .toList();
    }

    private static ObjectNode described(String name, String role, Roster.@Nullable Member member) {
        ObjectNode view = Json.object().put("name", name).put("role", role);
        return member == null
                ? view
                : view.put("release", member.nodeHeader().release())
                        .put("feature_level", member.nodeHeader().level())
                        .put(
                                "first_heard",
                                Instant.ofEpochMilli(member.firstHeardMillis()).toString());
    }
}
