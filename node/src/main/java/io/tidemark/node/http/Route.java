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
 * @param byTable it shows a caller nothing of other tables, so a token for some tables may call it. That is so if its path has
 *     {@code {table}}, which is then checked before it runs. Any other route must say so.
 */
public record Route(
        String method, String path, Lane lane, List<String> query, Access access, boolean byTable, Action action) {
    public static final String ANY_METHOD = "*";

    /** Replies through the exchange. The reply is complete only if this returns normally. */
    @FunctionalInterface
    public interface Action {
        void handle(Exchange exchange) throws IOException;
    }

    public static Route of(String method, String path, Lane lane, Action action) {
        Access access = lane == Lane.INTERNAL ? Access.NODE : method.equals("GET") ? Access.READ : Access.ADMIN;
        return new Route(method, path, lane, List.of(), access, path.contains("{table}"), action);
    }

    /** A route that replies with what the function returns, as JSON. */
    public static Route json(String method, String path, Lane lane, Function<Exchange, Object> reply) {
        return of(method, path, lane, exchange -> exchange.sendJson(reply.apply(exchange)));
    }

    public Route withQuery(String... names) {
        return new Route(method, path, lane, List.of(names), access, byTable, action);
    }

    public Route withoutToken() {
        return needing(Access.NONE);
    }

    public Route needing(Access needed) {
        return new Route(method, path, lane, query, needed, byTable, action);
    }

    /** For a route that tells of no table, or itself leaves out those that its caller may not see. */
    public Route hidingOtherTables() {
        return new Route(method, path, lane, query, access, true, action);
    }

    public Route running(Action other) {
        return new Route(method, path, lane, query, access, byTable, other);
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
