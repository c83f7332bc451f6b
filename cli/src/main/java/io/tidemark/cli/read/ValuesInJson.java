package io.tidemark.cli.read;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the values of some columns in JSON: in rows or bare values, one after another, in an array or in a read's reply. */
record ValuesInJson(List<String> columns) {

    List<Object> read(String text) {
        List<Object> values = new ArrayList<>();
        List<@Nullable Object> documents = parse(text);
        documents.forEach(each -> collect(documents.size() == 1 ? each : requireNoWiderRow(each), values));
        return values;
    }

    private static List<@Nullable Object> parse(String text) {
        List<@Nullable Object> documents = new ArrayList<>();
        try (JsonParser json = Json.MAPPER.createParser(text)) {
            while (json.nextToken() != null) {
                documents.add(verbatim(json));
            }
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Invalid JSON: " + e.getMessage(), e);
        }
        return documents;
    }

    /** A tree of Jackson's would round a number. It must stay one, so that the server does not take it for text. */
    private static @Nullable Object verbatim(JsonParser json) throws IOException {
        if (json.isExpectedStartArrayToken()) {
            List<@Nullable Object> elements = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                elements.add(verbatim(json));
            }
            return elements;
        }
        if (json.isExpectedStartObjectToken()) {
            Map<String, @Nullable Object> fields = new HashMap<>();
            while (json.nextValue() != JsonToken.END_OBJECT) {
                fields.put(json.currentName(), verbatim(json));
            }
            return fields;
        }
        if (json.currentToken().isNumeric()) {
            return new RawValue(json.getText());
        }
        return json.hasToken(JsonToken.VALUE_NULL) ? null : json.getText();
    }

    private void collect(@Nullable Object json, List<Object> values) {
        switch (json) {
            case null -> {}
            case Map<?, ?> reply
            when reply.containsKey("instant") && reply.get("rows") instanceof List<?> rows -> collect(rows, values);
            case Map<?, ?> row ->
                collect(columns.stream().map(column -> valueOf(column, row)).toList(), values);
            case List<?> tuple
            when columns.size() > 1 && !tuple.isEmpty() && tuple.stream().allMatch(ValuesInJson::isSingle) ->
                values.add(tuple);
            case List<?> several -> several.forEach(each -> collect(requireNoWiderRow(each), values));
            default -> values.add(json);
        }
    }

    private @Nullable Object requireNoWiderRow(@Nullable Object json) {
        if (json instanceof List<?> row
                && row.size() > columns.size()
                && row.stream().anyMatch(ValuesInJson::isSingle)) {
            throw ErrorCode.INVALID.error(
                    "A row has " + row.size() + " values and no names, so which of them belong to " + columns
                            + " is unclear. Give the rows as objects.");
        }
        return json;
    }

    private static @Nullable Object valueOf(String column, Map<?, ?> row) {
        if (row.containsKey(column)) {
            if (!isSingle(row.get(column))) {
                throw ErrorCode.INVALID.error("A row's field '" + column + "' is not a single value");
            }
            return row.get(column);
        }
        String[] path = column.split("\\.", 2);
        if (row.get(path[0]) instanceof Map<?, ?> struct) {
            return valueOf(path[1], struct);
        }
        if (!row.containsKey(path[0]) || row.get(path[0]) != null) {
            throw ErrorCode.INVALID.error("A row has no field '" + column + "', but only " + row.keySet());
        }
        return null;
    }

    private static boolean isSingle(@Nullable Object json) {
        return json == null || json instanceof String || json instanceof RawValue;
    }
}
