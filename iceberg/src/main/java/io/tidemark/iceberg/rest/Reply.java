package io.tidemark.iceberg.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.iceberg.metadata.Json;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An HTTP response. Its body is JSON, or empty. */
@SuppressWarnings("ArrayRecordComponent")
public record Reply(int status, Map<String, String> headers, byte[] body, List<String> cookies) {
    static final Reply NO_CONTENT = new Reply(204, Map.of(), new byte[0]);

    private static final Pattern PLANNING = Pattern.compile("/namespaces/[^/]+/tables/[^/]+/(plan|tasks)$");
    private static final Map<String, String> JSON = Map.of("Content-Type", "application/json");

    Reply(int status, Map<String, String> headers, byte[] body) {
        this(status, headers, body, List.of());
    }

    static Reply of(JsonNode body) {
        return new Reply(200, JSON, Json.bytes(body));
    }

    /** PyIceberg repeats a request only after a 419, and every release of Iceberg Java does after a 429. */
    static Reply repeatWith(String cookie, String message, Map<String, String> requestHeaders) {
        boolean python = Stream.of("user-agent", "x-client-version")
                .anyMatch(name -> requestHeaders.getOrDefault(name, "").startsWith("PyIceberg"));
        Reply reply = error(python ? 419 : 429, "RESTException", message);
        return new Reply(reply.status, Map.of("Retry-After", "1"), reply.body).withCookie(cookie);
    }

    boolean setsCookie() {
        return !cookies.isEmpty();
    }

    Reply withCookie(String cookie) {
        return withCookies(List.of(cookie));
    }

    Reply withCookies(List<String> more) {
        return new Reply(
                status,
                headers,
                body,
                Stream.concat(cookies.stream(), more.stream()).toList());
    }

    /** Routes that are not of Iceberg's protocol report errors as the rest of the HTTP API does. */
    static Reply ofOwnRoute(Supplier<JsonNode> route) {
        try {
            return of(route.get());
        } catch (TidemarkException e) {
            JsonNode body = Json.object().put("error", e.code().wireName()).put("message", e.getMessage());
            return new Reply(e.code().httpStatus(), JSON, Json.bytes(body));
        }
    }

    /** Clients pick their exception by the status and the type. */
    static Reply error(int status, String type, String message) {
        ObjectNode body = Json.object();
        body.putObject("error").put("message", message).put("type", type).put("code", status);
        return new Reply(status, JSON, Json.bytes(body));
    }

    /**
     * An error of the server around the catalog: it is starting, stopping or overloaded. The request may be a commit, and
     * this copy or an earlier one may have landed.
     */
    public static Reply ofServerError(
            TidemarkException error, String method, String path, Map<String, String> requestHeaders) {
        Reply reply = error(error);
        if (error.code() != ErrorCode.UNAVAILABLE) {
            return reply;
        }
        boolean mayCommit = method.equals("POST") && !PLANNING.matcher(path).find();
        return mayCommit && !ClientKind.keepsFilesAfter503(requestHeaders)
                ? error(ErrorCode.INTERNAL.error(error.getMessage()))
                : new Reply(reply.status, Map.of("Retry-After", "1"), reply.body);
    }

    /** After a 4xx, and in older releases a 503, a client deletes the files of its commit. Only a refusal may have one. */
    static Reply error(TidemarkException error) {
        String message = error.getMessage();
        return switch (error.code()) {
            case INVALID, EXPIRED, TOO_LARGE -> error(400, "BadRequestException", message);
            case UNAUTHORIZED -> error(401, "NotAuthorizedException", message);
            case FORBIDDEN -> error(403, "ForbiddenException", message);
            case NOT_FOUND -> error(404, "NoSuchTableException", message);
            case EXISTS -> error(409, "AlreadyExistsException", message);
            case REFUSED -> error(409, "CommitFailedException", message);
            case DAMAGED, INTERNAL -> error(500, "ServiceFailureException", message);
            case NOT_READY, UNAVAILABLE -> error(503, "ServiceUnavailableException", message);
        };
    }
}
