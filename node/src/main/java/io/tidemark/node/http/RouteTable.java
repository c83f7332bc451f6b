package io.tidemark.node.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.pathmap.MatchedResource;
import org.eclipse.jetty.http.pathmap.PathMappings;
import org.eclipse.jetty.http.pathmap.PathSpec;
import org.eclipse.jetty.http.pathmap.ServletPathSpec;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;
import org.eclipse.jetty.util.URIUtil;

/** Finds the route of a request. */
final class RouteTable {
    record Match(Route route, Map<String, String> pathParameters) {}

    private final PathMappings<List<Route>> byPath = new PathMappings<>();

    RouteTable(List<Route> routes) {
        routes.stream().collect(Collectors.groupingBy(Route::path)).forEach((path, methods) -> {
            PathSpec spec = methods.getFirst().isPrefix() ? new ServletPathSpec(path) : new UriTemplatePathSpec(path);
            byPath.put(spec, methods);
        });
    }

    Optional<Match> find(String method, String path) {
        MatchedResource<List<Route>> matched = byPath.getMatched(path);
        if (matched == null) {
            return Optional.empty();
        }
        Map<String, String> parameters = new HashMap<>();
        if (matched.getPathSpec() instanceof UriTemplatePathSpec template) {
            template.getPathParams(path).forEach((name, value) -> parameters.put(name, URIUtil.decodePath(value)));
        }
        return matched.getResource().stream()
                .filter(route -> route.takes(method))
                .findFirst()
                .map(route -> new Match(AuthorizedRequest.byTable(route, parameters.get("table")), parameters));
    }
}
