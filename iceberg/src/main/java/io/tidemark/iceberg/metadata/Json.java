package io.tidemark.iceberg.metadata;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.text.JsonErrors;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.apache.iceberg.util.JsonUtil;

/** JSON trees, with Iceberg's own mapper. */
public final class Json {
    private Json() {}

    public static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    public static JsonNode parse(String text) {
        try {
            return JsonUtil.mapper().readTree(text);
        } catch (JsonProcessingException e) {
            throw ErrorCode.INVALID.error("Invalid JSON: " + JsonErrors.describe(e), e);
        }
    }

    /** As a JSON string, with its quotes. */
    public static String text(String value) {
        return JsonNodeFactory.instance.textNode(value).toString();
    }

    public static byte[] bytes(JsonNode json) {
        return json.toString().getBytes(StandardCharsets.UTF_8);
    }

    /** Runs one of Iceberg's parsers on a client's input. They report bad input with all kinds of exception. */
    public static <T> T read(String what, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (TidemarkException e) {
            throw e;
        } catch (RejectedExecutionException e) {
            // Iceberg ends its shared threads as soon as the JVM begins to exit, while requests still run.
            throw ErrorCode.UNAVAILABLE.error("This server is stopping. Use another.", e);
        } catch (RuntimeException e) {
            throw ErrorCode.INVALID.error("Invalid " + what + ": " + e.getMessage(), e);
        }
    }
}
