package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.metrics.CommitLatencies;
import io.tidemark.timeline.state.TableState;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** The status page, and the route that exists for it. Its files hold no data, so they need no token. */
record StatusRoutes(Server server, Scheduler scheduler, CommitLatencies latencies) {
    private static final long STEP_MILLIS = Duration.ofSeconds(2).toMillis();
    private static final String PAGE_POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    private static final List<String> SCRIPTS =
            List.of("answer", "api", "indexes", "lookup", "nodes", "plot", "status", "table", "view");

    List<Route> routes() {
        List<Route> routes = new ArrayList<>(List.of(
                file("/", "index.html", "text/html"),
                file("/status.css", "status.css", "text/css"),
                file("/icon.svg", "icon.svg", "image/svg+xml"),
                file("/openapi.yaml", "openapi.yaml", "application/yaml"),
                Route.json("GET", Paths.TABLE + "/commit-latency", Lane.CONTROL, this::commitLatency)));
        SCRIPTS.forEach(name -> routes.add(file("/" + name + ".js", name + ".js", "text/javascript")));
        return routes;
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

    private ObjectNode commitLatency(Exchange exchange) {
        TableState table = CurrentTable.asRead(server, Paths.table(exchange));
        long now = scheduler.nowMillis() + 1;
        ObjectNode view = Json.object().put("now_ms", now);
        ArrayNode points = view.putArray("points");
        latencies.latest(table).stream()
                .filter(sample -> sample.timeMillis() >= now - CommitLatencies.WINDOW.toMillis())
                .collect(Collectors.groupingBy(
                        sample -> sample.timeMillis() / STEP_MILLIS * STEP_MILLIS, TreeMap::new, Collectors.toList()))
                .forEach((time, samples) ->
                        points.add(summary(CommitLatencies.histogramOf(samples)).put("time_ms", time)));
        ArrayNode views = view.putArray("builds");
        for (CommitLatencies.Around around : latencies.aroundBuilds(table)) {
            views.addObject()
                    .put("index", around.build().index())
                    .put("start_ms", around.build().start())
                    .put("end_ms", Math.min(now, around.build().end()))
                    .<ObjectNode>set("before", summary(around.before()))
                    .set("during", summary(around.during()));
        }
        return view;
    }

    private static ObjectNode summary(Histogram micros) {
        return Json.object()
                .put("commits", micros.getTotalCount())
                .put("p99_ms", micros.getTotalCount() == 0 ? null : micros.getValueAtPercentile(99) / 1000.0);
    }
}
