package io.tidemark.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.query.Query;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.key.TextParts;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Values;
import io.tidemark.format.text.InputRules;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.node.http.Fields;
import io.tidemark.timeline.state.Index;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a query's filter, order and groups from its request. An error names the place at fault. */
final class Queries {
    static final int MOST_DEPTH = 32;
    static final int MOST_PARTS = 4096;
    static final int MOST_VALUES = 100_000;
    static final int MOST_TERMS = 16;

    private static final List<String> JOINS = List.of("and", "or", "not");
    private static final List<String> FIELDS = Stream.concat(
                    JOINS.stream(),
                    Stream.of(
                            "column",
                            "equals",
                            "in",
                            "prefix",
                            "from",
                            "above",
                            "to",
                            "through",
                            "unbounded",
                            "is_null",
                            "contains"))
            .toList();

    private final Schema schema;
    private final Supplier<InputRules> rules;
    private final Map<String, IndexTerms> terms = new HashMap<>();

    private Queries(Schema schema, Supplier<InputRules> rules) {
        this.schema = schema;
        this.rules = rules;
    }

    /** Refuses a request that is past a limit, before any table is read. */
    static void checkSize(Fields request) {
        request.value("where").ifPresent(where -> new Size().add(where, 1));
    }

    static Query parse(Fields request, Schema schema, Supplier<InputRules> rules) {
        Queries parser = new Queries(schema, rules);
        return new Query(
                request.value("where")
                        .map(where -> parser.filter(where, "where"))
                        .orElse(Filter.EVERY_ROW),
                request.value("order_by").isEmpty() ? List.of() : parser.order(request.array("order_by")),
                request.value("limit_by")
                        .map(groups -> at("limit_by", () -> parser.groups(groups)))
                        .orElse(null),
                request.flag("scan"));
    }

    private Filter filter(JsonNode json, String place) {
        Fields fields = at(place, () -> new Fields(json, FIELDS));
        List<String> given =
                FIELDS.stream().filter(name -> fields.value(name).isPresent()).toList();
        if (Collections.disjoint(given, JOINS)) {
            return at(place, () -> comparison(fields));
        }
        if (given.size() > 1) {
            throw ErrorCode.INVALID.error("At " + place + ": give only one of and, or, not and column, not " + given);
        }
        String join = given.getFirst();
        if (join.equals("not")) {
            return new Filter.Not(filter(json.get(join), place + ".not"));
        }
        List<JsonNode> array = at(place, () -> fields.array(join));
        List<Filter> parts = IntStream.range(0, array.size())
                .mapToObj(i -> filter(array.get(i), place + "." + join + "[" + i + "]"))
                .toList();
        return join.equals("and") ? new Filter.AllOf(parts) : Filter.anyOf(parts);
    }

    private Filter comparison(Fields fields) {
        if (fields.value("column").isEmpty()) {
            throw ErrorCode.INVALID.error("A filter needs one of and, or, not and column");
        }
        IndexTerms term = term(fields.text("column"), "filter by");
        if (fields.value("contains").filter(JsonNode::isArray).isPresent()) {
            throw ErrorCode.INVALID.error("Invalid contains: give one text");
        }
        try {
            Filter.Comparison comparison = comparison(term, Conditions.ofLookup(fields, term.values(), rules));
            var unused = comparison.ranges();
            return comparison;
        } catch (TidemarkException e) {
            throw e.getMessage().contains("'" + term.texts().getFirst() + "'")
                    ? e
                    : e.code().error("For '" + term.texts().getFirst() + "': " + e.getMessage(), e);
        }
    }

    private static Filter.Comparison comparison(IndexTerms term, Condition condition) {
        if (!term.isTrigrams(0)) {
            return new Filter.Comparison(term, condition);
        }
        String name = term.texts().getFirst();
        if (!(condition instanceof Condition.Contains part)) {
            throw ErrorCode.INVALID.error("Cannot compare '" + name + "' with a value. It takes only contains.");
        }
        if (TextParts.of(TextFunction.TRIGRAMS, term.mapped(0, part.text())).isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot look for '" + Values.abbreviate(part.text()) + "' in '" + name
                    + "': give at least three characters");
        }
        return new Filter.Comparison(term.withoutTrigrams(), condition);
    }

    /** A lookup of a part of a text is a query that its index narrows. Values for the terms before its trigrams come first. */
    static Query ofLookup(Fields request, Schema schema, Index index, Supplier<InputRules> rules) {
        String name = TableReader.ready(index).name();
        List<String> texts = index.spec().terms().texts();
        JsonNode given = request.value("contains").orElseThrow();
        List<JsonNode> values = given.isArray() ? given.valueStream().toList() : List.of(given);
        int place = values.size() - 1;
        if (!index.spec().terms().isTrigrams(place)
                || (index.spec().layout() == Layout.HASH && place < texts.size() - 1)) {
            throw ErrorCode.INVALID.error(
                    "Cannot look for a part of a text in the index '" + name + "' on " + texts
                            + ". That needs an index on trigrams(x). If other terms come first, give a value for each before the text.");
        }
        // It refuses a second condition.
        var unused =
                Conditions.ofLookup(request, index.spec().terms().term(place).values(), rules);
        Queries parser = new Queries(schema, rules);
        List<Filter> parts = IntStream.rangeClosed(0, place)
                .mapToObj(i -> parser.comparison(new Fields(
                        Json.object().put("column", texts.get(i)).set(i < place ? "equals" : "contains", values.get(i)),
                        FIELDS)))
                .toList();
        return new Query(new Filter.AllOf(parts), List.of(), null, false);
    }

    private List<Query.Order> order(List<JsonNode> array) {
        checkCount(array, "order_by");
        return IntStream.range(0, array.size())
                .mapToObj(i -> at("order_by[" + i + "]", () -> {
                    Fields fields = new Fields(array.get(i), List.of("column", "descending"));
                    return new Query.Order(single(fields.text("column"), "order by"), fields.flag("descending"));
                }))
                .toList();
    }

    private Query.GroupLimit groups(JsonNode json) {
        Fields fields = new Fields(json, List.of("columns", "limit"));
        List<String> names = fields.texts("columns");
        checkCount(names, "limit_by");
        if (names.isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid columns []: name at least one");
        }
        return new Query.GroupLimit(
                names.stream().map(name -> single(name, "group by")).toList(),
                fields.integer("limit", 1).orElseThrow(() -> ErrorCode.INVALID.error("Missing field 'limit'")));
    }

    private IndexTerms single(String text, String use) {
        IndexTerms term = term(text, use);
        if (term.ofElements()) {
            throw ErrorCode.INVALID.error("Cannot " + use + " '" + text + "': a row has any number of those");
        }
        return term;
    }

    private IndexTerms term(String text, String use) {
        return terms.computeIfAbsent(text, _ -> IndexTerms.parse(schema, List.of(text), use));
    }

    private static void checkCount(List<?> columns, String field) {
        if (columns.size() > MOST_TERMS) {
            throw ErrorCode.TOO_LARGE.error("Cannot take more than " + MOST_TERMS + " columns in " + field);
        }
    }

    private static <T> T at(String place, Supplier<T> parsing) {
        try {
            return parsing.get();
        } catch (TidemarkException e) {
            throw e.code().error("At " + place + ": " + e.getMessage(), e);
        }
    }

    private static final class Size {
        private int parts;
        private long values;

        void add(JsonNode filter, int depth) {
            values += filter.path("in").size();
            require(depth <= MOST_DEPTH, MOST_DEPTH + " levels");
            require(++parts <= MOST_PARTS, MOST_PARTS + " parts");
            require(values <= MOST_VALUES, MOST_VALUES + " values in its lists");
            filter.path("and").forEach(part -> add(part, depth + 1));
            filter.path("or").forEach(part -> add(part, depth + 1));
            if (filter.hasNonNull("not")) {
                add(filter.get("not"), depth + 1);
            }
        }

        private static void require(boolean within, String limit) {
            if (!within) {
                throw ErrorCode.TOO_LARGE.error("Cannot take a filter with more than " + limit);
            }
        }
    }
}
