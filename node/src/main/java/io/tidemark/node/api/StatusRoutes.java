package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.metrics.CommitLatencies;
import io.tidemark.node.metrics.CommitLatencies.Sample;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The status page, and the routes that exist for it. Its files hold no data, so they need no token. */
record StatusRoutes(Server server, HttpTransport transport, Scheduler scheduler, CommitLatencies latencies) {
    private static final long WINDOW_MILLIS = Duration.ofMinutes(10).toMillis();
    private static final long STEP_MILLIS = Duration.ofSeconds(2).toMillis();
    private static final int PARALLEL_PROBES = 16;
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final String PAGE_POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private record Build(String index, long start, long end) {
        boolean includes(Sample sample) {
            return start <= sample.timeMillis() && sample.timeMillis() < end;
        }
    }

    List<Route> routes() {
        return List.of(
                file("/", "index.html", "text/html"),
                file("/status.css", "status.css", "text/css"),
                file("/status.js", "status.js", "text/javascript"),
                file("/view.js", "view.js", "text/javascript"),
                file("/plot.js", "plot.js", "text/javascript"),
                file("/lookup.js", "lookup.js", "text/javascript"),
                file("/api.js", "api.js", "text/javascript"),
                file("/icon.svg", "icon.svg", "image/svg+xml"),
                file("/openapi.yaml", "openapi.yaml", "application/yaml"),
                Route.json("GET", "/v1/nodes", Lane.CONTROL, _ -> Map.of("nodes", nodes())),
                Route.json("GET", Paths.TABLE + "/commit-latency", Lane.CONTROL, this::commitLatency));
    }

    private static Route file(String path, String resource, String mediaType) {
        return Route.of("GET", path, Lane.PROBE, exchange -> {
                    try (InputStream input =
                            StatusRoutes.class.getResourceAsStream("/io/tidemark/node/web/" + resource)) {
                        exchange.setHeader("Content-Security-Policy", PAGE_POLICY);
                        exchange.send(mediaType + "; charset=utf-8", input.readAllBytes());
                    }
                })
                .withoutToken();
    }

    private List<ObjectNode> nodes() {
        List<ObjectNode> nodes = new ArrayList<>(scheduler.map(
                server.serverUrls(),
                PARALLEL_PROBES,
                url -> Json.object()
                        .put("name", URI.create(url).getAuthority())
                        .put("role", "server")
                        .put("url", url)
                        .put("up", transport.healthy(url, PROBE_TIMEOUT))));
        Map<String, String> setAside = server.board().setAside();
        Stream.concat(server.board().workers().stream(), setAside.keySet().stream())
                .distinct()
                .sorted()
                .forEach(name -> nodes.add(Json.object()
                        .put("name", name)
                        .put("role", "worker")
                        .put("up", true)
                        .put("set_aside", setAside.get(name))));
        return nodes;
    }

    private ObjectNode commitLatency(Exchange exchange) {
        TableState table = server.table(Paths.table(exchange));
        long now = scheduler.nowMillis() + 1;
        ObjectNode view = Json.object().put("now_ms", now);
        ArrayNode points = view.putArray("points");
        latencies.between(table.name(), now - WINDOW_MILLIS, now).stream()
                .collect(Collectors.groupingBy(
                        sample -> sample.timeMillis() / STEP_MILLIS * STEP_MILLIS, TreeMap::new, Collectors.toList()))
                .forEach((time, samples) -> points.add(summary(samples).put("time_ms", time)));
        List<Build> builds = builds(table, now);
        ArrayNode views = view.putArray("builds");
        for (Build build : builds) {
            List<Sample> before = latencies.between(table.name(), build.start() - WINDOW_MILLIS, build.start()).stream()
                    .filter(sample -> builds.stream().noneMatch(other -> other.includes(sample)))
                    .toList();
            views.addObject()
                    .put("index", build.index())
                    .put("start_ms", build.start())
                    .put("end_ms", build.end())
                    .<ObjectNode>set("before", summary(before))
                    .set("during", summary(latencies.between(table.name(), build.start(), build.end())));
        }
        return view;
    }

    /** Leaves out those that ended before the oldest retained event. */
    private static List<Build> builds(TableState table, long now) {
        List<Build> builds = new ArrayList<>();
        for (Index index : table.indexes().values()) {
            Event outcome = table.history().get(index.outcome());
            if (index.building() || outcome != null) {
                builds.add(new Build(
                        index.name(), index.plan().timeMillis(), outcome == null ? now : outcome.timeMillis()));
            }
        }
        return builds;
    }

    private static ObjectNode summary(List<Sample> samples) {
        return Json.object()
                .put("commits", samples.size())
                .put("p99_ms", CommitLatencies.p99(samples).orElse(null));
    }
}
