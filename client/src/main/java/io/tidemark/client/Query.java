package io.tidemark.client;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Json;
import java.util.List;

/** Which rows are wanted, and in which order. A {@link Read} has the other options. Each method returns a changed copy. */
public final class Query {
    private final ObjectNode json;

    private Query(ObjectNode json) {
        this.json = json;
    }

    public static Query where(Filter filter) {
        return new Query(Json.object().set("where", filter.json()));
    }

    public static Query allRows() {
        return new Query(Json.object());
    }

    /** Adds a term to the order. Nulls come first. */
    public Query orderBy(String term) {
        return ordered(term, false);
    }

    /** Adds a term to the order. Nulls come last. */
    public Query orderByDescending(String term) {
        return ordered(term, true);
    }

    /** Keeps the first rows, in its order, for each combination of these terms' values. */
    public Query limitBy(long rows, String... terms) {
        return new Query(json().set("limit_by", Json.object().put("limit", rows).putPOJO("columns", List.of(terms))));
    }

    /** Otherwise a query that no index narrows is {@code refused}. */
    public Query allowingScan() {
        return new Query(json().put("scan", true));
    }

    private Query ordered(String term, boolean descending) {
        ObjectNode changed = json();
        ArrayNode order = changed.putArray("order_by");
        json.path("order_by").forEach(order::add);
        order.addObject().put("column", term).put("descending", descending);
        return new Query(changed);
    }

    ObjectNode json() {
        return Json.object().setAll(json);
    }

    @Override
    public String toString() {
        return json.toString();
    }
}
