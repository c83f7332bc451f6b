package io.tidemark.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Json;
import java.util.List;

/** Which rows a {@link Query} wants. Nulls are treated as in SQL, so neither a comparison nor its negation matches one. */
public final class Filter {
    private final ObjectNode json;

    private Filter(ObjectNode json) {
        this.json = json;
    }

    /** @param term a column, or anything else that an index takes, such as {@code lower(name)} or {@code barcodes[]} */
    public static Filter of(String term, Match match) {
        return new Filter(match.json().put("column", term));
    }

    public static Filter and(Filter... filters) {
        return and(List.of(filters));
    }

    public static Filter and(List<Filter> filters) {
        return joined("and", filters);
    }

    public static Filter or(Filter... filters) {
        return or(List.of(filters));
    }

    public static Filter or(List<Filter> filters) {
        return joined("or", filters);
    }

    /** Of a list's elements: none matches. */
    public static Filter not(Filter filter) {
        return new Filter(Json.object().set("not", filter.json));
    }

    private static Filter joined(String word, List<Filter> filters) {
        ObjectNode json = Json.object();
        json.putArray(word).addAll(filters.stream().map(Filter::json).toList());
        return new Filter(json);
    }

    ObjectNode json() {
        return json;
    }

    @Override
    public String toString() {
        return json.toString();
    }
}
