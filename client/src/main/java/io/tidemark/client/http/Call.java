package io.tidemark.client.http;

import io.tidemark.format.text.MediaType;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request, which may be sent more than once and to any server.
 *
 * @param lengthy it may take any time, for as long as its server shows signs of life
 * @param seen gives the headers that say what the caller has seen of the table, anew for each attempt
 * @param tag the {@code Tidemark-Request} header, by which a server knows what an earlier attempt has created
 */
public record Call(
        String method,
        String path,
        MediaType bodyType,
        byte[] body,
        String accept,
        boolean lengthy,
        @Nullable Supplier<Map<String, String>> seen,
        @Nullable String tag) {
    public static final String SEEN = "Tidemark-Seen";
    public static final String FIRST_SEEN = "Tidemark-First-Seen";

    private static final byte[] NO_BODY = {};

    public static Call get(String path) {
        return of("GET", path, MediaType.JSON, NO_BODY);
    }

    public static Call delete(String path) {
        return of("DELETE", path, MediaType.JSON, NO_BODY);
    }

    public static Call post(String path, Object json) {
        return of("POST", path, MediaType.JSON, Json.bytes(json));
    }

    public static Call of(String method, String path, MediaType bodyType, byte[] body) {
        return new Call(method, path, bodyType, body, MediaType.JSON.contentType(), false, null, null);
    }

    boolean isLookup() {
        return method.equals("POST") && path.endsWith("/lookup");
    }

    public Call asLengthy() {
        return new Call(method, path, bodyType, body, accept, true, seen, tag);
    }

    public Call accepting(String mediaType) {
        return new Call(method, path, bodyType, body, mediaType, lengthy, seen, tag);
    }

    public Call seeing(Supplier<Map<String, String>> headers) {
        return new Call(method, path, bodyType, body, accept, lengthy, headers, tag);
    }

    public Call tagged() {
        return new Call(
                method,
                path,
                bodyType,
                body,
                accept,
                lengthy,
                seen,
                UUID.randomUUID().toString().replace("-", ""));
    }

    /** Text as one path segment or query value. */
    public static String escape(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
