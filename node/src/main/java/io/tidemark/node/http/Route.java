package io.tidemark.node.http;

import io.tidemark.node.access.Access;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/**
 * One method on one path.
 *
 * @param path a template such as {@code /v1/tables/{table}}, or a prefix that ends in {@code /*}
 * @param query the query parameters that it takes; a prefix route takes any
 * @param access what its caller needs. Unless the route says otherwise, only an administrator may do more than GET.
 */
public record Route(String method, String path, Lane lane, List<String> query, Access access, Action action) {
    public static final String ANY_METHOD = "*";

    /** Replies through the exchange. The reply is complete only if this returns normally. */
    @FunctionalInterface
    public interface Action {
        void handle(Exchange exchange) throws IOException;
    }

    public static Route of(String method, String path, Lane lane, Action action) {
        Access access = lane == Lane.INTERNAL ? Access.NODE : method.equals("GET") ? Access.READ : Access.ADMIN;
        return new Route(method, path, lane, List.of(), access, action);
    }

    /** A route that replies with what the function returns, as JSON. */
    public static Route json(String method, String path, Lane lane, Function<Exchange, Object> reply) {
        return of(method, path, lane, exchange -> exchange.sendJson(reply.apply(exchange)));
    }

    public Route withQuery(String... names) {
        return new Route(method, path, lane, List.of(names), access, action);
    }

    public Route withoutToken() {
        return needing(Access.NONE);
    }

    public Route needing(Access needed) {
        return new Route(method, path, lane, query, needed, action);
    }

    public Route running(Action other) {
        return new Route(method, path, lane, query, access, other);
    }

    public boolean open() {
        return access == Access.NONE;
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
