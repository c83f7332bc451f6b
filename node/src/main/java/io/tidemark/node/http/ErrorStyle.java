package io.tidemark.node.http;

import io.tidemark.core.TidemarkException;
import java.util.Map;

/** How errors are put to a kind of client. It also applies while a node starts or stops, and so has no routes. */
@FunctionalInterface
public interface ErrorStyle {
    ErrorStyle API = (error, _, _, _) -> new Reply(error.code().httpStatus(), Map.of(), Json.error(error));

    /** The body is JSON. */
    @SuppressWarnings("ArrayRecordComponent")
    record Reply(int status, Map<String, String> headers, byte[] body) {}

    /** @param headers the request's, by lower-case name */
    Reply reply(TidemarkException error, String method, String path, Map<String, String> headers);
}
