package io.tidemark.node.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.text.JsonValues;
import io.tidemark.node.http.Fields;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads a request's filter, and keeps the conditions that a table's ready indexes can answer. */
record IndexedFilter(List<IndexTerms> indexes) {
    private static final List<String> KINDS = List.of("and", "or", "in", "prefix", "from", "to", "is_null");
    private static final List<String> ENDS = List.of("from", "to");
    private static final List<String> FIELDS = Stream.concat(
                    KINDS.stream(), Stream.of("field", "functions", "type", "inclusive"))
            .toList();

    static IndexedFilter of(TableState table, MappedFiles mapped) {
        return new IndexedFilter(table.indexes().values().stream()
                .filter(Index::ready)
                .map(index -> index.spec().terms())
                .filter(IndexTerms::ofWholeFields)
                .filter(terms ->
                        terms.fields().stream().allMatch(field -> hasNoDefault(field) && mapped.areReadAlike(field)))
                .toList());
    }

    /** An engine reads a snapshot by a schema of its choice, and its request does not say which default that has. */
    static boolean hasNoDefault(Column column) {
        return SourceHead.fieldsIn(List.of(column)).allMatch(field -> field.defaultValue() == null);
    }

    Filter parse(JsonNode json) {
        Fields filter = new Fields(json, FIELDS);
        List<String> kinds = KINDS.stream()
                .filter(kind -> (ENDS.contains(kind) ? filter.endOfRange(kind) : filter.value(kind)).isPresent())
                .toList();
        if (kinds.size() != 1) {
            throw ErrorCode.INVALID.error("Invalid filter: give exactly one of " + KINDS + ", not " + kinds);
        }
        return switch (kinds.getFirst()) {
            case "and" ->
                new Filter.AllOf(filter.array("and").stream()
                        .map(this::parse)
                        .filter(term -> !term.equals(Filter.EVERY_ROW))
                        .toList());
            case "or" -> {
                List<Filter> alternatives =
                        filter.array("or").stream().map(this::parse).toList();
                yield alternatives.contains(Filter.EVERY_ROW) ? Filter.EVERY_ROW : new Filter.AnyOf(alternatives);
            }
            default ->
                termOf(filter, List.of("in", "prefix").contains(kinds.getFirst()))
                        .map(term -> condition(kinds.getFirst(), filter, term))
                        .orElse(Filter.EVERY_ROW);
        };
    }

    static long fieldIn(Fields term) {
        return term.integer("field", 0).orElseThrow(() -> ErrorCode.INVALID.error("Missing field 'field'"));
    }

    /** Whether an index has the term's field as the engine reads it. */
    boolean compares(Fields term) {
        return termOf(term, false).isPresent();
    }

    /** @param equality or a prefix, which the functions keep too */
    private Optional<IndexTerms> termOf(Fields filter, boolean equality) {
        long id = fieldIn(filter);
        Type type = widest(Types.parse(filter.text("type")));
        List<String> functions = filter.optionalTexts("functions").orElse(List.of());
        IndexTerms best = null;
        int bestPlace = Integer.MAX_VALUE;
        for (IndexTerms terms : indexes) {
            for (int place = 0; place < Math.min(terms.size(), bestPlace); place++) {
                Column field = terms.fields().get(place);
                if (field.id() != id || !widest(field.type()).equals(type)) {
                    continue;
                }
                if (functions.isEmpty() && !field.inList()) {
                    return Optional.of(IndexTerms.of(List.of(field)));
                }
                if (equality && joinsAllThat(terms.functions().getOrDefault(place, List.of()), functions)) {
                    best = terms.term(place);
                    bestPlace = place;
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** Whether texts that are equal under the query's functions are so under the index's. Changes of case do not commute. */
    private static boolean joinsAllThat(List<TextFunction> ofIndex, List<String> ofQuery) {
        List<String> names = ofIndex.stream().map(TextFunction::text).toList();
        return ofQuery.isEmpty() || (names.containsAll(ofQuery) && !names.containsAll(List.of("upper", "lower")));
    }

    private static Type widest(Type type) {
        return Following.indexed(new Column(0, "", type, false)).type();
    }

    private static Filter condition(String kind, Fields filter, IndexTerms term) {
        return switch (kind) {
            case "in" ->
                Filter.Comparison.oneOf(
                        term,
                        filter.array(kind).stream()
                                .filter(value -> !value.isNull())
                                .map(value -> valueOf(term, value))
                                .toList());
            case "prefix" ->
                term.fields().getFirst().type() == Type.Primitive.STRING
                        ? Filter.Comparison.prefix(term, filter.text(kind))
                        : Filter.EVERY_ROW;
            case "from" ->
                Filter.Comparison.from(
                        term,
                        valueOf(term, filter.value(kind).orElseThrow()),
                        !filter.mentions("inclusive") || filter.flag("inclusive"));
            case "to" ->
                Filter.Comparison.to(term, valueOf(term, filter.value(kind).orElseThrow()), filter.flag("inclusive"));
            default -> filter.flag(kind) ? Filter.Comparison.isNull(term) : Filter.EVERY_ROW;
        };
    }

    private static Object valueOf(IndexTerms term, JsonNode value) {
        return Objects.requireNonNull(
                JsonValues.parseProbe(term.fields().getFirst().type(), value));
    }
}
