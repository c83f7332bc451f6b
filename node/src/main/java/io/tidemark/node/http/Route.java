package io.tidemark.node.http;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/**
 * One method on one path.
 *
 * @param path a template such as {@code /v1/tables/{table}}, or a prefix that ends in {@code /*}
 * @param query the query parameters that it takes; a prefix route takes any
 * @param open whether it needs no token
 */
public record Route(String method, String path, Lane lane, List<String> query, boolean open, Action action) {
    public static final String ANY_METHOD = "*";

    /** Replies through the exchange. The reply is complete only if this returns normally. */
    @FunctionalInterface
    public interface Action {
        void handle(Exchange exchange) throws IOException;
    }

    public static Route of(String method, String path, Lane lane, Action action) {
        return new Route(method, path, lane, List.of(), false, action);
    }

    /** A route that replies with what the function returns, as JSON. */
    public static Route json(String method, String path, Lane lane, Function<Exchange, Object> reply) {
        return of(method, path, lane, exchange -> exchange.sendJson(reply.apply(exchange)));
    }

    public Route withQuery(String... names) {
        return new Route(method, path, lane, List.of(names), open, action);
    }

    public Route withoutToken() {
        return new Route(method, path, lane, query, true, action);
    }

    /** HEAD is a GET whose body is left out, so it is not offered where making that body reads a whole table. */
    boolean takes(String requested) {
        return method.equals(requested)
                || method.equals(ANY_METHOD)
                || (method.equals("GET") && requested.equals("HEAD") && lane != Lane.SCAN);
    }

    boolean isPrefix() {
        return path.endsWith("/*");
    }
}
