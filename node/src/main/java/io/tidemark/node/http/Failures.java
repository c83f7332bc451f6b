package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns whatever went wrong into the API's error, or cuts the connection if the reply has begun. */
final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private Failures() {}

    static TidemarkException classify(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            switch (cause) {
                case TidemarkException known -> {
                    return known;
                }
                case HttpException _ -> {
                    return ErrorCode.INVALID.error("Invalid request: " + cause.getMessage(), failure);
                }
                case EofException _, TimeoutException _, RejectedExecutionException _ -> {
                    return ErrorCode.UNAVAILABLE.error("The request was cut short: " + cause, failure);
                }
                default -> {}
            }
        }
        return ErrorCode.INTERNAL.error("Internal error: " + failure + ". The server's log has more.", failure);
    }

    static ErrorStyle.Reply replyTo(Request request, TidemarkException error, ErrorStyle style) {
        String path = Objects.requireNonNullElse(request.getHttpURI().getPath(), "");
        return style.reply(error, request.getMethod(), path, Exchange.headersOf(request));
    }

    static void report(Response response, TidemarkException error, ErrorStyle.Reply reply, Callback callback) {
        Request request = response.getRequest();
        String what = request.getMethod() + " " + request.getHttpURI().getPath();
        if (error.code() == ErrorCode.INTERNAL) {
            LOG.error("{} failed", what, error);
        } else if (error.code() == ErrorCode.DAMAGED || (response.isCommitted() && !clientLeft(error))) {
            LOG.warn("{} failed: {}", what, error.getMessage());
        }
        if (response.isCommitted()) {
            cut(response, error, reply.body(), callback);
            return;
        }
        response.reset();
        if (error.code() == ErrorCode.UNAUTHORIZED) {
            response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
        }
        send(response, reply, callback);
    }

    /** For a request whose route is still running, so that its connection can take no other. */
    static void reportAndClose(Response response, ErrorStyle.Reply reply) {
        response.reset();
        response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
        send(response, reply, Callback.NOOP);
    }

    /** Answers the requests that Jetty itself refuses, such as one with a malformed path. */
    static boolean reportRefused(Request request, Response response, Callback callback, ErrorStyle style) {
        ErrorCode code = switch (response.getStatus()) {
            case HttpStatus.URI_TOO_LONG_414, HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 -> ErrorCode.TOO_LARGE;
            case HttpStatus.SERVICE_UNAVAILABLE_503 -> ErrorCode.UNAVAILABLE;
            case HttpStatus.INTERNAL_SERVER_ERROR_500 ->
                // Jetty gives this status also to a request that a stopping server cuts short.
                request.getAttribute(ErrorHandler.ERROR_EXCEPTION) instanceof Throwable cause
                        ? classify(cause).code()
                        : ErrorCode.INTERNAL;
            default -> ErrorCode.INVALID;
        };
        String message = "Cannot take the request: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
        send(response, replyTo(request, code.error(message), style), callback);
        return true;
    }

    private static boolean clientLeft(Throwable failure) {
        return failure instanceof EofException || (failure.getCause() != null && clientLeft(failure.getCause()));
    }

    private static void send(Response response, ErrorStyle.Reply reply, Callback callback) {
        response.setStatus(reply.status());
        reply.headers().forEach(response.getHeaders()::put);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, Json.MEDIA_TYPE);
        response.write(true, ByteBuffer.wrap(reply.body()), callback);
    }

    /** Unfinished JSON stays invalid with the error after it. In CSV the error could pass for a row. */
    private static void cut(Response response, TidemarkException error, byte[] body, Callback callback) {
        if (Json.MEDIA_TYPE.equals(response.getHeaders().get(HttpHeader.CONTENT_TYPE))) {
            try {
                Content.Sink.write(response, false, ByteBuffer.wrap(new byte[] {'\n'}));
                Content.Sink.write(response, false, ByteBuffer.wrap(body));
            } catch (IOException | RuntimeException gone) {
                error.addSuppressed(gone);
            }
        }
        callback.failed(new EofException(error));
    }
}
