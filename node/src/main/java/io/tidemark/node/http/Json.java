package io.tidemark.node.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.text.JsonErrors;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The API's JSON: strict on the way in, with numbers kept exact. */
public final class Json {
    public static final String MEDIA_TYPE = "application/json";
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private Json() {}

    public static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    public static byte[] bytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static byte[] error(TidemarkException error) {
        return bytes(object().put("error", error.code().wireName()).put("message", error.getMessage()));
    }

    /** An empty body is an empty object. */
    public static JsonNode parse(byte[] body) {
        try {
            JsonNode parsed = MAPPER.readTree(body);
            return parsed.isMissingNode() ? object() : parsed;
        } catch (IOException | NumberFormatException e) {
            String problem = e instanceof JsonProcessingException json ? JsonErrors.describe(json) : e.getMessage();
            throw ErrorCode.INVALID.error("Invalid JSON in the request's body: " + problem, e);
        }
    }
}
