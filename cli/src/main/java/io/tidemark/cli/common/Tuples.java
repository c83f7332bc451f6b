package io.tidemark.cli.common;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key or an index value on the command line: plain text for one column, and a JSON array for several. */
public final class Tuples {
    private Tuples() {}

    /** Each element's text, exactly as it was typed. */
    public static List<@Nullable String> parse(String text) {
        String invalid = "Invalid value '" + text + "'. For several columns write a JSON array, such as '[\"a\", 1]'.";
        try (JsonParser json = Json.MAPPER.createParser(text)) {
            List<@Nullable String> elements = new ArrayList<>();
            boolean array = json.nextToken() == JsonToken.START_ARRAY;
            while (array && json.nextToken().isScalarValue()) {
                elements.add(json.currentToken() == JsonToken.VALUE_NULL ? null : json.getText());
            }
            if (json.currentToken() != JsonToken.END_ARRAY || json.nextToken() != null) {
                throw ErrorCode.INVALID.error(invalid);
            }
            return elements;
        } catch (IOException e) {
            throw ErrorCode.INVALID.error(invalid, e);
        }
    }
}
